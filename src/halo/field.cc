#include "halo/field.h"

#include <algorithm>
#include <climits>
#include <utility>

#include "base/digest.h"
#include "base/error.h"
#include "base/value_type.h"

namespace halyard {
namespace {

// The thinnest block that must fill a neighbour's ghost cells on `side`. At an open end, one block has no such
// neighbour.
int64_t thinnest_source(const Decomposition& decomposition, int axis, int side) {
  const std::span cuts = decomposition.cuts(axis);
  const int blocks = decomposition.shape()[axis];
  const int unused = decomposition.periodic(axis) ? -1 : side == 0 ? blocks - 1 : 0;
  int64_t thinnest = INT64_MAX;
  for (int block = 0; block < blocks; ++block)
    if (block != unused) thinnest = std::min(thinnest, cuts[block + 1] - cuts[block]);
  return thinnest;
}

}  // namespace

const char* name_of(halyard_field_type type) {
  return std::array{"float",         "double",         "float complex",  "double complex",
                    "8-bit integer", "16-bit integer", "32-bit integer", "64-bit integer"}
      .at(type - HALYARD_FIELD_FLOAT);
}

std::string field_ordinal(size_t index) {
  const size_t number = index + 1;
  const size_t last = number % 10;
  const bool regular = last == 0 || last > 3 || number / 10 % 10 == 1;
  return fmt::format("the {}{} field", number, regular ? "th" : std::array{"st", "nd", "rd"}[last - 1]);
}

Field::Field(const halyard_field& description, size_t index, const Decomposition& decomposition, Cells block_cells)
    : name_(description.name ? description.name : ""),
      label_(name_.empty() ? field_ordinal(index) : fmt::format("field '{}'", name_)),
      type_(description.type),
      components_(std::max(description.components, 1)),
      cell_bytes_(int64_t{components_} * ValueType::of_field(type_).bytes),
      fill_(description.fill),
      block_cells_(block_cells) {
  if (description.components < 0)
    fail(HALYARD_INVALID_ARGUMENT, "{} cannot have {} components", label_, description.components);
  for (int axis = decomposition.dimensions(); axis < kAxes; ++axis)
    if (description.ghost[axis][0] || description.ghost[axis][1] || description.extent[axis] ||
        description.origin[axis] || description.stride[axis])
      fail(HALYARD_INVALID_ARGUMENT, "the grid has {} dimensions, but {} describes {}", decomposition.dimensions(),
           label_, axis_name(axis));
  read_ghosts(description, decomposition);
  read_extents(description, decomposition.dimensions());
  read_strides(description, decomposition);
  bind(description.data, description.bytes);
}

void Field::read_ghosts(const halyard_field& description, const Decomposition& decomposition) {
  for (int axis = 0; axis < decomposition.dimensions(); ++axis) {
    for (const int side : {0, 1}) {
      const int64_t width = ghost_[axis][side] = description.ghost[axis][side];
      if (width < 0)
        fail(HALYARD_INVALID_ARGUMENT, "{} cannot have {} ghost cells along {}", label_, width, axis_name(axis));
      if (const int64_t thinnest = thinnest_source(decomposition, axis, side); width > thinnest)
        fail(HALYARD_INVALID_ARGUMENT,
             "{} has {} ghost cells along {}, where a block that must fill them is only {} thick; set min_block_cells, "
             "or use fewer ranks or a larger grid",
             label_, width, axis_name(axis), thinnest);
    }
  }
}

void Field::read_extents(const halyard_field& description, int dimensions) {
  for (int axis = 0; axis < dimensions; ++axis) {
    const auto [below, above] = ghost_[axis];
    origin_[axis] = description.origin[axis] ? description.origin[axis] : below;
    if (origin_[axis] < below)
      fail(HALYARD_INVALID_ARGUMENT, "the array of {} has no room for {} ghost cells before the block along {}", label_,
           below, axis_name(axis));
    int64_t needed = 0;
    if (__builtin_add_overflow(origin_[axis], block_cells_[axis] + above, &needed))
      fail(HALYARD_INVALID_ARGUMENT, "the origin of {} along {} is too large", label_, axis_name(axis));
    extent_[axis] = description.extent[axis] ? description.extent[axis] : needed;
    if (extent_[axis] < needed)
      fail(HALYARD_INVALID_ARGUMENT,
           "the array of {} is {} long along {}, and needs {}: {} before the block, its {} cells, and {} after it",
           label_, extent_[axis], axis_name(axis), needed, origin_[axis], block_cells_[axis], above);
  }
}

void Field::read_strides(const halyard_field& description, const Decomposition& decomposition) {
  const bool dense = std::ranges::all_of(description.stride, [](int64_t stride) { return stride == 0; });
  if (!dense) std::ranges::copy(description.stride, stride_.begin());

  array_bytes_ = cell_bytes_;
  for (const int axis : dense ? decomposition.axis_order() : axes_by_stride()) {
    // Nothing steps along an axis of length 1, and array libraries give it any stride.
    if (dense || extent_[axis] == 1) stride_[axis] = array_bytes_;
    if (stride_[axis] < array_bytes_)
      fail(
          HALYARD_INVALID_ARGUMENT,
          "the array of {} runs backwards or overlaps itself: its stride along {} is {} bytes, and must be at least {}",
          label_, axis_name(axis), stride_[axis], array_bytes_);
    int64_t to_last = 0;
    if (__builtin_mul_overflow(stride_[axis], extent_[axis] - 1, &to_last) || to_last > INT64_MAX / 2 - array_bytes_)
      fail(HALYARD_INVALID_ARGUMENT, "the array of {} is larger than any memory", label_);
    array_bytes_ += to_last;
  }
}

AxisOrder Field::axes_by_stride() const {
  AxisOrder axes{0, 1, 2};
  std::ranges::stable_sort(axes, {}, [&](int axis) { return stride_[axis]; });
  return axes;
}

void Field::bind(void* data, size_t bytes) {
  if (!data) fail(HALYARD_INVALID_ARGUMENT, "the array of {} must not be NULL", label_);
  if (bytes != 0 && bytes < static_cast<size_t>(array_bytes_))
    fail(HALYARD_INVALID_ARGUMENT, "the array of {} has {} bytes, and needs {} for the block with its ghost cells",
         label_, bytes, array_bytes_);
  data_ = static_cast<std::byte*>(data);
}

CellBox Field::ghost_box(Place step) const {
  if (kAxes - std::ranges::count(step, 0) > fill_ + 1) return {};
  CellBox box{{}, block_cells_};
  for (int axis = 0; axis < kAxes; ++axis) {
    if (step[axis] < 0) box.high[axis] = 0, box.low[axis] = -ghost_[axis][0];
    if (step[axis] > 0) box.low[axis] = box.high[axis], box.high[axis] += ghost_[axis][1];
  }
  return box;
}

// The neighbour above fills its low ghost cells from this block's top, and the one below its high ones from the bottom.
CellBox Field::source_box(Place step) const {
  if (kAxes - std::ranges::count(step, 0) > fill_ + 1) return {};
  CellBox box{{}, block_cells_};
  for (int axis = 0; axis < kAxes; ++axis) {
    if (step[axis] < 0) box.high[axis] = ghost_[axis][1];
    if (step[axis] > 0) box.low[axis] = box.high[axis] - ghost_[axis][0];
  }
  return box;
}

BoxLayout Field::layout_of(const CellBox& box) const {
  BoxLayout layout{.stride = stride_};
  for (int axis = 0; axis < kAxes; ++axis) {
    HALYARD_ASSERT(origin_[axis] + box.low[axis] >= 0 && origin_[axis] + box.high[axis] <= extent_[axis]);
    layout.offset += (origin_[axis] + box.low[axis]) * stride_[axis];
  }
  return layout;
}

std::vector<ByteSpan> Field::memory() const {
  int64_t run_bytes = cell_bytes_;
  Cells count = extent_;
  const auto [inner, middle, outer] = axes_by_stride();
  for (const int axis : {inner, middle, outer})
    if (stride_[axis] == run_bytes) run_bytes *= std::exchange(count[axis], 1);

  std::vector<ByteSpan> runs;
  for (int64_t k = 0; k < count[outer]; ++k)
    for (int64_t j = 0; j < count[middle]; ++j)
      for (int64_t i = 0; i < count[inner]; ++i)
        runs.emplace_back(data_ + k * stride_[outer] + j * stride_[middle] + i * stride_[inner], run_bytes);
  return runs;
}

uint64_t Field::layout_digest() const {
  return mix(type_, components_, digest(bytes_of(extent_)), digest(bytes_of(origin_)),
             digest(bytes_of(axes_by_stride())));
}

}  // namespace halyard
