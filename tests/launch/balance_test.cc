// The policy with a simulated job on noisy machines. The disabled test prints the table of journal/balancing.md.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "cuts/decomposition.h"
#include "launcher/balance/policy.h"

namespace halyard::launcher::balance {
namespace {

struct Noise {
  Duration calm = 0s;   // the mean time from one spell of a host to the next; there are none if it is 0
  Duration spell = 0s;  // the mean length of one
  double slowest = 0.5;
  bool is_unseen = false;  // as when memory is slow: the launcher's timed calculation does not show it
};

struct Setting {
  HostIndex hosts = 8;
  Rank ranks_each = 1;
  uint32_t cores = 1;
  Cells cells{256, 256, 256};
  double layer_cost = 1;
  std::map<HostIndex, double> speeds;  // of those that are not 1
  Noise noise;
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
        first_(record::Shape::even(setting.hosts * setting.ranks_each, setting.hosts)) {
    const auto [x, y, z] = setting.cells;
    boxes_ = {{{{}, {x, y, z}, setting.layer_cost}, {{}, {x, y, z}, 1}}};
    for (int axis = 0; axis < 3; ++axis)
      if (setting.cells[axis] > 100) boxes_[1].low[axis] += 24, boxes_[1].high[axis] -= 24;
    take(first_);
    unbalanced_ = blocks_;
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
  double declared_pace() const { return pace_of(blocks_of(first_, true)); }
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
  double speed(HostIndex host) const { return lasting_speed(host) * spells_[host].speed; }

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
      work.load = {
          .busy = std::max(work.load.busy, cpu + delay),
          .cpu = work.load.cpu + cpu,
          .delay = work.load.delay + delay,
          .speed = static_cast<float>((setting.noise.is_unseen ? lasting_speed(host) : speed(host)) * jitter(0.01)),
          .cores = setting.cores,
          .threads = work.load.threads + 1};
    }
    for (const auto& [host, work] : window.work) window.loads[host] = work.load;
    window.typical = typical_load(window.loads);
    return window;
  }

