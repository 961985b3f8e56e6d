// Copies a box of cells between two strided layouts: from an array to a strip, back, or within one array.
#pragma once

#include <cstddef>

#include "base/box.h"

namespace halyard {

// The axes in the order in which a strip lists its cells, the fastest first.
using AxisOrder = std::array<int, kAxes>;
inline AxisOrder axis_order_of(bool is_fortran_order, int dimensions) {
  AxisOrder order{0, 1, 2};
  if (!is_fortran_order) std::reverse(order.begin(), order.begin() + dimensions);
  return order;
}

// Where a box's cells are, in bytes from a base address.
struct BoxLayout {
  int64_t offset = 0;
  Cells stride{};
};

// The layout of a box that has no gaps.
BoxLayout dense_layout(int64_t offset, Cells lengths, int64_t cell_bytes, AxisOrder order);

// The loops are worked out once, so that each exchange only runs them.
class BoxCopy {
 public:
  BoxCopy(const BoxLayout& to, const BoxLayout& from, Cells lengths, int64_t cell_bytes, AxisOrder order);

  // The two boxes must not overlap.
  void operator()(std::byte* to, const std::byte* from) const { kernel_(loops_, to + to_offset_, from + from_offset_); }

  // Three nested loops, the innermost first, around a copy of `run_bytes` adjacent bytes.
  struct Loops {
    int64_t run_bytes = 0;
    Cells count{1, 1, 1};
    Cells to_stride{};
    Cells from_stride{};
  };
  using Kernel = void (*)(const Loops&, std::byte*, const std::byte*);

 private:
  Loops loops_;
  Kernel kernel_;
  int64_t to_offset_;
  int64_t from_offset_;
};

// Where an array's cells are, by their global indices.
struct PlacedLayout {
  static PlacedLayout dense(const CellBox& box, int64_t cell_bytes, AxisOrder order) {
    return {box.low, dense_layout(0, box.lengths(), cell_bytes, order)};
  }
  BoxLayout from(const Cells& cell) const;

  Cells low{};  // the cell at `layout.offset`
  BoxLayout layout;
};

// Copies the cells of `box`, which both arrays have.
void copy_cells(std::byte* to, const PlacedLayout& to_layout, const std::byte* from, const PlacedLayout& from_layout,
                const CellBox& box, int64_t cell_bytes, AxisOrder order);

}  // namespace halyard
