#include "field.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>

namespace audit {
namespace {

constexpr unsigned char kFiller = 0xa5;
constexpr std::array<size_t, 8> kValueBytes{4, 8, 4, 8, 1, 2, 4, 8};  // in the order of halyard_field_type

}  // namespace

Field::Field(int number, const halyard_grid_options& grid, const halyard_block& block, std::mt19937_64& shared,
             std::mt19937_64& own)
    : number_(number) {
  const size_t type = number < 2 ? number : shared() % kValueBytes.size();
  field_.size = sizeof field_;
  field_.type = static_cast<halyard_field_type>(HALYARD_FIELD_FLOAT + type);
  field_.components = number == 0 ? 0 : static_cast<int>(shared() % 3);
  field_.fill = static_cast<halyard_fill>(shared() % 3);
  for (int axis = 0; axis < grid.dimensions; ++axis) {
    for (int& width : field_.ghost[axis]) width = number == 0 ? 3 : static_cast<int>(shared() % 4);
  }
  value_bytes_ = kValueBytes[type];
  values_in_cell_ = static_cast<size_t>(std::max(field_.components, 1)) * (type == 2 || type == 3 ? 2 : 1);
  lay_out(grid, block, own);
  const auto end = [&](int axis) { return block.cells[axis] + field_.ghost[axis][1]; };
  for (int64_t i = -field_.ghost[0][0]; i < end(0); ++i) {
    for (int64_t j = -field_.ghost[1][0]; j < end(1); ++j) {
      for (int64_t k = -field_.ghost[2][0]; k < end(2); ++k) classify(grid, block, {i, j, k});
    }
  }
  expected_.resize(bytes_);
  levels_.assign(number == 0 ? 3 : 1, expected_);
}

// The array is dense, padded, or a member of an array of structures.
void Field::lay_out(const halyard_grid_options& grid, const halyard_block& block, std::mt19937_64& own) {
  const uint64_t form = own() % 3;
  const auto padding = [&] { return form == 0 ? 0 : static_cast<int64_t>(own() % 3); };
  auto stride = static_cast<int64_t>(value_bytes_ * values_in_cell_ * (form == 2 ? 2 : 1));
  for (int nth = 0; nth < grid.dimensions; ++nth) {
    const int axis = grid.order == HALYARD_ORDER_C ? grid.dimensions - 1 - nth : nth;
    origin_[axis] = field_.ghost[axis][0] + padding();
    const int64_t extent = origin_[axis] + block.cells[axis] + field_.ghost[axis][1] + padding();
    if (form != 0) field_.origin[axis] = origin_[axis], field_.extent[axis] = extent;
    if (form == 2) field_.stride[axis] = stride;
    stride_[axis] = stride;
    stride *= extent;
  }
  bytes_ = stride;
}

void Field::classify(const halyard_grid_options& grid, const halyard_block& block, const int64_t (&index)[3]) {
  int outside = 0;
  int64_t offset = 0, place = 0;
  for (int axis = 0; axis < grid.dimensions; ++axis) {
    const int64_t global = block.first[axis] + index[axis], cells = grid.cells[axis];
    if (grid.periodic[axis] == 0 && (global < 0 || global >= cells)) return;
    outside += index[axis] < 0 || index[axis] >= block.cells[axis] ? 1 : 0;
    offset += (origin_[axis] + index[axis]) * stride_[axis];
    place = place * 281 + (global + cells) % cells;
  }
  if (outside > field_.fill + 1) return;
  for (size_t nth = 0; nth < values_in_cell_; ++nth) {
    (outside == 0 ? own_ : ghosts_).push_back({offset + nth * value_bytes_, place + nth * 9001});
  }
}

halyard_field Field::description() {
  halyard_field field = field_;
  field.data = levels_[0].data();
  field.bytes = bytes_;
  return field;
}

void Field::write(const std::vector<Value>& values, Moment moment) {
  const bool real = field_.type < HALYARD_FIELD_INT8;
  for (const auto [offset, place] : values) {
    const uint64_t bits =
        real ? real_bits(value_bytes_, number_, place, moment) : mix(place + (moment.step << 32) + moment.epoch);
    store(&expected_[offset], value_bytes_, bits);
  }
}

void Field::prepare(Moment moment, bool listed) {
  std::ranges::fill(expected_, kFiller);
  write(own_, moment);
  std::ranges::copy(expected_, level(moment.step).begin());
  if (listed) write(ghosts_, moment);
}

void Field::overwrite_own_cells(uint64_t step) {
  Array& array = level(step);
  for (const Value& value : own_) array[value.offset] = ++expected_[value.offset];
}

uint64_t Field::wrong_bytes(uint64_t step) {
  if (level(step) == expected_) return 0;
  return std::inner_product(expected_.begin(), expected_.end(), level(step).begin(), uint64_t{0}, std::plus{},
                            std::not_equal_to{});
}

uint64_t Field::digest(uint64_t start) const {
  for (const Array& array : levels_) {
    for (const Value& value : own_) start = (std::rotl(start, 23) ^ load(&array[value.offset], value_bytes_)) * 31;
  }
  return start;
}

void Field::spoil() {
  for (Array& array : levels_) std::ranges::fill(array, 0xee);
}

}  // namespace audit