  std::mt19937 random_;
  std::vector<Spell> spells_;
  std::array<halyard_cost, 2> boxes_{};
  record::Shape first_;
  Dealt blocks_;
  Dealt unbalanced_;
  Policy policy_;
};

constexpr uint32_t kSeeds = 5;

TEST(Balancing, DearLayersAreCutAsIfTheyWereDeclaredWithinHalfAMinute) {
  for (const auto& [setting, share] : {std::pair{Setting{.hosts = 4, .cells = {240, 20, 20}}, 0.95},
                                       {{.hosts = 8, .cells = {640, 60, 60}}, 0.95},
                                       {{.hosts = 16, .cells = {400, 400, 1}}, 0.95},
                                       {{.hosts = 16, .ranks_each = 4, .cores = 4}, 0.95},
                                       {{.hosts = 64, .ranks_each = 8, .cores = 8, .cells = {512, 512, 512}}, 0.92}})
    for (uint32_t seed = 0; seed < kSeeds; ++seed) {
      Setting dear = setting;
      dear.layer_cost = 4;
      SimulatedJob job(dear, seed);
      EXPECT_LE(job.pace(), 0.9 * job.declared_pace()) << setting.hosts << " hosts";
      job.run(27s);
      EXPECT_GE(job.pace(), share * job.declared_pace()) << setting.hosts << " hosts, seed " << seed;
      job.run(2min);
      EXPECT_LE(job.moves.size(), 4U) << setting.hosts << " hosts, seed " << seed;
    }
}

TEST(Balancing, NoisyMachinesDoNotHideDearLayers) {
  for (const bool is_unseen : {false, true})
    for (uint32_t seed = 0; seed < 2 * kSeeds; ++seed) {
      SimulatedJob job({.cells = {240, 60, 60}, .layer_cost = 4, .noise = {10s, 5s, 0.5, is_unseen}}, seed);
      job.run(1min);
      EXPECT_FALSE(job.moves.empty()) << "seed " << seed;
      job.run(4min);
      EXPECT_GE(job.steps, 1.15 * job.unbalanced_steps) << "seed " << seed;
    }
}

TEST(Balancing, AHostAtHalfSpeedGetsLessWorkWhateverItsRanksAndCores) {
  for (const auto& [ranks, cores] : {std::pair{1, 1U}, {2, 2U}, {4, 2U}, {8, 8U}})
    for (uint32_t seed = 0; seed < kSeeds; ++seed) {
      SimulatedJob job({.ranks_each = ranks, .cores = cores, .speeds = {{seed, 0.5}}}, seed);
      job.run(1min);
      EXPECT_GE(job.pace(), 1.5 * job.unbalanced_pace()) << ranks << " ranks on " << cores << " cores, seed " << seed;
      EXPECT_LE(job.shape.ranks(), 2 * 8 * ranks);
    }
}

TEST(Balancing, AProgramThatHasFixedItsBlocksKeepsTheirNumber) {
  SimulatedJob job({.ranks_each = 4, .cores = 1, .speeds = {{3, 0.4}}, .fixes_blocks = true}, 1);
  job.run(1min);
  EXPECT_GE(job.pace(), 1.5 * job.unbalanced_pace());
  EXPECT_EQ(job.shape.ranks(), 32);
}

TEST(Balancing, AThousandHostsMakeUpForOne) {
  SimulatedJob job({.hosts = 1024, .ranks_each = 4, .cores = 2, .cells = {1024, 1024, 1024}, .speeds = {{700, 0.5}}},
                   1);
  job.run(1min);
  EXPECT_GE(job.pace(), 1.6 * job.unbalanced_pace());
  EXPECT_EQ(job.moves.size(), 1U);
}

TEST(Balancing, TheCutsOfAMachineThatHasRecoveredAreUndone) {
  SimulatedJob job({.hosts = 3, .speeds = {{1, 0.4}}}, 1);
  job.run(1min);
  job.setting.speeds.clear();
  EXPECT_LE(job.pace(), 0.9 * job.unbalanced_pace());
  job.run(2min);
  EXPECT_GE(job.pace(), 0.93 * job.unbalanced_pace());
}

TEST(Balancing, AMoveThatLosesIsUndoneAndNotMadeAgain) {
  for (const double cost : {1.6, 3.0}) {
    SimulatedJob job(
        {.hosts = 4, .cells = {400, 60, 60}, .layer_cost = 1, .speeds = {{0, 0.6}}, .cost_of_other_shapes = cost}, 1);
    job.run(10min);
    EXPECT_EQ(job.moves.size(), 2U) << cost;
    EXPECT_TRUE(job.has_first_shape()) << cost;
  }
}

TEST(Balancing, WaitsLongerIfARestartCostsMore) {
  SimulatedJob job({.hosts = 8, .cells = {640, 400, 60}, .speeds = {{0, 0.5}}, .restart = 1min}, 1);
  job.run(5min);
  EXPECT_TRUE(job.moves.empty());
  job.run(5min);
  EXPECT_EQ(job.moves.size(), 1U);
}

TEST(Balancing, SlownessThatLastsHalfAMinuteMovesNothing) {
  SimulatedJob job({}, 1);
  for (HostIndex round = 0; round < 20; ++round) {
    job.setting.speeds = {{round / 4, 0.3}};
    job.run(30s);
    job.setting.speeds.clear();
    job.run(9s);
  }
  EXPECT_TRUE(job.moves.empty());
}

TEST(Balancing, AnEvenJobOnNoisyMachinesLosesNothing) {
  for (const bool is_unseen : {false, true})
    for (const Duration spell : {2s, 5s, 8s})
      for (uint32_t seed = 0; seed < kSeeds; ++seed) {
        SimulatedJob job({.ranks_each = 4, .cores = 2, .noise = {4 * spell, spell, 0.5, is_unseen}}, seed);
        job.run(10min);
        EXPECT_GE(job.steps, job.unbalanced_steps) << job.moves.size() << " moves, seed " << seed;
      }
}

TEST(Balancing, ReportsThatDoNotFitTogetherGiveNoWorkload) {
  const HostWork first{.load = {.speed = 1}, .grid = {.cells = {80, 1, 1}, .dimensions = 1}, .ranks = {{.first = {0}}}};
  const auto fits = [&](auto spoil) {
    HostWork second = first;
    second.ranks[0].first[0] = 40;
    spoil(second);
    return Workload::of({{0, first}, {1, second}}, record::Shape::even(2, 2), 1).has_value();
  };
  EXPECT_TRUE(fits([](HostWork&) {}));
  EXPECT_FALSE(fits([](HostWork& work) { work.grid.is_rigid = 1; }));
  EXPECT_FALSE(fits([](HostWork& work) { work.grid.cells[0] = 81; }));
  EXPECT_FALSE(fits([](HostWork& work) { work.ranks.clear(); }));
  for (const int64_t cell : {-1, 0, 80}) EXPECT_FALSE(fits([&](HostWork& work) { work.ranks[0].first[0] = cell; }));
}

TEST(Balancing, RanksThatWorkBySleepingAreNotSlowedByACrowdedMachine) {
  const auto report = [](float busy, float delay, int64_t first) {
    return HostWork{
        .load = {.busy = busy, .cpu = 0.02F, .delay = delay, .foreign = 1, .speed = 1, .cores = 1, .threads = 1},
        .grid = {.cells = {80, 1, 1}, .dimensions = 1},
        .ranks = {{busy, 0.02F, delay, {first}}}};
  };
  const auto workload = Workload::of({{0, report(1, 0, 0)}, {1, report(0.2F, 0.3F, 40)}}, record::Shape::even(2, 2), 1);
  EXPECT_EQ(workload.value().machines[1].speed, 1);
}

void print_row(HostIndex hosts, const Noise& noise) {
  constexpr uint32_t kRuns = 40;
  size_t moves = 0, losers = 0;
  double sum = 0, worst = 1;
  for (uint32_t seed = 100; seed < 100 + kRuns; ++seed) {
    SimulatedJob job({.hosts = hosts, .ranks_each = 4, .cores = 2, .noise = noise}, seed);
    job.run(10min);
    const double ratio = job.steps / job.unbalanced_steps;
    moves += job.moves.size(), losers += ratio < 0.9999, sum += ratio, worst = std::min(worst, ratio);
  }
  fmt::print("| {} | {} s | {} | {} | {} | {:.3f} | {:.3f} |\n", hosts, in_seconds(noise.spell),
             noise.is_unseen ? "no" : "yes", moves, losers, sum / kRuns, worst);
}

TEST(Balancing, DISABLED_Table) {
  for (const HostIndex hosts : {4, 16})
    for (const Duration spell : {3s, 10s, 30s, 300s})
      for (const bool is_unseen : {false, true}) print_row(hosts, {4 * spell, spell, 0.5, is_unseen});
}

}  // namespace
}  // namespace halyard::launcher::balance
