#pragma once

#include <bit>
#include <cstdint>

namespace halyard {

using PathId = uint8_t;
constexpr PathId kMaxPaths = 8;

// A set of one link's paths. Going through one touches only their entries in a table, and on a crowded core, where
// every line is cold, that is most of what a turn costs.
class PathMask {
 public:
  void add(PathId path) { bits_ |= 1U << path; }
  void remove(PathId path) { bits_ &= ~(1U << path); }
  bool has(PathId path) const { return bits_ >> path & 1; }
  int count() const { return std::popcount(bits_); }

  // A mask is its own iterator, so a loop goes through the paths that were there when it began.
  PathMask begin() const { return *this; }
  static PathMask end() { return {}; }
  PathId operator*() const { return std::countr_zero(bits_); }
  void operator++() { bits_ &= bits_ - 1; }
  bool operator==(const PathMask&) const = default;

 private:
  uint8_t bits_ = 0;
};

}  // namespace halyard
