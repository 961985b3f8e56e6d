// Boxes of cells. Everything has three axes: one that a grid does not have is one cell long.
#pragma once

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
};

// Messages name an axis by its ordinal, because C counts from 0 and Fortran from 1.
inline const char* axis_name(int axis) {
  return std::array{"the first axis", "the second axis", "the third axis"}[axis];
}

}  // namespace halyard
