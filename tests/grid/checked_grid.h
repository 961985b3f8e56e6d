// A grid whose fields hold values that name their cell, field and step, so that every byte of every array can be
// checked after an exchange. What to expect is worked out cell by cell, with none of the library's geometry.
#pragma once

#include <array>
#include <random>
#include <vector>

#include "support/job.h"

namespace halyard::test {

using Index = std::array<int64_t, 3>;

// How one member lays out a field's array, beyond what halyard_field's zeros would give.
struct Padding {
  Index before{};
  Index after{};
  int64_t between_cells = 0;  // bytes; if it is not 0, strides are passed
};

halyard_grid_options grid_options(std::vector<int64_t> cells, bool periodic = false);
halyard_field field_of(halyard_field_type type, int dimensions, int width, halyard_fill fill = HALYARD_FILL_FACES);

class CheckedGrid {
 public:
  CheckedGrid(halyard_group group, const halyard_grid_options& options);

  halyard_grid handle() const { return grid_; }
  const halyard_block& block() const { return block_; }

  // Allocates two arrays for the field, and adds the first.
  halyard_status add(halyard_field field, const Padding& padding = {});
  // Binds the field to its other array.
  void rotate(int field);

  // Writes the block's cells of every field for `step`, and a marker in every other byte.
  void write(uint64_t step);
  // Overwrites the block's cells, as a program may once the exchange has started.
  void overwrite_block(uint64_t step);
  // The block must hold `block_step`, the due ghost cells of `fields` must hold `step`, and the rest the marker.
  testing::AssertionResult holds(uint64_t step, const std::vector<int>& fields, uint64_t block_step) const;

  // Writes, exchanges and checks all the fields.
  halyard_status step(uint64_t step);
  std::vector<int> all_fields() const;

 private:
  struct Array {
    halyard_field field;
    int64_t cell_bytes;
    Index extent, origin, stride;
    std::vector<uint8_t> bytes;
    std::vector<uint8_t> other_level;
  };

  void for_each_cell(const Array& array, const auto& visit) const;
  void write_cell(int field, Index local, uint64_t step, uint8_t* cell) const;
  bool is_owned(Index local) const;
  bool is_due(const halyard_field& field, Index local) const;

  halyard_grid_options options_;
  halyard_grid grid_ = nullptr;
  halyard_block block_{};
  std::vector<Array> arrays_;
};

}  // namespace halyard::test
