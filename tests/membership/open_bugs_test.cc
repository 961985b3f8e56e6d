// Bugs that are still open. CMakeLists.txt runs each, and expects it to fail. Beside each is a control that passes.
#include <gtest/gtest.h>

#include <algorithm>

#include "detector/thresholds.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

// Both ranks of host 1 are evicted, which is more than the majority's margin.
void expect_majority_to_outlive_a_cut_completed_after(Duration delay) {
  Trial trial(1, std::vector<HostIndex>{0, 0, 1, 1, 2});
  World& world = trial.world;
  trial.start_job();
  for (const Rank rank : {0, 1}) world.start_flow(world.processes[rank], world.processes[rank + 2]);
  world.run_for(500ms);
  world.is_cut = [](Machine from, Machine to) { return from + to == 1; };
  world.run_for(delay);
  world.is_cut = [](Machine from, Machine to) { return from == 0 || to == 0; };
  world.run_for(8s);
  EXPECT_TRUE(world.processes[4].in_job()) << "the majority did not go on";
}

TEST(Control, ACutThatIsCompletedSoonLeavesAMajority) { expect_majority_to_outlive_a_cut_completed_after(250ms); }
TEST(OpenBug, DISABLED_TheMajorityGoesOnThoughACutIsCompletedJustAfterItEvicts) {
  expect_majority_to_outlive_a_cut_completed_after(2750ms);
}

void expect_answer_to_a_second_cut(bool is_congested) {
  Trial trial(1, even_placement(4, 1));
  World& world = trial.world;
  world.finds_congestion = [=](HostIndex) { return is_congested; };
  trial.start_job();
  world.start_flow(world.processes[0], world.processes[1]);
  world.run_for(500ms);
  world.is_cut = [](Machine from, Machine to) { return from == 1 && to == 0; };
  world.run_for(1500ms);
  world.is_cut = [](Machine from, Machine to) { return from == 0 || (from == 1 && to == 0); };
  world.run_for(1500ms);
  EXPECT_TRUE(world.processes[1].out || !world.processes[1].verdicts.empty()) << "the answer is late";
}

TEST(Control, ASecondCutOnAnIdleNetworkIsAnsweredInTime) { expect_answer_to_a_second_cut(false); }
TEST(OpenBug, DISABLED_ASecondCutOnACongestedNetworkIsAnsweredInTime) { expect_answer_to_a_second_cut(true); }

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

// Rank 0 is the root of a tree. The ranks that are cut pass data to each other, and only heartbeats to the rest.
void expect_only_the_cut_to_go(std::initializer_list<Rank> cut, std::initializer_list<Rank> rest) {
  Trial trial(1, even_placement(5, 2));
  World& world = trial.world;
  trial.start_job();
  for (const Rank rank : {1, 2, 4, 6, 8}) world.start_flow(world.processes[0], world.processes[rank]);
  world.run_for(500ms);
  for (const Rank inside : cut)
    for (const Rank outside : rest) world.black_holes.insert(std::minmax(inside, outside));
  run_with_witness_pings(world, 5s);
  for (const Rank rank : rest)
    ASSERT_TRUE(world.processes[rank].in_job()) << "a rank of the majority was evicted: " << rank;
  for (const Rank rank : cut) EXPECT_FALSE(world.processes[rank].in_job()) << "rank " << rank;
}

TEST(Control, AHostThatLosesItsDataIsTheOneToGo) { expect_only_the_cut_to_go({2, 3}, {0, 1, 4, 5, 6, 7, 8, 9}); }
TEST(OpenBug, DISABLED_TwoHostsThatLoseTheirDataTogetherAreTheOnesToGo) {
  expect_only_the_cut_to_go({2, 3, 4, 5}, {0, 1, 6, 7, 8, 9});
}

}  // namespace
}  // namespace halyard::sim
