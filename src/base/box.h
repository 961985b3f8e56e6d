// Boxes of cells. Everything has three axes: one that a grid does not have is one cell long.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace halyard {

constexpr int kAxes = 3;

// One number for each axis.
using Cells = std::array<int64_t, kAxes>;

struct CellBox {
  Cells low{};
  Cells high{};  // exclusive

  int64_t length(int axis) const { return high[axis] - low[axis]; }
  Cells lengths() const { return {length(0), length(1), length(2)}; }
  int64_t count() const { return length(0) * length(1) * length(2); }
  bool operator==(const CellBox&) const = default;

  // It has no cells if the two are apart.
  CellBox overlap(const CellBox& other) const {
    CellBox both;
    for (int axis = 0; axis < kAxes; ++axis) {
      both.low[axis] = std::max(low[axis], other.low[axis]);
      both.high[axis] = std::max(both.low[axis], std::min(high[axis], other.high[axis]));
    }
    return both;
  }
};

// Messages name an axis by its ordinal, because C counts from 0 and Fortran from 1.
inline const char* axis_name(int axis) {
  return std::array{"the first axis", "the second axis", "the third axis"}[axis];
}

}  // namespace halyard
