// A set of one link's paths.
#pragma once

#include <bit>
#include <cstdint>

namespace halyard {

using PathId = uint8_t;
constexpr PathId kMaxPaths = 8;

// Iterating over a mask touches only the table entries of open paths. Where many processes share a core, those entries
// are not in the cache, and the misses are most of the cost of a poll.
class PathMask {
 public:
  void add(PathId path) { bits_ |= 1U << path; }
  void remove(PathId path) { bits_ &= ~(1U << path); }
  bool has(PathId path) const { return bits_ >> path & 1; }
  int count() const { return std::popcount(bits_); }

  // A mask is its own iterator, and is copied, so a loop may close paths as it goes.
  PathMask begin() const { return *this; }
  static PathMask end() { return {}; }
  PathId operator*() const { return std::countr_zero(bits_); }
  void operator++() { bits_ &= bits_ - 1; }
  bool operator==(const PathMask&) const = default;

 private:
  uint8_t bits_ = 0;
};

}  // namespace halyard
