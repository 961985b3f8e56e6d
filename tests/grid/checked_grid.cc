#include "grid/checked_grid.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

namespace halyard::test {
namespace {

constexpr uint8_t kMarker = 0xA5;

int64_t bytes_of(halyard_field_type type) { return std::array{4, 8, 8, 16, 1, 2, 4, 8}.at(type - HALYARD_FIELD_FLOAT); }

uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}

}  // namespace

halyard_grid_options grid_options(std::vector<int64_t> cells, bool periodic) {
  halyard_grid_options options{.size = sizeof options, .dimensions = static_cast<int>(cells.size())};
  std::ranges::copy(cells, options.cells);
  std::fill_n(options.periodic, cells.size(), periodic);
  return options;
}

halyard_field field_of(halyard_field_type type, int dimensions, int width, halyard_fill fill) {
  halyard_field field{.size = sizeof field, .type = type, .fill = fill};
  for (int axis = 0; axis < dimensions; ++axis) field.ghost[axis][0] = field.ghost[axis][1] = width;
  return field;
}

CheckedGrid::CheckedGrid(halyard_group group, const halyard_grid_options& options) : options_(options) {
  EXPECT_OK(halyard_grid_create(group, &options, &grid_));
  EXPECT_OK(halyard_grid_block(grid_, &block_));
}

halyard_status CheckedGrid::add(halyard_field field, const Padding& padding) {
  Array array{field, bytes_of(field.type) * std::max(field.components, 1), {1, 1, 1}};
  int64_t bytes = array.cell_bytes + padding.between_cells;
  for (int i = 0; i < options_.dimensions; ++i) {
    const int axis = options_.order == HALYARD_ORDER_C ? options_.dimensions - 1 - i : i;
    array.origin[axis] = padding.before[axis] + field.ghost[axis][0];
    array.extent[axis] = array.origin[axis] + block_.cells[axis] + field.ghost[axis][1] + padding.after[axis];
    array.stride[axis] = std::exchange(bytes, bytes * array.extent[axis]);
    if (padding.before[axis]) field.origin[axis] = array.origin[axis];
    if (padding.after[axis]) field.extent[axis] = array.extent[axis];
    if (padding.between_cells) field.stride[axis] = array.stride[axis];
  }
  array.bytes.resize(bytes);
  array.other_level.resize(bytes);
  field.data = array.bytes.data();
  field.bytes = bytes;
  int index = -1;
  const halyard_status status = halyard_grid_add_field(grid_, &field, &index);
  if (status != HALYARD_OK) return status;
  EXPECT_EQ(index, std::ssize(arrays_));
  arrays_.push_back(std::move(array));
  return status;
}

void CheckedGrid::rotate(int field) {
  Array& array = arrays_[field];
  array.bytes.swap(array.other_level);
  EXPECT_OK(halyard_grid_bind(grid_, field, array.bytes.data(), array.bytes.size()));
}

// Calls `visit` with each cell's index relative to the block, and its offset in the array.
void CheckedGrid::for_each_cell(const Array& array, const auto& visit) const {
  for (int64_t i = 0; i < array.extent[0]; ++i)
    for (int64_t j = 0; j < array.extent[1]; ++j)
      for (int64_t k = 0; k < array.extent[2]; ++k)
        visit(Index{i - array.origin[0], j - array.origin[1], k - array.origin[2]},
              i * array.stride[0] + j * array.stride[1] + k * array.stride[2]);
}

// Floats change smoothly with the step, so that compression has something to predict. Everything else is noise.
void CheckedGrid::write_cell(int field, Index local, uint64_t step, uint8_t* cell) const {
  uint64_t seed = field;
  for (int axis = 0; axis < options_.dimensions; ++axis) {
    const int64_t length = options_.cells[axis];
    seed = scramble(seed) + (block_.first[axis] + local[axis] + length) % length;
  }
  const Array& array = arrays_[field];
  if (array.field.type == HALYARD_FIELD_FLOAT) {
    for (int64_t at = 0; at < array.cell_bytes; at += sizeof(float)) {
      const auto value = static_cast<float>(std::sin(0.1 * step + 1e-3 * (scramble(seed + (at << 32)) % 1000003)));
      std::memcpy(cell + at, &value, sizeof value);
    }
  } else {
    seed = scramble(scramble(seed) + step);
    for (int64_t at = 0; at < array.cell_bytes; ++at) cell[at] = (seed >> at % 8 * 8) + at / 8;
  }
}

bool CheckedGrid::is_owned(Index local) const {
  for (int axis = 0; axis < 3; ++axis)
    if (local[axis] < 0 || local[axis] >= block_.cells[axis]) return false;
  return true;
}

bool CheckedGrid::is_due(const halyard_field& field, Index local) const {
  int axes_outside = 0;
  for (int axis = 0; axis < options_.dimensions; ++axis) {
    const int64_t global = block_.first[axis] + local[axis];
    if (local[axis] < -field.ghost[axis][0] || local[axis] >= block_.cells[axis] + field.ghost[axis][1]) return false;
    if (!options_.periodic[axis] && (global < 0 || global >= options_.cells[axis])) return false;
    axes_outside += local[axis] < 0 || local[axis] >= block_.cells[axis];
  }
  return axes_outside <= (field.fill == HALYARD_FILL_FACES ? 1 : field.fill == HALYARD_FILL_EDGES ? 2 : 3);
}

void CheckedGrid::write(uint64_t step) {
  for (Array& array : arrays_) std::ranges::fill(array.bytes, kMarker);
  overwrite_block(step);
}

void CheckedGrid::overwrite_block(uint64_t step) {
  for (const int field : all_fields())
    for_each_cell(arrays_[field], [&](Index local, int64_t offset) {
      if (is_owned(local)) write_cell(field, local, step, &arrays_[field].bytes[offset]);
    });
}

testing::AssertionResult CheckedGrid::holds(uint64_t step, const std::vector<int>& fields, uint64_t block_step) const {
  for (const int field : all_fields()) {
    const Array& array = arrays_[field];
    const bool exchanged = std::ranges::count(fields, field) > 0;
    std::vector<uint8_t> expected(array.bytes.size(), kMarker);
    for_each_cell(array, [&](Index local, int64_t offset) {
      if (is_owned(local))
        write_cell(field, local, block_step, &expected[offset]);
      else if (exchanged && is_due(array.field, local))
        write_cell(field, local, step, &expected[offset]);
    });
    if (expected != array.bytes)
      return testing::AssertionFailure() << "WRONG at step " << step << ": byte "
                                         << std::ranges::mismatch(expected, array.bytes).in1 - expected.begin()
                                         << " of field " << field << " at rank " << my_rank();
  }
  return testing::AssertionSuccess();
}

halyard_status CheckedGrid::step(uint64_t step) {
  write(step);
  const halyard_status status = halyard_grid_exchange(grid_, nullptr, 0);
  if (status == HALYARD_OK) {
    EXPECT_TRUE(holds(step, all_fields(), step));
  }
  return status;
}

std::vector<int> CheckedGrid::all_fields() const {
  std::vector<int> fields(arrays_.size());
  std::iota(fields.begin(), fields.end(), 0);
  return fields;
}

}  // namespace halyard::test
