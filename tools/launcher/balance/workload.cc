#include "launcher/balance/workload.h"

#include <algorithm>
#include <numeric>

#include "cuts/thresholds.h"
#include "launcher/balance/thresholds.h"
#include "launcher/core/contact.h"

namespace halyard::launcher::balance {
namespace {

// The pages that the reports come from may have been written by anything.
bool is_sound(const GridRecord& grid) {
  double cells = 1;
  for (const int64_t length : grid.cells) cells *= static_cast<double>(std::max<int64_t>(length, 0));
  return grid.takes_cuts() && grid.dimensions <= kAxes && cells >= 1 && cells <= thresholds::kMaxGridCells &&
         grid.order <= HALYARD_ORDER_FORTRAN && grid.placement <= HALYARD_PLACE_FIRST_FASTEST;
}

std::optional<Cuts> cuts_of(const std::map<HostIndex, HostWork>& reports, const GridRecord& grid, Rank ranks) {
  Cuts cuts;
  double blocks = 1;
  for (int axis = 0; axis < kAxes; ++axis) {
    std::vector<int64_t>& firsts = cuts[axis];
    for (const auto& [host, report] : reports)
      for (const RankLoad& rank : report.ranks) firsts.push_back(rank.first[axis]);
    std::ranges::sort(firsts);
    firsts.erase(std::unique(firsts.begin(), firsts.end()), firsts.end());
    if (firsts.empty() || firsts.front() != 0 || firsts.back() >= grid.cells[axis]) return std::nullopt;
    blocks *= static_cast<double>(firsts.size());
    firsts.push_back(grid.cells[axis]);
  }
  return blocks == ranks ? std::optional(cuts) : std::nullopt;
}

size_t index_of_block(const Cuts& cuts, const Cells& first) {
  size_t index = 0;
  for (int axis = kAxes; axis-- > 0;)
    index = index * (cuts[axis].size() - 1) + (std::ranges::lower_bound(cuts[axis], first[axis]) - cuts[axis].begin());
  return index;
}

Rank threads_of_each(const HostWork& report) { return std::max<Rank>(report.load.threads / report.ranks.size(), 1); }

bool works_asleep(const HostLoad& load) {
  return !is_limited_by_machine(load) || (load.cpu < kLeastCpuThatShowsSpeed && load.stopped == 0);
}

// Cores that the user has left idle stay so. Ranks with threads of their own are never crowded, since those may spin.
Machine machine_of(const HostWork& report, double typical_speed, Rank usual_ranks) {
  const HostLoad& load = report.load;
  if (works_asleep(load)) return {1, std::max<Rank>(usual_ranks, report.ranks.size()), usual_ranks};
  const Rank threads = threads_of_each(report);
  return {std::max(delivered_speed(load, load.cores) / typical_speed, kLeastShare),
          std::clamp<Rank>(load.cores / threads, 1, usual_ranks),
          std::min(threads > 1 ? usual_ranks : kMostCrowding * usual_ranks, record::kMostRanksByResizing)};
}

// Processor time is by far the steadiest measure. It is too much only if the rank's waits spin, and too little if the
// work is done asleep.
double work_of(const RankLoad& rank, const HostWork& report, double speed, double typical_speed) {
  const auto threads = static_cast<double>(threads_of_each(report));
  const double computed = std::min<double>(rank.cpu / threads, rank.busy) * report.load.speed / typical_speed;
  const double undelayed = (rank.busy - rank.delay / threads) * speed;
  // A sleeper is delayed at each wake-up, and most of those end its waits.
  const double slept = works_asleep(report.load) ? rank.busy * kLeastWorkOfSleepers : 0;
  return std::max({computed, undelayed, slept, kLeastWork});
}

}  // namespace

std::vector<Rank> Blocks::counts() const {
  std::vector<Rank> counts(std::ranges::max(hosts) + 1);
  for (const HostIndex host : hosts) ++counts[host];
  return counts;
}

std::optional<Workload> Workload::of(const std::map<HostIndex, HostWork>& reports, const record::Shape& shape,
                                     Rank usual_ranks) {
  if (reports.empty() || reports.size() != shape.hosts()) return std::nullopt;
  Workload workload{.grid = reports.begin()->second.grid};
  std::vector<double> speeds;
  for (const auto& [host, report] : reports) {
    if (host >= shape.hosts() || std::ssize(report.ranks) != shape.count_of(host) || !is_sound(report.grid) ||
        report.grid.cells != workload.grid.cells)
      return std::nullopt;
    speeds.push_back(std::max(delivered_speed(report.load, report.load.cores), kLeastShare * report.load.speed));
  }
  std::ranges::nth_element(speeds, speeds.begin() + std::ssize(speeds) / 2);
  const double typical_speed = speeds[speeds.size() / 2];
  const std::optional<Cuts> cuts = cuts_of(reports, workload.grid, shape.ranks());
  if (!cuts) return std::nullopt;
  workload.blocks = {*cuts, std::vector<HostIndex>(shape.ranks(), kNoHost)};
  workload.work.resize(shape.ranks());
  for (const auto& [host, report] : reports) {
    const Machine& machine = workload.machines.emplace_back(machine_of(report, typical_speed, usual_ranks));
    for (const RankLoad& rank : report.ranks) {
      const size_t block = index_of_block(*cuts, rank.first);
      if (std::exchange(workload.blocks.hosts[block], host) != kNoHost) return std::nullopt;
      workload.work[block] = work_of(rank, report, machine.speed, typical_speed);
    }
  }
  return workload;
}

Workload Workload::on_equal_machines() const {
  Workload equal = *this;
  for (Machine& machine : equal.machines) machine.speed = 1;
  return equal;
}

std::array<size_t, kAxes> Workload::place_of(size_t block) const {
  const size_t across = blocks.cuts[0].size() - 1, rows = blocks.cuts[1].size() - 1;
  return {block % across, block / across % rows, block / across / rows};
}

double Workload::cells_of(size_t block) const {
  double cells = 1;
  for (int axis = 0; const size_t place : place_of(block)) {
    const std::vector<int64_t>& cuts = blocks.cuts[axis++];
    cells *= static_cast<double>(cuts[place + 1] - cuts[place]);
  }
  return cells;
}

std::vector<double> Workload::costs_of_cells() const {
  std::vector<double> costs = work;
  for (size_t block = 0; block < costs.size(); ++block) costs[block] /= cells_of(block);
  return costs;
}

double lower_median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double work_with_faces(const Cuts& cuts) {
  double work = 1;
  for (const std::vector<int64_t>& axis : cuts)
    work += 2 * kCellsThatAFaceCosts * static_cast<double>(axis.size() - 2) / static_cast<double>(axis.back());
  return work;
}

StepModel::StepModel(Workload workload, std::span<const Workload> earlier)
    : workload_(std::move(workload)), costs_(workload_.blocks.cuts, workload_.work) {
  for (int axis = 0; axis < kAxes; ++axis) {
    knots_[axis] = knots_of(workload_, axis);
    for (auto each = earlier.rbegin(); each != earlier.rend(); ++each)
      if (each->grid.cells == workload_.grid.cells)
        for (const Knot& knot : knots_of(*each, axis)) refine(knots_[axis], knot);
    choose_slopes(knots_[axis]);
  }
}

// A slab's share of the work does not depend on how the other axes are cut, so all shapes give points of one curve.
std::vector<StepModel::Knot> StepModel::knots_of(const Workload& workload, int axis) {
  const Cuts& cuts = workload.blocks.cuts;
  Cuts slabs{{{0, cuts[0].back()}, {0, cuts[1].back()}, {0, cuts[2].back()}}};
  slabs[axis] = cuts[axis];
  const std::vector<double> work = CostMap(cuts, workload.work).of_blocks(slabs);
  const double total = std::reduce(work.begin(), work.end());
  std::vector<Knot> knots(1);
  for (size_t slab = 0; slab < work.size(); ++slab)
    knots.push_back({cuts[axis][slab + 1], knots.back().share + work[slab] / total});
  return knots;
}

// A point too near to another would give a slope that is mostly noise.
void StepModel::refine(std::vector<Knot>& knots, const Knot& earlier) {
  const auto above = std::ranges::lower_bound(knots, earlier.cell, {}, &Knot::cell);
  if (above->cell == earlier.cell) return;
  const Knot& below = *std::prev(above);
  const auto is_inside = [](double part) { return std::min(part, 1 - part) >= kLeastDistanceOfKnots; };
  if (is_inside(static_cast<double>(earlier.cell - below.cell) / static_cast<double>(above->cell - below.cell)) &&
      is_inside((earlier.share - below.share) / (above->share - below.share)))
    knots.insert(above, earlier);
}

// The harmonic mean keeps the curve rising. It is nearer to the cheaper side, so a dear block beside a cheap one is
// taken to be dearest at its far end, as one with an outer layer is. The ends are as steep as they can be without a
// dip.
void StepModel::choose_slopes(std::vector<Knot>& knots) {
  const auto mean_after = [&](size_t knot) {
    return (knots[knot + 1].share - knots[knot].share) / static_cast<double>(knots[knot + 1].cell - knots[knot].cell);
  };
  const size_t last = knots.size() - 1;
  if (last == 1) return void(knots[0].slope = knots[1].slope = mean_after(0));
  for (size_t knot = 1; knot < last; ++knot) knots[knot].slope = 2 / (1 / mean_after(knot - 1) + 1 / mean_after(knot));
  knots[0].slope = std::max(3 * mean_after(0) - 2 * knots[1].slope, mean_after(0));
  knots[last].slope = std::max(3 * mean_after(last - 1) - 2 * knots[last - 1].slope, mean_after(last - 1));
}

double StepModel::share_below(int axis, int64_t cell) const {
  const auto above = std::ranges::lower_bound(knots_[axis], cell, {}, &Knot::cell);
  if (above->cell == cell) return above->share;
  const Knot& below = *std::prev(above);
  const auto width = static_cast<double>(above->cell - below.cell);
  const double part = static_cast<double>(cell - below.cell) / width, rest = 1 - part;
  return below.share + (above->share - below.share) * part * part * (3 - 2 * part) +
         width * part * rest * (below.slope * rest - above->slope * part);
}

// Ranks that share cores finish together. A step is too short for the kernel to share out a last, partial round.
std::vector<double> StepModel::times(const Blocks& blocks) const {
  std::vector<double> times =
      costs_.of_blocks(blocks.cuts, [this](int axis, int64_t cell) { return share_below(axis, cell); });
  const std::vector<Rank> counts = blocks.counts();
  std::vector<double> sums(counts.size());
  for (size_t block = 0; block < times.size(); ++block) sums[blocks.hosts[block]] += times[block];
  const double faces = work_with_faces(blocks.cuts) / work_with_faces(workload_.blocks.cuts);
  for (size_t block = 0; block < times.size(); ++block) {
    const HostIndex host = blocks.hosts[block];
    const Machine& machine = workload_.machines[host];
    const Rank rounds = (counts[host] + machine.lanes - 1) / machine.lanes;
    times[block] = std::max(times[block], rounds > 1 ? rounds * sums[host] / counts[host] : 0) * faces / machine.speed;
  }
  return times;
}

// What the slowest block leaves of the step is spent on the network, and stays.
double StepModel::gain(const Blocks& blocks) const {
  const double slowest = std::ranges::max(times(workload_.blocks));
  const double step = std::max(slowest, 1.0);
  return step / (step - slowest + std::ranges::max(times(blocks))) - 1;
}

}  // namespace halyard::launcher::balance
