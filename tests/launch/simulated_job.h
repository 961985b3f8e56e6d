// A job in lock-step on noisy machines, whose blocks the balancing policy chooses.
#pragma once

#include <numbers>
#include <random>

#include "cuts/decomposition.h"
#include "launcher/balance/policy.h"

namespace halyard::launcher::balance {

struct Noise {
  Duration calm = 0s;   // the mean time from one spell of a host to the next; there are none if it is 0
  Duration spell = 0s;  // the mean length of one
  double slowest = 0.5;
  bool is_unseen = false;  // as when memory is slow: the launcher's timed calculation does not show it
};

// Speeds that wander all the time, unseen by the launcher's timed calculation. The sizes are standard deviations of
// their logarithms.
struct Swings {
  double own = 0;     // of each host
  double common = 0;  // of all hosts together
  Duration memory = 15s;
};
// As measured with the solver, on an otherwise idle virtual machine of 32 cores.
constexpr Swings kIdleVirtualMachine{.own = 0.14, .common = 0.08};

struct Setting {
  HostIndex hosts = 8;
  Rank ranks_each = 1;
  uint32_t cores = 1;
  Cells cells{256, 256, 256};
  double layer_cost = 1;
  std::map<HostIndex, double> speeds;  // of those that are not 1
  bool hides_speeds = false;           // from the timed calculation
  Noise noise;
  Swings swings;
  Duration restart = 1500ms;
  double cost_of_other_shapes = 1;  // that no model could know of
  bool fixes_blocks = false;
};

class SimulatedJob {
 public:
  SimulatedJob(const Setting& setting, uint32_t seed)
      : setting(setting),
        random_(seed),
        spells_(setting.hosts),
        swings_(setting.hosts + 1),
        first_(record::Shape::even(setting.hosts * setting.ranks_each, setting.hosts)) {
    const auto [x, y, z] = setting.cells;
    boxes_ = {{{{}, {x, y, z}, setting.layer_cost}, {{}, {x, y, z}, 1}}};
    for (int axis = 0; axis < 3; ++axis)
      if (setting.cells[axis] > 100) boxes_[1].low[axis] += 24, boxes_[1].high[axis] -= 24;
    take(first_);
    unbalanced_ = blocks_;
    if (setting.layer_cost != 1) declared_ = blocks_of(first_, true);
  }

  void run(Duration span) {
    for (const Duration end = time + span; time < end;) {
      pass(kWindow, true);
      const Window window = measure();
      policy_.note_pace(pace() * jitter(0.02));
      const std::optional<Move> move = policy_.review(window);
      if (!move) continue;
      moves.push_back({time, pace()});
      policy_.expect(*move);
      take(move->shape.value());
      pass(setting.restart, false);
    }
  }

  double pace() const { return pace_of(blocks_); }
  double unbalanced_pace() const { return pace_of(unbalanced_); }
  // With the cuts that the library makes when it is told the costs.
  double declared_pace() const { return pace_of(declared_.value()); }
  void count_afresh() { steps = unbalanced_steps = declared_steps = 0; }
  const Policy& policy() const { return policy_; }
  bool has_first_shape() const { return shape == first_; }

  struct Made {
    Duration when;
    double pace_before = 0;
  };
  Setting setting;
  record::Shape shape;
  Duration time{};
  std::vector<Made> moves;
  double steps = 0;
  double unbalanced_steps = 0;
  double declared_steps = 0;

 private:
  struct Dealt : Blocks {
    std::vector<double> costs;
  };
  struct Spell {
    Duration until{};
    double speed = 1;
  };

  double draw() { return static_cast<double>(random_() % 100000 + 1) / 100001; }
  double jitter(double size) { return 1 + size * (draw() + draw() - 1) * 2; }

  Dealt blocks_of(const record::Shape& wanted, bool by_cost = false) const {
    halyard_grid_options options{.dimensions = 3, .costs = boxes_.data(), .cost_count = boxes_.size()};
    std::ranges::copy(setting.cells, options.cells);
    const CostMap costs(options);
    options.cost_count = by_cost ? boxes_.size() : 0;
    for (size_t axis = 0; axis < 3 && !wanted.cuts.empty(); ++axis) {
      options.blocks[axis] = static_cast<int>(wanted.cuts[0][axis].size());
      options.block_cells[axis] = wanted.cuts[0][axis].data();
    }
    std::vector<HostIndex> homes(wanted.ranks());
    for (Rank rank = 0; rank < wanted.ranks(); ++rank) homes[rank] = wanted.home_of(rank);
    const Decomposition grid(options, homes);
    Dealt dealt;
    for (int axis = 0; axis < 3; ++axis) dealt.cuts[axis].assign(grid.cuts(axis).begin(), grid.cuts(axis).end());
    for (const Member member : grid.members()) dealt.hosts.push_back(homes[member]);
    dealt.costs = costs.of_blocks(dealt.cuts);
    for (double& cost : dealt.costs)
      cost *= work_with_faces(dealt.cuts) * (wanted == first_ ? 1 : setting.cost_of_other_shapes);
    return dealt;
  }

