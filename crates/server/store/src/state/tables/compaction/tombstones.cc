// Hides needless deletions from the rewrite of one file. See tombstones.rs.

#include "../../readers.h"
#include "db/dbformat.h"
#include "table/internal_iterator.h"

using namespace rocksdb;

namespace {

// As in tombstones.rs.
struct TombstoneFilter {
  uint64_t file;
  void* judge;
  bool (*is_needless)(void*, const char*, size_t);
};

thread_local const TombstoneFilter* filter = nullptr;

class TombstoneFilterIterator : public quillmark::ForwardIterator {
 public:
  explicit TombstoneFilterIterator(InternalIterator* all) : all_(all) {}

  bool Valid() const override { return status().ok() && (!held_.empty() || all_->Valid()); }
  Status status() const override { return status_.ok() ? all_->status() : status_; }
  Slice key() const override { return held_.empty() ? all_->key() : held_; }
  Slice value() const override { return held_.empty() ? all_->value() : Slice(); }

  void SeekToFirst() override {
    held_.clear();
    all_->SeekToFirst();
    Settle();
  }

  void Next() override {
    if (held_.empty()) all_->Next();
    held_.clear();
    Settle();
  }

 private:
  // Moves on to a record to keep.
  void Settle() {
    while (all_->Valid() && ExtractValueType(all_->key()) == kTypeDeletion &&
           filter->is_needless(filter->judge, all_->user_key().data(), all_->user_key().size())) {
      held_.assign(all_->key().data(), all_->key().size());
      all_->Next();
      // A snapshot has kept the deleted value in this very file.
      if (all_->Valid() && all_->user_key() == ExtractUserKey(held_)) return;
      held_.clear();
    }
  }

  std::unique_ptr<InternalIterator> all_;
  // A deletion that `all_` has passed already.
  std::string held_;
};

}  // namespace

extern "C" void quillmark_set_tombstone_filter(const TombstoneFilter* next) { filter = next; }

bool quillmark::FiltersTombstones(uint64_t file) { return filter && filter->file == file; }

InternalIterator* quillmark::FilterTombstones(InternalIterator* all) {
  return new TombstoneFilterIterator(all);
}
