// Has a file's filter name its accounts, and opens scans that go by that. See accounts.rs.

#include <rocksdb/version.h>

#include "../../readers.h"
#include "db/arena_wrapped_db_iter.h"
#include "db/db_impl/db_impl.h"
#include "table/block_based/filter_policy_internal.h"
#include "table/merging_iterator.h"

static_assert(ROCKSDB_MAJOR == 11 && ROCKSDB_MINOR == 8,
              "This uses inner classes: see that `DBImpl::NewInternalIterator` still builds this way");

using namespace rocksdb;

extern "C" SuperVersion* quillmark_hold_version(DB* const* handle);
extern "C" void quillmark_release_version(DB* const* handle, SuperVersion* version);

namespace {

// How many of a key's first bytes stand for it in a filter of accounts, or 0.
using NameOf = size_t (*)(const char*, size_t);

class Builder : public FilterBitsBuilder {
 public:
  Builder(FilterBitsBuilder* inner, NameOf name_of, char scanned_table)
      : inner_(inner), name_of_(name_of), scanned_table_(scanned_table) {}

  void AddKey(const Slice& key) override {
    if (!IsNamed(key)) inner_->AddKey(EntryFor(key));
  }

  void AddKeyAndAlt(const Slice& key, const Slice& copy) override {
    if (!IsNamed(key)) inner_->AddKeyAndAlt(EntryFor(key), copy);
  }

  Slice Finish(std::unique_ptr<const char[]>* bits) override { return Finish(bits, nullptr); }

  // The next part of the filter names the account again.
  Slice Finish(std::unique_ptr<const char[]>* bits, Status* status) override {
    account_.clear();
    return inner_->Finish(bits, status);
  }

  size_t EstimateEntriesAdded() override { return inner_->EstimateEntriesAdded(); }
  Status MaybePostVerify(const Slice& bits) override { return inner_->MaybePostVerify(bits); }
  size_t ApproximateNumEntries(size_t bytes) override { return inner_->ApproximateNumEntries(bytes); }
  size_t CalculateSpace(size_t keys) override { return inner_->CalculateSpace(keys); }
  double EstimatedFpRate(size_t keys, size_t bytes) override {
    return inner_->EstimatedFpRate(keys, bytes);
  }

 private:
  bool IsNamed(const Slice& key) const {
    return key[0] == scanned_table_ && !account_.empty() && key.starts_with(account_);
  }

  // What stands for a key. If that is the key itself, this adds its account.
  Slice EntryFor(const Slice& key) {
    const Slice account(key.data(), name_of_(key.data(), key.size()));
    if (account.empty() || account == account_) return key;
    account_.assign(account.data(), account.size());
    if (key[0] == scanned_table_) return account;
    inner_->AddKey(account);
    return key;
  }

  const std::unique_ptr<FilterBitsBuilder> inner_;
  const NameOf name_of_;
  const char scanned_table_;
  std::string account_;
};

class Policy : public BuiltinFilterPolicy {
 public:
  Policy(std::shared_ptr<const FilterPolicy> inner, NameOf name_of, char scanned_table)
      : inner_(std::move(inner)), name_of_(name_of), scanned_table_(scanned_table) {}

  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& context) const override {
    return new Builder(inner_->GetBuilderWithContext(context), name_of_, scanned_table_);
  }

  const char* Name() const override { return inner_->Name(); }

 private:
  const std::shared_ptr<const FilterPolicy> inner_;
  const NameOf name_of_;
  const char scanned_table_;
};

// Gives each file a property that has no value.
class Marker : public TablePropertiesCollector, public TablePropertiesCollectorFactory {
 public:
  explicit Marker(const char* name) : name_(name) {}

  TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new Marker(name_);
  }

  Status AddUserKey(const Slice&, const Slice&, EntryType, SequenceNumber, uint64_t) override {
    return Status::OK();
  }

  Status Finish(UserCollectedProperties* properties) override {
    properties->try_emplace(name_);
    return Status::OK();
  }

  UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return name_; }

 private:
  const char* const name_;
};

bool MayHold(const VersionStorageInfo& storage, int level, const Slice& start, const Slice& end) {
  const std::vector<FileMetaData*>& files = storage.LevelFiles(level);
  // The files of the top level are in no order.
  if (level == 0) return !files.empty();
  const auto is_before = [&](auto* it) { return it->largest.user_key().compare(start) < 0; };
  for (auto it = std::ranges::partition_point(files, is_before);
       it != files.end() && (*it)->smallest.user_key().compare(end) < 0; ++it) {
    if (quillmark::VerdictOn((*it)->fd.GetNumber()) != false) return true;
  }
  return false;
}

}  // namespace

// The C interface's types are structs whose first member is, or points to, RocksDB's own.
extern "C" void quillmark_name_accounts(Options* options, NameOf name_of, uint8_t scanned_table,
                                        const char* property) {
  auto& policy = options->table_factory->GetOptions<BlockBasedTableOptions>()->filter_policy;
  policy = std::make_shared<Policy>(policy, name_of, scanned_table);
  options->table_properties_collector_factories.push_back(std::make_shared<Marker>(property));
}

// It leaves out the memtable, to which nothing is written.
extern "C" Iterator** quillmark_open_filtered(DB** handle, const ReadOptions* options) {
  SuperVersion* version = quillmark_hold_version(handle);
  const ColumnFamilyData& family = *version->cfd;
  auto* keys = new ArenaWrappedDBIter();
  keys->Init((*handle)->GetEnv(), *options, family.ioptions(), version->mutable_cf_options,
             version->current, kMaxSequenceNumber, version->version_number, nullptr, nullptr, false,
             false, nullptr);
  const Slice *start = options->iterate_lower_bound, *end = options->iterate_upper_bound;
  MergeIteratorBuilder runs(&family.internal_comparator(), keys->GetArena(), false, end);
  runs.AddIterator(NewEmptyInternalIterator<Slice>(keys->GetArena()));
  const VersionStorageInfo& storage = *version->current->storage_info();
  for (int level = 0; level < storage.num_non_empty_levels(); level++) {
    if (!MayHold(storage, level, *start, *end)) continue;
    version->current->AddIteratorsForLevel(*options, *family.soptions(), &runs, level, true,
                                           kMaxSequenceNumber, nullptr);
  }
  keys->SetIterUnderDBIter(runs.Finish());
  keys->RegisterCleanup(
      [](void* handle, void* version) {
        quillmark_release_version(static_cast<DB**>(handle), static_cast<SuperVersion*>(version));
      },
      handle, version);
  return new Iterator*(keys);
}
