#include "cuts/decomposition.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "cuts/thresholds.h"

namespace halyard {
namespace {

void check_axes(const halyard_grid_options& options) {
  if (options.dimensions < 1 || options.dimensions > kAxes)
    fail(HALYARD_INVALID_ARGUMENT, "a grid has 1, 2 or 3 dimensions, not {}", options.dimensions);
  int64_t total = 1;
  for (int axis = 0; axis < options.dimensions; ++axis) {
    if (options.cells[axis] < 1)
      fail(HALYARD_INVALID_ARGUMENT, "the grid has {} cells along {}; it needs at least 1", options.cells[axis],
           axis_name(axis));
    if (__builtin_mul_overflow(total, options.cells[axis], &total) || total > thresholds::kMaxGridCells)
      fail(HALYARD_INVALID_ARGUMENT, "a grid may have {} cells at most", thresholds::kMaxGridCells);
    if (options.blocks[axis] < 0 || options.blocks[axis] > options.cells[axis])
      fail(HALYARD_INVALID_ARGUMENT, "the {} cells along {} cannot be cut into {} blocks", options.cells[axis],
           axis_name(axis), options.blocks[axis]);
    if (options.blocks[axis] == 0 && (options.block_cells[axis] || options.members))
      fail(HALYARD_INVALID_ARGUMENT, "with block_cells or members, also give the number of blocks along {}",
           axis_name(axis));
  }
  for (int axis = options.dimensions; axis < kAxes; ++axis)
    if (options.cells[axis] || options.periodic[axis] || options.blocks[axis] || options.block_cells[axis])
      fail(HALYARD_INVALID_ARGUMENT, "the grid has {} dimensions, but its options describe {}", options.dimensions,
           axis_name(axis));
}

// Every way to cut the grid into one block for each member that the options allow.
std::vector<Shape> allowed_shapes(const halyard_grid_options& options, int members) {
  const auto allowed = [&](int axis, int blocks) {
    if (axis >= options.dimensions) return blocks == 1;
    if (options.blocks[axis] != 0) return blocks == options.blocks[axis];
    return blocks == 1 || options.cells[axis] / blocks >= std::max<int64_t>(options.min_block_cells, 1);
  };
  std::vector<Shape> shapes;
  for (int x = 1; x <= members; ++x) {
    if (members % x != 0 || !allowed(0, x)) continue;
    for (int y = 1; y <= members / x; ++y)
      if (members / x % y == 0 && allowed(1, y) && allowed(2, members / x / y))
        shapes.push_back({x, y, members / x / y});
  }
  return shapes;
}

[[noreturn]] void fail_to_cut(const halyard_grid_options& options, int members) {
  const auto joined = [&](const auto& numbers) {
    std::string text = std::to_string(numbers[0]);
    for (int axis = 1; axis < options.dimensions; ++axis) text += "x" + std::to_string(numbers[axis]);
    return text;
  };
  if (std::ranges::any_of(options.blocks, [](int blocks) { return blocks != 0; }))
    fail(HALYARD_INVALID_ARGUMENT,
         "a grid of {} cells cannot be cut into {} blocks, where 0 is any number, so that each of the group's {} "
         "members "
         "has one",
         joined(options.cells), joined(options.blocks), members);
  fail(HALYARD_INVALID_ARGUMENT,
       "a grid of {} cells is too small to cut into {} blocks at least {} cells thick; use a larger grid or another "
       "number of ranks",
       joined(options.cells), members, std::max<int64_t>(options.min_block_cells, 1));
}

std::vector<int64_t> cut_axis(int axis, int64_t cells, int blocks, const int64_t* lengths) {
  std::vector<int64_t> cuts{0};
  for (int block = 0; block < blocks; ++block) {
    const int64_t length = lengths ? lengths[block] : cells / blocks + (block < cells % blocks);
    if (length < 1)
      fail(HALYARD_INVALID_ARGUMENT, "a block has {} cells along {}; it needs at least 1", length, axis_name(axis));
    if (length > cells - cuts.back()) break;
    cuts.push_back(cuts.back() + length);
  }
  if (std::ssize(cuts) != blocks + 1 || cuts.back() != cells)
    fail(HALYARD_INVALID_ARGUMENT, "the lengths of the blocks along {} do not add up to the grid's {} cells",
         axis_name(axis), cells);
  return cuts;
}

Cuts cuts_by_cost(const halyard_grid_options& options, const Cuts& even) {
  const CostMap costs(options);
  Cells thinnest;
  for (int axis = 0; axis < kAxes; ++axis)
    thinnest[axis] = options.block_cells[axis] ? INT64_MAX : std::max<int64_t>(options.min_block_cells, 1);
  return balance_cuts(even, thinnest, [&](const Cuts& cuts) { return costs.of_blocks(cuts); });
}

void check_each_member_once(std::span<const int> members) {
  std::vector<bool> seen(members.size());
  for (const int member : members) {
    if (member < 0 || member >= std::ssize(members) || seen[member])
      fail(HALYARD_INVALID_ARGUMENT, "the grid's members must list each of 0 to {} once, and {} breaks that",
           members.size() - 1, member);
    seen[member] = true;
  }
}

}  // namespace

Decomposition::Decomposition(const halyard_grid_options& options, std::span<const HostIndex> hosts)
    : dimensions_(options.dimensions), order_(options.order) {
  check_axes(options);
  for (int axis = 0; axis < dimensions_; ++axis) {
    cells_[axis] = options.cells[axis];
    periodic_[axis] = options.periodic[axis] != 0;
  }
  shape_ = choose_shape(options, hosts);
  shape_follows_hosts_ =
      options.placement == HALYARD_PLACE_BY_HOST && allowed_shapes(options, static_cast<int>(hosts.size())).size() > 1;
  for (int axis = 0; axis < kAxes; ++axis)
    cuts_[axis] = cut_axis(axis, cells_[axis], shape_[axis], options.block_cells[axis]);
  if (options.cost_count > 0) cuts_ = cuts_by_cost(options, cuts_);
  members_ = place_members(options, hosts);
}

// The cells in a face of an average block. Integers keep the choice the same on every processor.
FaceCosts Decomposition::face_cells(Shape shape) const {
  FaceCosts costs;
  for (int axis = 0; axis < kAxes; ++axis) {
    const int u = (axis + 1) % kAxes;
    const int v = (axis + 2) % kAxes;
    costs.inner[axis] = cells_[u] * cells_[v] / (int64_t{shape[u]} * shape[v]);
    costs.wrapping[axis] = periodic_[axis] ? costs.inner[axis] : 0;
  }
  return costs;
}

// Takes the few shapes whose blocks have the least surface, and of those the one that sends least between hosts. Ties
// go to the shape with fewer cuts across the contiguous axis, whose faces are the slowest to pack.
Shape Decomposition::choose_shape(const halyard_grid_options& options, std::span<const HostIndex> hosts) const {
  const int members = static_cast<int>(hosts.size());
  std::vector<Shape> shapes = allowed_shapes(options, members);
  if (shapes.empty()) fail_to_cut(options, members);

  const auto surface = [&](Shape shape) {
    int64_t cells = 0;
    for (int axis = 0; axis < kAxes; ++axis)
      if (shape[axis] > 1)
        cells += (shape[axis] - !periodic_[axis]) * (cells_[(axis + 1) % 3] * cells_[(axis + 2) % 3]);
    return cells;
  };
  const AxisOrder order = axis_order();
  std::ranges::sort(shapes, {},
                    [&](Shape shape) { return std::tuple(surface(shape), shape[order[0]], shape[order[1]]); });
  if (options.placement != HALYARD_PLACE_BY_HOST || shapes.size() == 1) return shapes.front();

  shapes.resize(std::min(shapes.size(), thresholds::kShapesToPlace));
  std::vector<int64_t> between_hosts;
  between_hosts.reserve(shapes.size());
  const Placer placer(hosts);
  for (const Shape shape : shapes) between_hosts.push_back(placer.place(shape, face_cells(shape)).cost);
  // The costs are rounded, so a shape must win by more than that to be worth its larger surface.
  const int64_t least = std::ranges::min(between_hosts);
  const auto good = std::ranges::find_if(
      between_hosts, [&](int64_t cost) { return cost <= least + least / thresholds::kShapeTieDivisor; });
  return shapes[good - between_hosts.begin()];
}

std::vector<Member> Decomposition::place_members(const halyard_grid_options& options,
                                                 std::span<const HostIndex> hosts) const {
  if (options.placement == HALYARD_PLACE_BY_HOST) {
    if (options.members)
      fail(HALYARD_INVALID_ARGUMENT,
           "with a list of members, set the placement to say which axis varies fastest in it");
    return Placer(hosts).place(shape_, face_cells(shape_)).members;
  }
  if (options.members) check_each_member_once({options.members, hosts.size()});
  std::vector<Member> members(hosts.size());
  for (int index = 0; index < std::ssize(members); ++index) {
    const Place place{index / shape_[2] / shape_[1], index / shape_[2] % shape_[1], index % shape_[2]};
    members[options.placement == HALYARD_PLACE_LAST_FASTEST ? index_of(place) : index] =
        options.members ? options.members[index] : index;
  }
  return members;
}

Place Decomposition::place_of(Member member) const {
  const int index = static_cast<int>(std::ranges::find(members_, member) - members_.begin());
  HALYARD_ASSERT(index < std::ssize(members_));
  return {index % shape_[0], index / shape_[0] % shape_[1], index / shape_[0] / shape_[1]};
}

CellBox Decomposition::block_at(Place place) const {
  CellBox block;
  for (int axis = 0; axis < kAxes; ++axis) {
    block.low[axis] = cuts_[axis][place[axis]];
    block.high[axis] = cuts_[axis][place[axis] + 1];
  }
  return block;
}

std::optional<Member> Decomposition::neighbour(Place place, Place step) const {
  for (int axis = 0; axis < kAxes; ++axis) {
    place[axis] += step[axis];
    if (periodic_[axis]) place[axis] = (place[axis] + shape_[axis]) % shape_[axis];
    if (place[axis] < 0 || place[axis] >= shape_[axis]) return std::nullopt;
  }
  return members_[index_of(place)];
}

}  // namespace halyard
