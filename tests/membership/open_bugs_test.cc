// Bugs that are still open. CMakeLists.txt runs each, and expects it to fail.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace halyard::sim
