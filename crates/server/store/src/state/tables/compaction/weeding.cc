// Hides needless deletions from the rewrite of one file. See weeding.rs.

#include "../../readers.h"
#include "db/dbformat.h"
#include "table/internal_iterator.h"

using namespace rocksdb;

namespace {

// As in weeding.rs.
struct Weeding {
  uint64_t file;
  void* judge;
  bool (*is_needless)(void*, const char*, size_t);
};

thread_local const Weeding* weeding = nullptr;

class WeedingIterator : public quillmark::ForwardIterator {
 public:
  explicit WeedingIterator(InternalIterator* all) : all_(all) {}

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
           weeding->is_needless(weeding->judge, all_->user_key().data(), all_->user_key().size())) {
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

extern "C" void quillmark_set_weeding(const Weeding* next) { weeding = next; }

bool quillmark::IsWeeded(uint64_t file) { return weeding && weeding->file == file; }

InternalIterator* quillmark::Weed(InternalIterator* all) { return new WeedingIterator(all); }
