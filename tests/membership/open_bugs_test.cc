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

// A tenth of the hosts are lost, and each process waits up to `lag` whenever it wants a core.
void expect_answers_on_cores_that_lag_by(Duration lag) {
  Trial trial(1, even_placement(100, 1));
  World& world = trial.world;
  trial.start_job();
  world.conditions.lag = world.conditions.fencing = lag;
  world.run_for(1s);
  for (Rank rank = 0; rank < 100; rank += 10) world.pause(world.processes[rank], 1h, false);
  const Time lost_at = world.now();
  world.run_for(6s);
  Time slowest = lost_at;
  for (const Process& process : world.processes) {
    if (process.rank % 10 == 0) continue;
    ASSERT_TRUE(process.in_job()) << "rank " << process.rank << " was lost";
    slowest = std::max(slowest, process.told_of({0}));
  }
  EXPECT_LE(in_seconds(slowest - lost_at), 3) << "the answer is late";
}

TEST(Control, CoresThatAreFreeAnswerInTime) { expect_answers_on_cores_that_lag_by(1ms); }
TEST(OpenBug, DISABLED_CoresThatAreCrowdedAnswerInTime) { expect_answers_on_cores_that_lag_by(400ms); }

}  // namespace
}  // namespace halyard::sim
