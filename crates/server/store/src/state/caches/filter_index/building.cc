// Adds to each new file a filter of a chosen strength, and a sample of its keys. See building.rs.

#include <rocksdb/filter_policy.h>
#include <rocksdb/options.h>
#include <rocksdb/table.h>
#include <rocksdb/table_properties.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "table/block_based/filter_policy_internal.h"
#include "util/bloom_impl.h"
#include "util/coding.h"

namespace {

using namespace rocksdb;

// This thread's filters are wrong for one key in two to this power. With 0 they are Bloom filters.
thread_local double strength = 0;

class Policy : public BuiltinFilterPolicy {
 public:
  explicit Policy(double bloom_bits) : bloom_(NewBloomFilterPolicy(bloom_bits)) {
    // A ribbon filter is asked for by the bits of the Bloom filter that is as strong.
    for (int bits = 8; bits <= 48; bits++) {
      const int probes = FastLocalBloomImpl::ChooseNumProbes(bits * 1000);
      const double rate = BloomMath::CacheLocalFpRate(bits, probes, 512);
      ribbons_.emplace_back(-std::log2(rate), NewRibbonFilterPolicy(bits, -1));
    }
  }

  FilterBitsBuilder* GetBuilderWithContext(const FilterBuildingContext& context) const override {
    if (strength == 0) return bloom_->GetBuilderWithContext(context);
    const auto distance = [](const auto& it) { return std::abs(it.first - strength); };
    return std::ranges::min_element(ribbons_, {}, distance)->second->GetBuilderWithContext(context);
  }

  const char* Name() const override { return RibbonFilterPolicy::kClassName(); }

 private:
  std::unique_ptr<const FilterPolicy> bloom_;
  std::vector<std::pair<double, std::unique_ptr<const FilterPolicy>>> ribbons_;
};

// Each draw is a reservoir of one record, in which a record's chance goes by its size.
class Sampler : public TablePropertiesCollector {
 public:
  explicit Sampler(const char* name) : name_(name) {}

  Status AddUserKey(const Slice& key, const Slice& value, EntryType type, SequenceNumber,
                    uint64_t) override {
    // Most of a key is shared with the one before it, and so is not stored.
    bytes_ += std::min<size_t>(key.size(), kStoredKeyBytes) + value.size();
    if (bytes_ < next_) return Status::OK();
    next_ = INFINITY;
    for (Draw& draw : draws_) {
      if (bytes_ >= draw.until) {
        const double chance = 1 - std::uniform_real_distribution<>()(random_);
        draw = {key.ToString(), type != kEntryPut, bytes_ / chance};
      }
      next_ = std::min(next_, draw.until);
    }
    return Status::OK();
  }

  // As `samples_in` reads it.
  Status Finish(UserCollectedProperties* properties) override {
    std::string& text = (*properties)[name_];
    for (const Draw& draw : draws_) {
      if (text.size() >= kMaxBytes) break;
      PutFixed32(&text, static_cast<uint32_t>(draw.key.size()) << 1 | draw.is_deletion);
      text += draw.key;
    }
    return Status::OK();
  }

  UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return name_; }

 private:
  static constexpr size_t kMaxBytes = 2048, kStoredKeyBytes = 24;
  struct Draw {
    std::string key;
    bool is_deletion = false;
    // It is drawn anew once the file has so many bytes.
    double until = 0;
  };

  const char* name_;
  std::array<Draw, 32> draws_;
  double bytes_ = 0, next_ = 0;
  std::mt19937_64 random_{std::random_device()()};
};

class Samplers : public TablePropertiesCollectorFactory {
 public:
  explicit Samplers(const char* name) : name_(name) {}

  TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new Sampler(name_);
  }

  const char* Name() const override { return name_; }

 private:
  const char* name_;
};

}  // namespace

// The C interface's `rocksdb_options_t` is a struct whose only member is the options.
extern "C" void quillmark_vary_filters(Options* options, double bloom_bits) {
  options->table_factory->GetOptions<BlockBasedTableOptions>()->filter_policy =
      std::make_shared<Policy>(bloom_bits);
}

extern "C" void quillmark_set_strength(double bits) { strength = bits; }

extern "C" void quillmark_sample_keys(Options* options, const char* name) {
  options->table_properties_collector_factories.push_back(std::make_shared<Samplers>(name));
}
