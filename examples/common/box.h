// Boxes of grid cells. The axes are x, y and depth, and depth varies fastest in memory, as it does in a trace.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace seismic {

using Point = std::array<int, 3>;

// Side s of a box lies along axis s / 2, at its high end if s is odd. s ^ 1 is the opposite side.
constexpr int kSides = 6;

struct Box {
  Point low{};
  Point high{};  // just outside

  int length(int axis) const { return high[axis] - low[axis]; }
  size_t cells() const { return size_t{1} * length(0) * length(1) * length(2); }

  bool contains(Point p) const {
    return std::ranges::all_of(Point{0, 1, 2}, [&](int axis) { return low[axis] <= p[axis] && p[axis] < high[axis]; });
  }
  size_t index(Point p) const {
    return (size_t{1} * (p[0] - low[0]) * length(1) + (p[1] - low[1])) * length(2) + (p[2] - low[2]);
  }

  Box grown(Point by) const {
    return {{low[0] - by[0], low[1] - by[1], low[2] - by[2]}, {high[0] + by[0], high[1] + by[1], high[2] + by[2]}};
  }
  Box grown(int by) const { return grown({by, by, by}); }

  // The cells that are in `other` too. There may be none.
  Box within(const Box& other) const {
    Box both;
    for (int axis = 0; axis < 3; ++axis) {
      both.low[axis] = std::max(low[axis], other.low[axis]);
      both.high[axis] = std::min(high[axis], other.high[axis]);
      if (both.length(axis) <= 0) return {};
    }
    return both;
  }

  // The slab that touches one side from without.
  Box outside(int side, int thickness) const {
    const int axis = side / 2;
    Box slab = *this;
    slab.low[axis] = side % 2 ? high[axis] : low[axis] - thickness;
    slab.high[axis] = slab.low[axis] + thickness;
    return slab;
  }

  // Calls `visit` with the top cell of each column.
  void for_each_column(auto visit) const {
    for (int x = low[0]; x < high[0]; ++x)
      for (int y = low[1]; y < high[1]; ++y) visit(Point{x, y, low[2]});
  }
};

}  // namespace seismic
