// Reads the filters of RocksDB's files, and probes them. See filter.rs.

#include <rocksdb/version.h>

#include <span>

#include "../../readers.h"
#include "db/db_impl/db_impl.h"
#include "table/block_based/block_based_table_reader.h"
#include "table/block_based/filter_policy_internal.h"
#include "table/block_fetcher.h"
#include "util/fastrange.h"
#include "util/hash.h"

static_assert(ROCKSDB_MAJOR == 11 && ROCKSDB_MINOR == 8,
              "This uses inner classes: see that `PartitionedFilterBlockReader` still reads this way");

using namespace rocksdb;

extern "C" SuperVersion* quillmark_hold_version(DB* const* handle);
extern "C" void quillmark_release_version(DB* const* handle, SuperVersion* version);

namespace {

// As in filter.rs.
struct Verdict {
  uint64_t file;
  BuiltinFilterBitsReader* reader;
  const char* bits;
  size_t bytes;
  bool may_hold;
};
using Sink = void (*)(void*, const char*, size_t, const char*, size_t);

thread_local std::span<const Verdict> verdicts;

template <typename Use>
bool WithTable(DB* const* database, uint64_t number, Use use) {
  SuperVersion* version = quillmark_hold_version(database);
  const FileMetaData* file = version->current->storage_info()->GetFileMetaDataByNumber(number);
  const TableReader* reader = file ? file->fd.pinned_reader.Get() : nullptr;
  const BlockBasedTable* table = reader ? quillmark::Unwrap(reader) : nullptr;
  const bool has_worked = table && use(*table);
  quillmark_release_version(database, version);
  return has_worked;
}

// RocksDB's first kind of filter has another hash. The later kinds begin their trailer with a negative byte.
bool TakesHash(const Slice& filter) {
  constexpr size_t kTrailerBytes = 5;
  return filter.size() > kTrailerBytes &&
         static_cast<int8_t>(filter[filter.size() - kTrailerBytes]) < 0;
}

}  // namespace

// Passes on the filter's size, and a property of ours with its name.
extern "C" bool quillmark_describe_table(DB* const* database, uint64_t number, uint64_t* filter_bytes,
                                         uint64_t* index_bytes, void* properties, Sink add) {
  return WithTable(database, number, [&](const BlockBasedTable& table) {
    *filter_bytes = table.GetTableProperties()->filter_size;
    *index_bytes = table.GetTableProperties()->index_size;
    for (const auto& [name, value] : table.GetTableProperties()->user_collected_properties) {
      add(properties, name.data(), name.size(), value.data(), value.size());
    }
    return true;
  });
}

// Passes on each part, with the last key that it covers, and then drops them from the block cache.
extern "C" bool quillmark_read_filter(DB* const* database, uint64_t number, size_t request_bytes,
                                      void* parts, Sink add) {
  return WithTable(database, number, [&](const BlockBasedTable& table) {
    using Kind = BlockBasedTable::Rep::FilterType;
    const BlockBasedTable::Rep& rep = *table.get_rep();
    if (rep.filter_type == Kind::kNoFilter || !rep.whole_key_filtering) return false;
    const ReadOptions options;
    std::unique_ptr<FilePrefetchBuffer> ahead;
    std::vector<BlockHandle> taken;
    const auto read = [&](const BlockHandle& handle, BlockType type, BlockContents* contents) {
      BlockFetcher fetcher(rep.file.get(), ahead.get(), rep.footer, options, handle, contents,
                           rep.ioptions, false, false, type, nullptr, rep.persistent_cache_options);
      return fetcher.ReadBlockContents().ok();
    };
    const auto take = [&](const Slice& last, const BlockHandle& handle) {
      BlockContents part;
      if (!read(handle, BlockType::kFilter, &part) || !TakesHash(part.data)) return false;
      add(parts, last.data(), last.size(), part.data.data(), part.data.size());
      taken.push_back(handle);
      return true;
    };
    if (rep.filter_type == Kind::kFullFilter) {
      if (!take(Slice(), rep.filter_handle)) return false;
    } else {
      BlockContents contents;
      if (!read(rep.filter_handle, BlockType::kFilterPartitionIndex, &contents)) return false;
      ReadaheadParams sizes;
      sizes.initial_readahead_size = sizes.max_readahead_size = request_bytes;
      rep.CreateFilePrefetchBuffer(sizes, &ahead, nullptr, FilePrefetchBufferUsage::kUnknown);
      Block index(std::move(contents), 0, nullptr, rep.index_block_restart_interval);
      IndexBlockIter part;
      index.NewIndexIterator(rep.internal_comparator.user_comparator(), kDisableGlobalSequenceNumber,
                             &part, nullptr, true, false, rep.index_key_includes_seq,
                             rep.index_value_is_full);
      for (part.SeekToFirst(); part.Valid(); part.Next()) {
        if (!take(part.user_key(), part.value().handle)) return false;
      }
      if (!part.status().ok()) return false;
    }
    for (const BlockHandle& handle : taken) table.EraseFromCache(handle);
    return !taken.empty();
  });
}

extern "C" BuiltinFilterBitsReader* quillmark_open_filter(const char* bits, size_t bytes) {
  return BuiltinFilterPolicy::GetBuiltinFilterBitsReader(Slice(bits, bytes));
}

extern "C" void quillmark_close_filter(BuiltinFilterBitsReader* reader) { delete reader; }

extern "C" void quillmark_probe_filters(const char* key, size_t key_bytes, Verdict* first,
                                        size_t count) {
  const uint64_t hash = GetSliceHash64(Slice(key, key_bytes));
  // So the processor waits for them all at once. The line is the one that a Bloom filter reads.
  for (const Verdict& it : std::span(first, count)) {
    __builtin_prefetch(it.reader);
    __builtin_prefetch(it.bits + 64 * size_t{FastRange32(Lower32of64(hash), it.bytes / 64)});
  }
  for (Verdict& it : std::span(first, count)) it.may_hold = it.reader->HashMayMatch(hash);
}

extern "C" void quillmark_set_verdicts(const Verdict* first, size_t count) {
  verdicts = {first, count};
}

std::optional<bool> quillmark::VerdictOn(uint64_t file) {
  for (const Verdict& it : verdicts) {
    if (it.file == file) return it.may_hold;
  }
  return std::nullopt;
}
