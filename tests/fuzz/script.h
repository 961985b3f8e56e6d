#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace halyard::fuzz {

// A fuzzer's input, read as a series of choices. After its end every choice is zero.
class Script {
 public:
  Script(const uint8_t* data, size_t size) : rest_(std::as_bytes(std::span(data, size))) {}

  bool over() const { return rest_.empty(); }

  ByteView bytes(size_t most) {
    const ByteView taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  template <typename T = uint8_t>
  T take() {
    T value{};
    std::ranges::copy(bytes(sizeof value), writable_bytes_of(value).begin());
    return value;
  }

  // Cheap when it is small, or close to a power of two, where the limits are.
  uint64_t number() {
    const uint8_t first = take();
    if (first < 128) return first;
    if (first < 192) return (uint64_t{1} << (first - 128)) + take<int8_t>();
    if (first < 224) return take<uint16_t>();
    return first < 240 ? take<int8_t>() : take<uint64_t>();
  }

 private:
  ByteView rest_;
};

}  // namespace halyard::fuzz
