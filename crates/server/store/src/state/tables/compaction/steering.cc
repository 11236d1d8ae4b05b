// Gives a compaction filter a decision that RocksDB's C interface lacks. See steering.rs.

#include <rocksdb/compaction_filter.h>
#include <rocksdb/options.h>

namespace {

using rocksdb::CompactionFilter;
using rocksdb::CompactionFilterFactory;
using rocksdb::Slice;

// Returns whether to stop.
using Steer = bool (*)();

class Filter : public CompactionFilter {
 public:
  Filter(std::unique_ptr<CompactionFilter> inner, Steer steer)
      : inner_(std::move(inner)), steer_(steer) {}

  Decision FilterV2(int level, const Slice& key, ValueType type, const Slice& value,
                    std::string* new_value, std::string* skip_until) const override {
    if (steer_()) return Decision::kIOError;
    return inner_->FilterV2(level, key, type, value, new_value, skip_until);
  }

  const char* Name() const override { return inner_->Name(); }

 private:
  std::unique_ptr<CompactionFilter> inner_;
  Steer steer_;
};

class Factory : public CompactionFilterFactory {
 public:
  Factory(std::shared_ptr<CompactionFilterFactory> inner, Steer steer)
      : inner_(std::move(inner)), steer_(steer) {}

  std::unique_ptr<CompactionFilter> CreateCompactionFilter(
      const CompactionFilter::Context& context) override {
    return std::make_unique<Filter>(inner_->CreateCompactionFilter(context), steer_);
  }

  const char* Name() const override { return inner_->Name(); }

 private:
  std::shared_ptr<CompactionFilterFactory> inner_;
  Steer steer_;
};

}  // namespace

// The C interface's `rocksdb_options_t` is a struct whose only member is the options.
extern "C" void quillmark_steer_compactions(rocksdb::Options* options, Steer steer) {
  options->compaction_filter_factory =
      std::make_shared<Factory>(options->compaction_filter_factory, steer);
}