  void take(const record::Shape& wanted) {
    shape = wanted;
    blocks_ = blocks_of(shape);
    policy_.note_shape(shape);
  }

  double lasting_speed(HostIndex host) const { return setting.speeds.contains(host) ? setting.speeds.at(host) : 1; }
  double speed(HostIndex host) const {
    return lasting_speed(host) * spells_[host].speed * std::exp(swings_[host] + swings_.back());
  }
  double seen_speed(HostIndex host) const {
    return (setting.hides_speeds ? 1 : lasting_speed(host)) * (setting.noise.is_unseen ? 1 : spells_[host].speed);
  }

  void swing(double& level, double size, Duration span) {
    if (size == 0) return;
    const double kept = time == span ? 0 : std::exp(-in_seconds(span) / in_seconds(setting.swings.memory));
    const double radius = std::sqrt(-2 * std::log(draw())), angle = 2 * std::numbers::pi * draw();
    level = kept * level + size * std::sqrt(1 - kept * kept) * radius * std::cos(angle);
  }

  // Each rank goes to the core that is free first. A tenth of the step is the network's.
  double pace_of(const Dealt& blocks) const {
    std::vector<std::vector<double>> cores(setting.hosts, std::vector<double>(setting.cores));
    double slowest = 0;
    for (size_t block = 0; block < blocks.costs.size(); ++block) {
      const HostIndex host = blocks.hosts[block];
      slowest = std::max(slowest, *std::ranges::min_element(cores[host]) += blocks.costs[block] / speed(host));
    }
    const auto [x, y, z] = setting.cells;
    return 1 / (slowest + 0.1 * static_cast<double>(x * y * z) / setting.hosts / setting.cores);
  }

  void pass(Duration span, bool is_stepping) {
    time += span;
    const Noise& noise = setting.noise;
    for (Spell& spell : spells_)
      while (noise.calm > 0s && spell.until < time) {
        const bool is_slow = spell.until == 0s ? draw() * (noise.calm + noise.spell) < noise.spell : spell.speed == 1;
        spell.speed = is_slow ? noise.slowest + (0.9 - noise.slowest) * draw() : 1;
        spell.until += std::chrono::duration_cast<Duration>(-std::log(draw()) * (is_slow ? noise.spell : noise.calm));
      }
    for (double& level : swings_)
      swing(level, &level == &swings_.back() ? setting.swings.common : setting.swings.own, span);
    if (declared_) declared_steps += pace_of(*declared_) * in_seconds(span);
    unbalanced_steps += unbalanced_pace() * in_seconds(span);
    if (is_stepping) steps += pace() * in_seconds(span);
  }

  Window measure() {
    Window window{.has_every_host = true, .start_up = setting.restart - kSaveForMove};
    const double present = pace();
    const Cuts& cuts = blocks_.cuts;
    const size_t across = cuts[0].size() - 1, rows = cuts[1].size() - 1;
    GridRecord grid{.cells = setting.cells, .dimensions = 3};
    for (int axis = 0; axis < 3 && setting.fixes_blocks; ++axis) grid.blocks[axis] = std::ssize(cuts[axis]) - 1;
    for (size_t block = 0; block < blocks_.costs.size(); ++block) {
      const HostIndex host = blocks_.hosts[block];
      const auto cpu = static_cast<float>(blocks_.costs[block] / speed(host) * present * jitter(0.02));
      const float delay = cpu * std::max(static_cast<float>(shape.count_of(host)) / setting.cores - 1, 0.0F) / 2;
      HostWork& work = window.work[host];
      work.grid = grid;
      work.ranks.push_back({cpu + delay,
                            cpu,
                            delay,
                            {cuts[0][block % across], cuts[1][block / across % rows], cuts[2][block / across / rows]}});
      work.load = {.busy = std::max(work.load.busy, cpu + delay),
                   .cpu = work.load.cpu + cpu,
                   .delay = work.load.delay + delay,
                   .speed = static_cast<float>(seen_speed(host) * jitter(0.01)),
                   .cores = setting.cores,
                   .threads = work.load.threads + 1};
    }
    for (const auto& [host, work] : window.work) window.loads[host] = work.load;
    window.typical = typical_load(window.loads);
    return window;
  }

  std::mt19937 random_;
  std::vector<Spell> spells_;
  std::vector<double> swings_;  // of each host, and then the common one
  std::array<halyard_cost, 2> boxes_{};
  record::Shape first_;
  Dealt blocks_;
  Dealt unbalanced_;
  std::optional<Dealt> declared_;
  Policy policy_;
};

}  // namespace halyard::launcher::balance
