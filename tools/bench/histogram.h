// Durations counted in a fixed space, so that thousands of ranks' can be added up.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace halyard::bench {

// Each doubling has 64 buckets, so a percentile is within 1% of the truth. The maximum is exact.
class Histogram {
 public:
  void add(Duration span) {
    ++counts_[bucket_of(std::clamp<int64_t>(span.count(), 0, kLongest))];
    ++total_;
    max_ = std::max(max_, span);
  }

  Histogram& operator+=(const Histogram& other) {
    for (size_t bucket = 0; bucket < counts_.size(); ++bucket) counts_[bucket] += other.counts_[bucket];
    total_ += other.total_;
    max_ = std::max(max_, other.max_);
    return *this;
  }

  // What `fraction` of the durations do not exceed.
  Duration percentile(double fraction) const {
    const auto wanted = static_cast<uint64_t>(std::ceil(fraction * total_));
    size_t bucket = 0;
    for (uint64_t seen = counts_[0]; seen < wanted; seen += counts_[bucket]) ++bucket;
    return std::min(max_, Duration((floor_of(bucket) + floor_of(bucket + 1)) / 2));
  }

  Duration max() const { return max_; }
  uint64_t count() const { return total_; }

 private:
  static constexpr int kFineBits = 6;
  static constexpr int kBits = 40;  // 18 minutes
  static constexpr int64_t kLongest = (int64_t{1} << kBits) - 1;

  static size_t bucket_of(uint64_t nanoseconds) {
    const int shift = std::max<int>(std::bit_width(nanoseconds), kFineBits + 1) - (kFineBits + 1);
    return (shift << kFineBits) + (nanoseconds >> shift);
  }
  static uint64_t floor_of(size_t bucket) {
    const size_t shift = std::max<size_t>(bucket >> kFineBits, 1) - 1;
    return (bucket - (shift << kFineBits)) << shift;
  }

  std::array<uint64_t, (kBits - kFineBits + 1) << kFineBits> counts_{};
  uint64_t total_ = 0;
  Duration max_{};
};

}  // namespace halyard::bench
