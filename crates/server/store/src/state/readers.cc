// Stands between RocksDB and the reader of each of its tables. See readers.rs.

#include <rocksdb/options.h>
#include <rocksdb/version.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <span>

#include "file/random_access_file_reader.h"
#include "table/block_based/block_based_table_factory.h"
#include "table/table_builder.h"
#include "table/table_reader.h"
#include "readers.h"

static_assert(ROCKSDB_MAJOR == 11 && ROCKSDB_MINOR == 8,
              "This uses inner classes: see that `Table` still passes on all that the store needs");

namespace {

using namespace rocksdb;

// As in readers.rs.
constexpr uint64_t kQuestion = UINT64_MAX;
struct Salvage {
  uint64_t file;
  unsigned char table;
  const uint64_t* wanted;
  bool* is_unreadable;
  size_t count;
};

thread_local std::span<const Salvage> salvages;

// The keys of the wanted copies in one file. Each copy is sought by itself, and read no further than its end.
class SalvageIterator : public quillmark::ForwardIterator {
 public:
  using Source = std::function<InternalIterator*(const ReadOptions&)>;

  SalvageIterator(const Salvage& salvage, Source source)
      : salvage_(salvage), source_(std::move(source)) {
    plain_.total_order_seek = filtered_.prefix_same_as_start = true;
    plain_.iterate_upper_bound = filtered_.iterate_upper_bound = &bound_;
  }

  bool Valid() const override { return status_.ok() && copy_ != nullptr; }
  Status status() const override { return status_; }
  Slice key() const override { return copy_->key(); }
  Slice value() const override { return copy_->value(); }

  void SeekToFirst() override {
    next_ = 0;
    copy_.reset();
    Settle();
  }

  void Next() override {
    copy_->Next();
    Settle();
  }

 private:
  // Moves on to a key to keep. After a failure it reads all the rest, to find each copy that fails.
  void Settle() {
    for (;;) {
      if (copy_ && copy_->Valid() && copy_->user_key().compare(bound_) < 0) {
        if (status_.ok()) return;
        copy_->Next();
        continue;
      }
      if (copy_ && !copy_->status().ok()) {
        salvage_.is_unreadable[next_ - 1] = true;
        status_ = copy_->status();
      }
      copy_.reset();
      if (next_ == salvage_.count) return;
      const uint64_t number = salvage_.wanted[next_++];
      end_ = StartOf(number + 1);
      bound_ = end_;
      // The seek may land in a bad block although the copy has no key here, which the filter can tell.
      for (const ReadOptions* options : {&plain_, &filtered_}) {
        copy_.reset(source_(*options));
        copy_->Seek(InternalKey(StartOf(number), kMaxSequenceNumber, kValueTypeForSeek).Encode());
        if (copy_->status().ok()) break;
      }
    }
  }

  // As in keys.rs.
  std::string StartOf(uint64_t number) const {
    std::string key(1, static_cast<char>(salvage_.table));
    for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(number >> shift));
    return key;
  }

  const Salvage& salvage_;
  Source source_;
  std::string end_;
  Slice bound_;
  ReadOptions plain_, filtered_;
  size_t next_ = 0;
  std::unique_ptr<InternalIterator> copy_;
};

// The store has no deletions of ranges, so `TableReader` is left to say that there are none.
class Table : public TableReader {
 public:
  using Opener = std::function<Status(std::unique_ptr<TableReader>*)>;

  // If there is no `reader`, each read tries `opener` first.
  Table(uint64_t number, std::unique_ptr<TableReader> reader, Opener opener)
      : number_(number), opener_(std::move(opener)), reader_(reader.release()) {}

  ~Table() override { delete reader_.load(); }

  InternalIterator* NewIterator(const ReadOptions& options, const SliceTransform* prefixes,
                                Arena* arena, bool skip_filters, TableReaderCaller caller,
                                size_t readahead, bool allow_unprepared) override {
    if (options.table_filter && !options.table_filter(Question())) {
      return NewErrorInternalIterator<Slice>(Status::OK(), arena);
    }
    const Status opened = Open(options);
    if (const Salvage* salvage = OwnSalvage(); salvage && caller == kCompaction && !arena) {
      return new SalvageIterator(*salvage, [this, opened, prefixes](const ReadOptions& within) {
        if (!opened.ok()) return NewErrorInternalIterator<Slice>(opened, nullptr);
        return reader()->NewIterator(within, prefixes, nullptr, false, kUserIterator);
      });
    }
    if (!opened.ok()) return NewErrorInternalIterator<Slice>(opened, arena);
    if (quillmark::FiltersTombstones(number_) && caller == kCompaction && !arena) {
      return quillmark::FilterTombstones(
          reader()->NewIterator(options, prefixes, nullptr, skip_filters, caller, readahead));
    }
    return reader()->NewIterator(options, prefixes, arena, skip_filters, caller, readahead,
                                 allow_unprepared);
  }

  Status Get(const ReadOptions& options, const Slice& key, GetContext* context,
             const SliceTransform* prefixes, bool skip_filters) override {
    const std::optional<bool> may_hold = quillmark::VerdictOn(number_);
    if (may_hold == false) return Status::OK();
    if (Status opened = Open(options); !opened.ok()) return opened;
    return reader()->Get(options, key, context, prefixes, skip_filters || may_hold.has_value());
  }

