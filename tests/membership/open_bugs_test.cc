// Bugs that are still open. CMakeLists.txt runs each, and expects it to fail.
#include <gtest/gtest.h>

#include <algorithm>

#include "detector/thresholds.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

// Both ranks of host 1 are evicted, which is more than the majority's margin.
TEST(OpenBug, DISABLED_TheMajorityGoesOnThoughACutIsCompletedJustAfterItEvicts) {
  Trial trial(1, std::vector<HostIndex>{0, 0, 1, 1, 2});
  World& world = trial.world;
  trial.start_job();
  for (const Rank rank : {0, 1}) world.start_flow(world.processes[rank], world.processes[rank + 2]);
  world.run_for(500ms);
  world.is_cut = [](Machine from, Machine to) { return from + to == 1; };
  world.run_for(2750ms);
  world.is_cut = [](Machine from, Machine to) { return from == 0 || to == 0; };
  world.run_for(8s);
  EXPECT_TRUE(world.processes[4].in_job()) << "the majority did not go on";
}

TEST(OpenBug, DISABLED_ASecondCutOnACongestedNetworkIsAnsweredInTime) {
  Trial trial(1, even_placement(4, 1));
  World& world = trial.world;
  world.finds_congestion = [](HostIndex) { return true; };
  trial.start_job();
  world.start_flow(world.processes[0], world.processes[1]);
  world.run_for(500ms);
  world.is_cut = [](Machine from, Machine to) { return from == 1 && to == 0; };
  world.run_for(1500ms);
  world.is_cut = [](Machine from, Machine to) { return from == 0 || (from == 1 && to == 0); };
  world.run_for(1500ms);
  EXPECT_TRUE(world.processes[1].out || !world.processes[1].verdicts.empty()) << "the answer is late";
}

TEST(OpenBug, DISABLED_TwoShortPausesInTurnCostNoRank) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Trial trial(seed, even_placement(5, 3));
    World& world = trial.world;
    trial.start_job();
    world.run_for(2s + seed * 7ms);
    for (Rank rank = 0; rank < 6; ++rank) world.pause(world.processes[rank], 1500ms);
    world.run_for(1430ms - seed % 8 * 20ms);
    for (Rank rank = 6; rank < 15; ++rank) world.pause(world.processes[rank], 1500ms);
    world.run_for(6s);
    for (Rank rank = 0; rank < 15; ++rank)
      ASSERT_TRUE(world.processes[rank].in_job()) << "a healthy rank was lost, with seed " << seed;
  }
}

// The machine is paused with all its clocks, so the process wakes at the time at which it stopped.
TEST(OpenBug, DISABLED_AProcessWhoseClocksAllStoodStillDoesNotActAfterItsReplacement) {
  Trial trial(1, even_placement(3, 1));
  World& world = trial.world;
  trial.start_job();
  const Time stopped = world.now();
  world.pause(world.processes[0], 1h, false);
  trial.expect_joined({&world.start_replacement(0, {}, world.first_endpoints(), Site{1, 1})});
  EXPECT_FALSE(world.processes[0].acts(stopped)) << "it acts beside its replacement";
}

// Runs the world, and does for each process what detector/data_witnesses.cc would.
void run_with_witness_pings(World& world, Duration span) {
  std::map<std::pair<Rank, Rank>, Time> lost_since;
  for (const Time end = world.now() + span; world.now() < end; world.run_for(thresholds::witness_ping_gap(2s))) {
    const Time now = world.now();
    const auto earlier = std::exchange(lost_since, {});
    for (Process& process : world.processes) {
      if (!process.in_job()) continue;
      const std::vector<Rank> witnesses = process.membership->data_witnesses(now);
      std::vector<Rank> lost;
      for (const Rank witness : witnesses) {
        if (!world.black_holes.contains(std::minmax(process.rank, witness))) continue;
        const std::pair ping(process.rank, witness);
        lost_since[ping] = earlier.contains(ping) ? earlier.at(ping) : now;
        if (lost_since[ping] <= now - thresholds::ping_after(2s)) lost.push_back(witness);
      }
      if (!lost.empty() && lost == witnesses) process.membership->found_no_data_route(now);
    }
  }
}

// Rank 0 is the root of a tree. Hosts 1 and 2 pass data to each other, and only heartbeats to the rest.
TEST(OpenBug, DISABLED_TwoHostsThatLoseTheirDataTogetherAreTheOnesToGo) {
  Trial trial(1, even_placement(5, 2));
  World& world = trial.world;
  trial.start_job();
  for (const Rank rank : {1, 2, 4, 6, 8}) world.start_flow(world.processes[0], world.processes[rank]);
  world.run_for(500ms);
  for (const Rank inside : {2, 3, 4, 5})
    for (const Rank outside : {0, 1, 6, 7, 8, 9}) world.black_holes.insert(std::minmax(inside, outside));
  run_with_witness_pings(world, 5s);
  for (const Rank rank : {0, 1, 6, 7, 8, 9})
    ASSERT_TRUE(world.processes[rank].in_job()) << "a rank of the majority was evicted: " << rank;
  for (const Rank rank : {2, 3, 4, 5}) EXPECT_FALSE(world.processes[rank].in_job()) << "rank " << rank;
}

}  // namespace
}  // namespace halyard::sim
