// Bugs that are still open. CMakeLists.txt runs each, and expects it to fail. Beside each is a control that passes.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace halyard::sim