  std::shared_ptr<const TableProperties> GetTableProperties() const override {
    auto known = reader() ? reader()->GetTableProperties() : std::make_shared<TableProperties>();
    if (!OwnSalvage() && !quillmark::FiltersTombstones(number_)) return known;
    // RocksDB checks that a compaction has read every entry, unless a table is of an early format.
    auto early = std::make_shared<TableProperties>(*known);
    early->format_version = 0;
    early->user_collected_properties.try_emplace(BlockBasedTablePropertyNames::kIndexType);
    return early;
  }

  Status VerifyChecksum(const ReadOptions& options, TableReaderCaller caller, bool meta) override {
    if (Status opened = Open(options); !opened.ok()) return opened;
    return reader()->VerifyChecksum(options, caller, meta);
  }

  uint64_t ApproximateOffsetOf(const ReadOptions& options, const Slice& key,
                               TableReaderCaller caller) override {
    return reader() ? reader()->ApproximateOffsetOf(options, key, caller) : 0;
  }

  uint64_t ApproximateSize(const ReadOptions& options, const Slice& start, const Slice& end,
                           TableReaderCaller caller) override {
    return reader() ? reader()->ApproximateSize(options, start, end, caller) : 0;
  }

  size_t ApproximateMemoryUsage() const override {
    return reader() ? reader()->ApproximateMemoryUsage() : 0;
  }

  void SetupForCompaction() override {
    if (reader()) reader()->SetupForCompaction();
  }

  void MarkObsolete(uint32_t uncache_aggressiveness) override {
    if (reader()) reader()->MarkObsolete(uncache_aggressiveness);
  }

  TableReader* reader() const { return reader_.load(std::memory_order_acquire); }

 private:
  Status Open(const ReadOptions& options) {
    if (reader()) return Status::OK();
    if (options.read_tier == kBlockCacheTier) return Status::Incomplete("the table is not open");
    std::lock_guard alone(opening_);
    if (reader()) return Status::OK();
    std::unique_ptr<TableReader> opened;
    Status status = opener_(&opened);
    if (status.ok()) reader_.store(opened.release(), std::memory_order_release);
    return status;
  }

  TableProperties Question() const {
    TableProperties question;
    question.num_entries = kQuestion;
    question.orig_file_number = number_;
    return question;
  }

  const Salvage* OwnSalvage() const {
    for (const Salvage& salvage : salvages) {
      if (salvage.file == number_) return &salvage;
    }
    return nullptr;
  }

  const uint64_t number_;
  const Opener opener_;
  std::mutex opening_;
  std::atomic<TableReader*> reader_;
};

class Factory : public BlockBasedTableFactory {
 public:
  using BlockBasedTableFactory::BlockBasedTableFactory;
  using BlockBasedTableFactory::NewTableReader;

  Status NewTableReader(const ReadOptions& read, const TableReaderOptions& options,
                        std::unique_ptr<RandomAccessFileReader>&& file, uint64_t bytes,
                        std::unique_ptr<TableReader>* reader, bool prefetch) const override {
    const std::string name = file->file_name();
    const Status status = BlockBasedTableFactory::NewTableReader(read, options, std::move(file),
                                                                 bytes, reader, prefetch);
    // An incoming file has another name, and is not yet one of the store's.
    if (!name.ends_with(".sst")) return status;
    if (!status.ok()) reader->reset();
    Table::Opener opener = status.ok() ? nullptr : OpenerOf(name, bytes, options);
    *reader = std::make_unique<Table>(options.cur_file_num, std::move(*reader), std::move(opener));
    return Status::OK();
  }

  std::unique_ptr<TableFactory> Clone() const override { return std::make_unique<Factory>(*this); }

 private:
  // The database outlives its tables, and with it this factory and what is captured by reference.
  Table::Opener OpenerOf(std::string name, uint64_t bytes, const TableReaderOptions& first) const {
    return [this, name, bytes, &database = first.ioptions, &comparator = first.internal_comparator,
            prefixes = first.prefix_extractor, files = FileOptions(first.env_options),
            level = first.level, session = first.cur_db_session_id, number = first.cur_file_num,
            id = first.unique_id, sequence = first.largest_seqno,
            tail_bytes = first.tail_size](std::unique_ptr<TableReader>* reader) {
      TableReaderOptions options(database, prefixes, nullptr, files, comparator, 0);
      options.level = level;
      options.cur_db_session_id = session;
      options.cur_file_num = number;
      options.unique_id = id;
      // The keys of an ingested file take this as their own.
      options.largest_seqno = sequence;
      options.tail_size = tail_bytes;
      std::unique_ptr<RandomAccessFileReader> file;
      Status status = RandomAccessFileReader::Create(database.fs, name, files, &file, nullptr);
      if (status.ok()) {
        status = BlockBasedTableFactory::NewTableReader(ReadOptions(), options, std::move(file),
                                                        bytes, reader, true);
      }
      if (status.ok() || status.ToString().find(name) != std::string::npos) return status;
      return Status::CopyAppendMessage(status, " in ", name);
    };
  }
};

}  // namespace

const BlockBasedTable* quillmark::Unwrap(const TableReader* reader) {
  return static_cast<const BlockBasedTable*>(static_cast<const Table*>(reader)->reader());
}

// The C interface's `rocksdb_options_t` is a struct whose only member is the options.
extern "C" void quillmark_wrap_tables(rocksdb::Options* options) {
  options->table_factory =
      std::make_shared<Factory>(*options->table_factory->GetOptions<BlockBasedTableOptions>());
}

extern "C" void quillmark_set_salvages(const Salvage* first, size_t count) {
  salvages = {first, count};
}
