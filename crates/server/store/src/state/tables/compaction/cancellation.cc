// Gives a compaction filter a decision that RocksDB's C interface lacks. See cancellation.rs.

#include <rocksdb/compaction_filter.h>
#include <rocksdb/options.h>

namespace {

using rocksdb::CompactionFilter;
using rocksdb::CompactionFilterFactory;
using rocksdb::Slice;

// Returns whether to stop.
using MustStop = bool (*)();

class Filter : public CompactionFilter {
 public:
  Filter(std::unique_ptr<CompactionFilter> inner, MustStop must_stop)
      : inner_(std::move(inner)), must_stop_(must_stop) {}

  Decision FilterV2(int level, const Slice& key, ValueType type, const Slice& value,
                    std::string* new_value, std::string* skip_until) const override {
    if (must_stop_()) return Decision::kIOError;
    return inner_->FilterV2(level, key, type, value, new_value, skip_until);
  }

  const char* Name() const override { return inner_->Name(); }

 private:
  std::unique_ptr<CompactionFilter> inner_;
  MustStop must_stop_;
};

class Factory : public CompactionFilterFactory {
 public:
  Factory(std::shared_ptr<CompactionFilterFactory> inner, MustStop must_stop)
      : inner_(std::move(inner)), must_stop_(must_stop) {}

  std::unique_ptr<CompactionFilter> CreateCompactionFilter(
      const CompactionFilter::Context& context) override {
    return std::make_unique<Filter>(inner_->CreateCompactionFilter(context), must_stop_);
  }

  const char* Name() const override { return inner_->Name(); }

 private:
  std::shared_ptr<CompactionFilterFactory> inner_;
  MustStop must_stop_;
};

}  // namespace

// The C interface's `rocksdb_options_t` is a struct whose only member is the options.
extern "C" void quillmark_allow_cancellation(rocksdb::Options* options, MustStop must_stop) {
  options->compaction_filter_factory =
      std::make_shared<Factory>(options->compaction_filter_factory, must_stop);
}
