// The policy with a simulated job on noisy machines. The disabled tests print the tables of journal/when-to-balance.md.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "simulated_job.h"

namespace halyard::launcher::balance {
namespace {

constexpr uint32_t kSeeds = 5;

TEST(Balancing, DearLayersAreCutAsIfTheyWereDeclaredWithinHalfAMinute) {
  for (const auto& [setting, share] : {std::pair{Setting{.hosts = 4, .cells = {240, 20, 20}}, 0.95},
                                       {{.hosts = 8, .cells = {640, 60, 60}}, 0.95},
                                       {{.hosts = 16, .cells = {400, 400, 1}}, 0.95},
                                       {{.hosts = 16, .ranks_each = 4, .cores = 4}, 0.95},
                                       {{.hosts = 64, .ranks_each = 8, .cores = 8, .cells = {512, 512, 512}}, 0.94}})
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
  EXPECT_GE(job.pace(), job.unbalanced_pace());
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

// A policy that judged by single windows passed every test above, and never moved a real job. With these swings the
// slowest of the other hosts is a fifth behind, so no blocks could gain much more than 1.4.
TEST(Balancing, CoresWhoseSpeedsSwingDoNotHideAHostAtHalfSpeed) {
  for (const bool hides_speeds : {false, true})
    for (uint32_t seed = 0; seed < kSeeds; ++seed) {
      SimulatedJob job({.ranks_each = 4,
                        .cores = 2,
                        .speeds = {{4, 0.5}},
                        .hides_speeds = hides_speeds,
                        .swings = kIdleVirtualMachine},
                       seed);
      job.run(3min);
      job.count_afresh();
      job.run(3min);
      EXPECT_GE(job.steps, 1.3 * job.unbalanced_steps) << "seed " << seed << (hides_speeds ? ", unseen" : "");
    }
}

TEST(Balancing, CoresWhoseSpeedsSwingMoveNoEvenJob) {
  for (const Cells cells : {Cells{256, 256, 256}, Cells{2000, 60, 60}})
    for (uint32_t seed = 0; seed < kSeeds; ++seed) {
      SimulatedJob job({.cells = cells, .swings = kIdleVirtualMachine}, seed);
      job.run(10min);
      EXPECT_TRUE(job.moves.empty()) << "seed " << seed;
    }
}

// As on 64 real machines: each window's slowest took three times as long as the median, and was seldom so for long.
// Here each machine is that slow in spells of 15 s, and `crowded` of them in two of five, against one in 300.
double ten_minutes_in_a_crowd(HostIndex crowded, uint32_t seed) {
  SimulatedJob job({.hosts = 32, .ranks_each = 8, .cores = 2, .restart = 3s}, seed);
  std::minstd_rand random(seed + 1);
  while (job.time < 10min) {
    for (HostIndex host = 0; host < 32; ++host)
      job.setting.speeds[host] = random() % 300 < (host * 7 % 32 < crowded ? 120U : 1U) ? 0.33 : 1;
    job.run(15s);
  }
  return job.steps / job.unbalanced_steps;
}

TEST(Balancing, MachinesThatAreOftenSlowButNeverForLongGetFewerRanks) {
  double crowded = 0, calm = 0;
  for (uint32_t seed = 0; seed < 3; ++seed)
    crowded += ten_minutes_in_a_crowd(4, seed) / 3, calm += ten_minutes_in_a_crowd(0, seed) / 3;
  EXPECT_GE(crowded, 1.3);
  EXPECT_GE(calm, 0.99);
}

// As on eight real machines, where a policy that waited for four such spells let a slow host stand for minutes.
TEST(Balancing, AHostThatHasAlwaysBeenSlowIsRelievedThoughAnotherHasHadASpell) {
  SimulatedJob job({.speeds = {{1, 0.5}, {4, 0.5}}}, 1);
  job.run(36s);
  job.setting.speeds.erase(1);
  job.run(54s);
  EXPECT_GE(job.pace(), 1.4 * job.unbalanced_pace());
}

TEST(Balancing, DearEndsAreFoundAtOnceThoughEachSharesItsHostWithCheapCells) {
  for (uint32_t seed = 0; seed < kSeeds; ++seed) {
    SimulatedJob job({.hosts = 4, .ranks_each = 2, .cores = 2, .cells = {240, 20, 20}, .layer_cost = 4}, seed);
    job.run(9s);
    EXPECT_EQ(job.moves.size(), 1U) << "seed " << seed;
  }
}

TEST(Balancing, AMoveThatWasUndoneBecauseAllMachinesSlowedDownIsMadeAgain) {
  SimulatedJob job({.cells = {240, 20, 20}, .layer_cost = 4}, 1);
  job.run(9s);
  for (HostIndex host = 0; host < 8; ++host) job.setting.speeds[host] = 0.3;
  job.run(12s);
  ASSERT_TRUE(job.has_first_shape());
  job.run(1min);
  EXPECT_GE(job.pace(), 0.9 * job.declared_pace());
}

TEST(Balancing, SaysWhyAJobStays) {
  const auto reason = [](const Setting& setting, Duration span) {
    SimulatedJob job(setting, 1);
    job.run(span);
    return job.policy().stay().text;
  };
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "no others would add a lasting 10%", reason({}, 15s));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "that must last for 45 s", reason({.speeds = {{2, 0.5}}}, 15s));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "yet to lose 180 s", reason({.speeds = {{2, 0.5}}, .restart = 1min}, 1min));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "a move that was in vain",
                      reason({.speeds = {{2, 0.5}}, .cost_of_other_shapes = 3}, 2min));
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

