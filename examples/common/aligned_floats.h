// An array of zeros in which one chosen element begins a cache line. A vector that straddles two lines loads slowly.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace seismic {

class AlignedFloats {
 public:
  AlignedFloats(size_t count, size_t aligned_index) : storage_(count + kLine) {
    const size_t beyond = (reinterpret_cast<uintptr_t>(storage_.data()) / sizeof(float) + aligned_index) % kLine;
    floats_ = std::span(storage_).subspan(kLine - beyond, count);
  }
  AlignedFloats(const AlignedFloats&) = delete;
  AlignedFloats& operator=(const AlignedFloats&) = delete;

  float& operator[](size_t index) { return floats_[index]; }
  std::span<float> all() { return floats_; }

 private:
  static constexpr size_t kLine = 64 / sizeof(float);

  std::vector<float> storage_;
  std::span<float> floats_;
};

}  // namespace seismic
