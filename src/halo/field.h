// One field of a grid: what the members must agree on, and the layout of this member's array.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "codec/element.h"
#include "cuts/decomposition.h"

namespace halyard {

class Field {
 public:
  // Throws if the description is not valid, or the array cannot hold a block of `block_cells` with its ghost cells.
  Field(const halyard_field& description, size_t index, const Decomposition& decomposition, Cells block_cells);

  const std::string& name() const { return name_; }
  // As messages name it, such as "field 'vx'" or "the 2nd field".
  const std::string& label() const { return label_; }
  halyard_field_type type() const { return type_; }
  int components() const { return components_; }
  int64_t cell_bytes() const { return cell_bytes_; }
  int64_t ghost(int axis, int side) const { return ghost_[axis][side]; }
  Cells block_cells() const { return block_cells_; }
  halyard_fill fill() const { return fill_; }
  // That its ghost cells are rounded to; 0 if they are exact.
  int bits() const { return bits_; }
  void set_bits(int bits) { bits_ = bits; }

  // The two boxes of an exchange with the neighbour that is `step` away, where 0 is the block's first cell. They are
  // empty if the field needs nothing from that direction.
  CellBox ghost_box(Place step) const;
  CellBox source_box(Place step) const;
  // Where a box's cells are, relative to data().
  BoxLayout layout_of(const CellBox& box) const;

  std::byte* data() const { return data_; }
  size_t array_bytes() const { return array_bytes_; }
  // `bytes` is 0 if the size is not known.
  void bind(void* data, size_t bytes);
  // All the elements of the array that is bound now, with ghost cells and padding. A dense array is one span.
  std::vector<ByteSpan> memory() const;
  // The shape of those elements: their cells, the place of the block among them, and the axes, fastest first.
  Cells extent() const { return extent_; }
  Cells origin() const { return origin_; }
  AxisOrder axes_by_stride() const;
  // It differs between two fields whose memory() means different things.
  uint64_t layout_digest() const;

 private:
  void read_ghosts(const halyard_field& description, const Decomposition& decomposition);
  void read_extents(const halyard_field& description, int dimensions);
  void read_strides(const halyard_field& description, const Decomposition& decomposition);

  std::string name_;
  std::string label_;
  halyard_field_type type_;
  int components_;
  int64_t cell_bytes_;
  std::array<std::array<int64_t, 2>, kAxes> ghost_{};
  halyard_fill fill_;
  int bits_ = 0;

  Cells block_cells_;
  Cells extent_{1, 1, 1};
  Cells origin_{};
  Cells stride_{};
  int64_t array_bytes_ = 0;  // from the first element to the end of the last
  std::byte* data_ = nullptr;
};

inline Element element_of(halyard_field_type type) {
  if (type == HALYARD_FIELD_FLOAT || type == HALYARD_FIELD_FLOAT_COMPLEX) return Element::kFloat32;
  if (type == HALYARD_FIELD_DOUBLE || type == HALYARD_FIELD_DOUBLE_COMPLEX) return Element::kFloat64;
  return Element::kOpaque;
}
// Such as "double complex".
const char* name_of(halyard_field_type type);
// Such as "the 2nd field". Messages use ordinals because C counts from 0 and Fortran from 1.
std::string field_ordinal(size_t index);

}  // namespace halyard