// Prints the runs that made no move, and then the mean and the worst of the ratios that `run` returns.
void print_runs(std::string_view name, const Setting& setting, uint32_t runs, auto run) {
  size_t still = 0, moves = 0;
  double sum = 0, worst = INFINITY;
  for (uint32_t seed = 100; seed < 100 + runs; ++seed) {
    SimulatedJob job(setting, seed);
    const double ratio = run(job);
    still += job.moves.empty(), moves += job.moves.size(), sum += ratio, worst = std::min(worst, ratio);
  }
  fmt::print("| {} | {} of {} | {:.1f} | {:.3f} | {:.3f} |\n", name, still, runs, 1.0 * moves / runs, sum / runs,
             worst);
}

TEST(Balancing, DISABLED_TableOfLayers) {
  for (Setting setting : {Setting{.hosts = 4, .cells = {240, 20, 20}},
                          {.hosts = 8, .cells = {640, 60, 60}},
                          {.hosts = 8, .cells = {240, 60, 60}},
                          {.hosts = 16, .cells = {400, 400, 1}},
                          {.hosts = 16, .ranks_each = 4, .cores = 4},
                          {.hosts = 27, .ranks_each = 8, .cores = 8, .cells = {384, 384, 384}},
                          {.hosts = 64, .ranks_each = 8, .cores = 8, .cells = {512, 512, 512}}})
    for (const Swings& swings : {Swings(), kIdleVirtualMachine}) {
      setting.layer_cost = 4, setting.swings = swings;
      print_runs(fmt::format("{} ranks, {} cells | {}", setting.hosts * setting.ranks_each,
                             fmt::join(setting.cells, "x"), swings.own),
                 setting, 20, [&](SimulatedJob& job) {
                   job.run(27s);
                   if (swings.own == 0) return job.pace() / job.declared_pace();
                   job.count_afresh();
                   job.run(1min);
                   return job.steps / job.declared_steps;
                 });
    }
}

double ten_minutes(SimulatedJob& job) { return job.run(10min), job.steps / job.unbalanced_steps; }

TEST(Balancing, DISABLED_TableOfSwings) {
  for (const auto& [ranks, cores] : {std::pair{1, 1U}, {4, 2U}}) {
    const Setting even{.ranks_each = ranks, .cores = cores, .swings = kIdleVirtualMachine};
    Setting slow = even, hidden = even, slabs = even, wild = even;
    slow.speeds = hidden.speeds = {{4, 0.5}}, hidden.hides_speeds = true, slabs.cells = {2000, 60, 60};
    wild.swings = {0.25, 0.3, 30s};
    for (const auto& [name, setting] : std::map<std::string, Setting>{{"even", even},
                                                                      {"even slabs", slabs},
                                                                      {"even wild", wild},
                                                                      {"one slow", slow},
                                                                      {"one slow, unseen", hidden}})
      print_runs(fmt::format("{} ranks on {} cores | {}", ranks, cores, name), setting, 20, ten_minutes);
  }
}

// Speeds from 0.5 to 1, most near the middle.
Setting with_machines_that_differ_twofold(Setting setting) {
  std::minstd_rand random(1);
  const auto part = [&] { return static_cast<double>(random() % 1000) / 4000; };
  for (HostIndex host = 0; host < setting.hosts; ++host)
    setting.speeds[host] = 0.5 + part(), setting.speeds[host] += part();
  return setting;
}

TEST(Balancing, DISABLED_TableOfLargeJobs) {
  for (const Rank ranks : {4, 8})
    for (const bool hides : {false, true})
      for (const Swings& swings : {Swings(), {0.07, 0, 1min}, kIdleVirtualMachine})
        print_runs(fmt::format("{} ranks | {} | {}", ranks, hides ? "unseen" : "seen", swings.own),
                   with_machines_that_differ_twofold({.hosts = 512,
                                                      .ranks_each = ranks,
                                                      .cores = 2,
                                                      .cells = {1024, 1024, 1024},
                                                      .hides_speeds = hides,
                                                      .swings = swings,
                                                      .restart = 4s}),
                   1, [](SimulatedJob& job) { return job.run(20min), job.steps / job.unbalanced_steps; });
}

}  // namespace
}  // namespace halyard::launcher::balance
