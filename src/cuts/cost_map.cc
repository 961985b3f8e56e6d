#include "cuts/cost_map.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "cuts/thresholds.h"

namespace halyard {
namespace {

size_t parts_along(const Cuts& cuts, int axis) { return cuts[axis].size() - 1; }

// The distance, in a list with a value for each block, between neighbours along the axis.
size_t stride_along(const Cuts& cuts, int axis) {
  size_t stride = 1;
  for (int before = 0; before < axis; ++before) stride *= parts_along(cuts, before);
  return stride;
}

CellBox checked_box(const halyard_grid_options& options, size_t index) {
  const halyard_cost& given = options.costs[index];
  if (!(given.cost >= 0 && given.cost <= thresholds::kDearestCell))
    fail(HALYARD_INVALID_ARGUMENT, "a cell's cost must be from 0 to {}, not {}", thresholds::kDearestCell, given.cost);
  CellBox box{{}, {1, 1, 1}};
  for (int axis = 0; axis < options.dimensions; ++axis) {
    box.low[axis] = given.low[axis];
    box.high[axis] = given.high[axis];
    if (box.low[axis] < 0 || box.high[axis] > options.cells[axis] || box.low[axis] > box.high[axis])
      fail(HALYARD_INVALID_ARGUMENT, "a box of the costs is reversed, or is not within the grid's {} cells, along {}",
           options.cells[axis], axis_name(axis));
  }
  return box;
}

enum class SlabTime { kSum, kSlowest };

// Of the blocks in each slab across the axis.
std::vector<double> slab_times(const Cuts& cuts, int axis, std::span<const double> times, SlabTime kind) {
  std::vector<double> slabs(parts_along(cuts, axis));
  const size_t stride = stride_along(cuts, axis);
  for (size_t block = 0; block < times.size(); block += stride) {
    double& slab = slabs[block / stride % slabs.size()];
    for (const double time : times.subspan(block, stride))
      slab = kind == SlabTime::kSum ? slab + time : std::max(slab, time);
  }
  return slabs;
}

// Takes `places` part of the way to the cuts that would make the slabs equal, if each were even within itself.
void approach_equal_slabs(std::span<const int64_t> cuts, std::span<const double> slabs, std::span<double> places) {
  double total = 0;
  for (const double time : slabs) total += time;
  if (total <= 0) return;
  double before = 0;
  for (size_t cut = 1, slab = 0; cut < slabs.size(); ++cut) {
    const double wanted = total * static_cast<double>(cut) / static_cast<double>(slabs.size());
    while (before + slabs[slab] < wanted) before += slabs[slab++];
    const double target = static_cast<double>(cuts[slab]) +
                          static_cast<double>(cuts[slab + 1] - cuts[slab]) * (wanted - before) / slabs[slab];
    places[cut] += thresholds::kShareOfWayToEqualSlabs * (target - static_cast<double>(cuts[cut]));
  }
}

void round_to_cuts(std::span<double> places, int64_t thinnest, std::span<int64_t> cuts) {
  for (size_t cut = 1; cut + 1 < cuts.size(); ++cut) {
    const int64_t least = cuts[cut - 1] + thinnest;
    const int64_t most = cuts.back() - thinnest * static_cast<int64_t>(cuts.size() - 1 - cut);
    places[cut] = std::clamp(places[cut], static_cast<double>(least), static_cast<double>(most));
    cuts[cut] = std::llround(places[cut]);
  }
}

struct Best {
  Cuts cuts;
  double slowest = 0;
};

// Makes the slabs equal across one axis after another, and notes the best cuts on the way.
Cuts even_out(Cuts cuts, SlabTime kind, Cells thinnest, Times times, Best& best) {
  std::array<std::vector<double>, kAxes> places;  // the cuts before rounding, so that small steps add up
  for (int axis = 0; axis < kAxes; ++axis)
    for (const int64_t cut : cuts[axis]) places[axis].push_back(static_cast<double>(cut));
  std::vector<double> present = times(cuts);
  for (int turn = 0; turn < thresholds::kRoundsOfCutting * kAxes; ++turn) {
    const int axis = turn % kAxes;
    const auto blocks = static_cast<int64_t>(parts_along(cuts, axis));
    if (blocks == 1 || cuts[axis].back() / blocks < thinnest[axis]) continue;
    const std::vector<int64_t> before = cuts[axis];
    approach_equal_slabs(before, slab_times(cuts, axis, present, kind), places[axis]);
    round_to_cuts(places[axis], thinnest[axis], cuts[axis]);
    if (cuts[axis] == before) continue;
    present = times(cuts);
    if (const double slowest = std::ranges::max(present); slowest < best.slowest) best = {cuts, slowest};
  }
  return cuts;
}

// Some cuts gain only if those of all axes move together.
void search_line(const Cuts& from, const Cuts& through, Cells thinnest, Times times, Best& best) {
  Cuts cuts = from;
  for (int point = 1; point <= 2 * thresholds::kRoundsOfCutting; ++point) {
    for (int axis = 0; axis < kAxes; ++axis) {
      if (from[axis] == through[axis]) continue;
      std::vector<double> places(from[axis].size());
      for (size_t cut = 0; cut < places.size(); ++cut)
        places[cut] = std::lerp(from[axis][cut], through[axis][cut], 1.0 * point / thresholds::kRoundsOfCutting);
      round_to_cuts(places, thinnest[axis], cuts[axis]);
    }
    if (const double slowest = std::ranges::max(times(cuts)); slowest < best.slowest) best = {cuts, slowest};
  }
}

}  // namespace

CostMap::CostMap(const halyard_grid_options& options) {
  if (!options.costs || options.cost_count > thresholds::kMostCostBoxes)
    fail(HALYARD_INVALID_ARGUMENT, "the costs must be a list of at most {} boxes", thresholds::kMostCostBoxes);
  std::vector<std::pair<CellBox, double>> boxes;
  for (size_t index = 0; index < options.cost_count; ++index)
    boxes.emplace_back(checked_box(options, index), options.costs[index].cost);
  for (int axis = 0; axis < kAxes; ++axis) {
    std::vector<int64_t>& edges = edges_[axis] = {0, axis < options.dimensions ? options.cells[axis] : 1};
    for (const auto& [box, cost] : boxes) edges.insert(edges.end(), {box.low[axis], box.high[axis]});
    std::ranges::sort(edges);
    edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
  }
  costs_.resize(stride_along(edges_, kAxes));
  for (size_t index = 0; index < costs_.size(); ++index) {
    CellBox part;
    for (int axis = 0; axis < kAxes; ++axis) {
      const size_t place = index / stride_along(edges_, axis) % parts_along(edges_, axis);
      part.low[axis] = edges_[axis][place];
      part.high[axis] = edges_[axis][place + 1];
    }
    double each = 1;
    for (const auto& [box, cost] : boxes) {
      const auto holds = [&, &at = box](int axis) {
        return at.low[axis] <= part.low[axis] && part.low[axis] < at.high[axis];
      };
      if (holds(0) && holds(1) && holds(2)) each = cost;
    }
    costs_[index] = each * static_cast<double>(part.count());
  }
}

// The axes are dealt out one after another, so the time goes with the number of parts and blocks, and not their
// product.
std::vector<double> CostMap::of_blocks(const Cuts& cuts, Spread spread) const {
  std::vector<double> costs = costs_;
  for (int axis = 0; axis < kAxes; ++axis) {
    const std::vector<int64_t>&from = edges_[axis], &to = cuts[axis];
    const size_t parts = from.size() - 1, blocks = to.size() - 1;
    const size_t inner = stride_along(cuts, axis), outer = costs.size() / inner / parts;
    std::vector<double> dealt(inner * blocks * outer);
    for (size_t part = 0, block = 0; part < parts; from[part + 1] <= to[block + 1] ? ++part : ++block) {
      const int64_t low = std::max(from[part], to[block]), high = std::min(from[part + 1], to[block + 1]);
      const double share =
          (spread(axis, high) - spread(axis, low)) / (spread(axis, from[part + 1]) - spread(axis, from[part]));
      for (size_t row = 0; row < outer; ++row)
        for (size_t at = 0; at < inner; ++at)
          dealt[(row * blocks + block) * inner + at] += share * costs[(row * parts + part) * inner + at];
    }
    costs = std::move(dealt);
  }
  return costs;
}

std::vector<double> CostMap::of_blocks(const Cuts& cuts) const {
  return of_blocks(cuts, [](int, int64_t cell) { return static_cast<double>(cell); });
}

// At the best cuts the slabs' slowest blocks are equal, but so they are at many worse ones. Equal sums are the best for
// costs that are a product of the axes', and lead to the right ones for outer layers.
Cuts balance_cuts(const Cuts& start, Cells thinnest, Times times) {
  Best best{start, std::ranges::max(times(start))};
  search_line(start, even_out(start, SlabTime::kSum, thinnest, times, best), thinnest, times, best);
  if (best.cuts != start) even_out(best.cuts, SlabTime::kSlowest, thinnest, times, best);
  even_out(start, SlabTime::kSlowest, thinnest, times, best);
  return best.cuts;
}

}  // namespace halyard
