#include "launcher/balance/search.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "cuts/decomposition.h"
#include "launcher/balance/thresholds.h"

namespace halyard::launcher::balance {
namespace {

halyard_grid_options options_of(const GridRecord& grid) {
  halyard_grid_options options{.dimensions = static_cast<int>(grid.dimensions),
                               .order = static_cast<halyard_order>(grid.order),
                               .min_block_cells = std::max(grid.min_block_cells, kThinnestBlock),
                               .placement = static_cast<halyard_placement>(grid.placement)};
  for (int axis = 0; axis < options.dimensions; ++axis) {
    options.cells[axis] = grid.cells[axis];
    options.periodic[axis] = grid.periodic[axis];
    options.blocks[axis] = grid.blocks[axis];
  }
  return options;
}

// The even blocks that the library would give ranks on those hosts, if it can cut the grid for so many.
std::optional<Blocks> even_blocks(const halyard_grid_options& options, std::span<const HostIndex> hosts) try {
  const Decomposition grid(options, hosts);
  Blocks blocks;
  for (int axis = 0; axis < kAxes; ++axis) blocks.cuts[axis].assign(grid.cuts(axis).begin(), grid.cuts(axis).end());
  for (const Member member : grid.members()) blocks.hosts.push_back(hosts[member]);
  return blocks;
} catch (const Error&) {
  return std::nullopt;
}

Blocks with_balanced_cuts(const StepModel& model, Blocks blocks) {
  Cells thinnest;
  thinnest.fill(options_of(model.workload().grid).min_block_cells);
  const Cuts start = blocks.cuts;
  const Cuts best = balance_cuts(start, thinnest, [&](const Cuts& cuts) {
    blocks.cuts = cuts;
    return model.times(blocks);
  });
  blocks.cuts = best;
  return blocks;
}

// One rank more, and the time that the slowest host then takes if each rank has one unit of work.
struct Seat {
  double time = 0;
  HostIndex host = 0;
};

// The first so many are the best way to seat so many equal ranks. They begin with one for each host.
std::vector<Seat> seats_of(std::span<const Machine> machines) {
  std::vector<std::tuple<bool, double, Rank, HostIndex>> order;
  for (HostIndex host = 0; host < machines.size(); ++host)
    for (Rank seated = 0; seated < machines[host].most_ranks; ++seated) {
      const Rank rounds = seated / machines[host].lanes + 1;
      order.emplace_back(seated > 0, rounds / machines[host].speed, seated, host);
    }
  std::ranges::sort(order);
  std::vector<Seat> seats;
  seats.reserve(order.size());
  for (const auto& [is_further, time, seated, host] : order)
    seats.push_back({std::max(time, seats.empty() ? 0 : seats.back().time), host});
  return seats;
}

// The best number for the machines may be a prime, which would cut the grid into thin slabs.
std::optional<size_t> best_number_of_ranks(const Workload& workload, std::span<const Seat> seats) {
  halyard_grid_options options = options_of(workload.grid);
  options.placement = HALYARD_PLACE_FIRST_FASTEST;  // placing by host takes far longer
  const size_t present = workload.work.size();
  const auto time_of = [&](size_t ranks) { return seats[ranks - 1].time / static_cast<double>(ranks); };
  std::vector<size_t> numbers;
  for (size_t ranks = std::max(workload.machines.size(), present / kMostCrowding); ranks <= seats.size(); ++ranks)
    numbers.push_back(ranks);
  std::ranges::sort(numbers, {}, [&](size_t ranks) { return time_of(ranks) * std::pow(ranks, kPowerOfRanksInWork); });
  numbers.resize(std::min(numbers.size(), kNumbersOfRanksToTry));
  if (present <= seats.size()) numbers.push_back(present);  // a program that has fixed its blocks allows no other
  std::set<std::pair<double, size_t>> tried;
  for (const size_t ranks : numbers)
    if (const std::optional<Blocks> blocks = even_blocks(options, std::vector<HostIndex>(ranks)))
      tried.emplace(time_of(ranks) * work_with_faces(blocks->cuts), ranks);
  return tried.empty() ? std::nullopt : std::optional(tried.begin()->second);
}

// How crowded equal machines are is the user's choice.
bool may_gain_by_shares(const Workload& workload) {
  const auto capacity = [](const Machine& machine) { return machine.speed * machine.lanes; };
  const auto [weakest, strongest] = std::ranges::minmax(workload.machines, {}, capacity);
  const auto [fewest, most] = std::ranges::minmax(workload.blocks.counts());
  return capacity(weakest) <= kSlowShare * capacity(strongest) || fewest != most;
}

}  // namespace

Blocks best_cuts(const StepModel& model) { return with_balanced_cuts(model, model.workload().blocks); }

Blocks best_blocks(const StepModel& model) {
  const Workload& workload = model.workload();
  Blocks recut = best_cuts(model);
  if (!may_gain_by_shares(workload)) return recut;
  const std::vector<Seat> seats = seats_of(workload.machines);
  const std::optional<size_t> ranks = best_number_of_ranks(workload, seats);
  if (!ranks) return recut;
  std::vector<HostIndex> hosts(*ranks);
  std::ranges::transform(std::span(seats).first(*ranks), hosts.begin(), &Seat::host);
  std::ranges::sort(hosts);
  const std::optional<Blocks> even = even_blocks(options_of(workload.grid), hosts);
  if (!even) return recut;
  const Blocks shared = with_balanced_cuts(model, *even);
  return 1 + model.gain(shared) > kGainForOtherRanks * (1 + model.gain(recut)) ? shared : recut;
}

record::Shape shape_of(const Blocks& blocks, const GridRecord& grid) {
  GridCuts lengths(grid.dimensions);
  for (size_t axis = 0; axis < lengths.size(); ++axis)
    for (size_t cut = 1; cut < blocks.cuts[axis].size(); ++cut)
      lengths[axis].push_back(blocks.cuts[axis][cut] - blocks.cuts[axis][cut - 1]);
  return record::Shape::of(blocks.counts(), {lengths});
}

}  // namespace halyard::launcher::balance
