// A host fails, and then another stops hearing the job before the verdict reaches it. The 3 s count from the first
// fault.
#include <gtest/gtest.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

constexpr HostIndex kFirst = 1;
constexpr HostIndex kSecond = 2;

// The parameters are the number of hosts, and the tenths of a second between the faults.
class TwoFaults : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  TwoFaults() {
    world_.conditions = {.delay = 1ms, .jitter = 2ms, .lag = 5ms};
    trial_.start_job();
  }

  void start_flows_between_the_two() {
    const Processes first = trial_.on_hosts({kFirst});
    const Processes second = trial_.on_hosts({kSecond});
    for (size_t place = 0; place < first.size(); ++place) world_.start_flow(*first[place], *second[place]);
    world_.run_for(500ms);
  }

  // Each rank on the second host must have been told of a failure, or that it is excluded itself.
  void expect_answers_after(const Processes& paused) {
    trial_.fault(trial_.on_hosts({kFirst, kSecond}));
    for (Process* process : paused) world_.pause(*process, 10s, false);
    world_.run_for(gap_);
    world_.is_cut = [](Machine from, Machine to) { return to == kSecond && from != kSecond; };
    trial_.await_answers();
    for (const Process* process : trial_.on_hosts({kSecond}))
      EXPECT_TRUE(process->out || process->told_of(paused.front()->identity()) != kNever) << "rank " << process->rank;
    world_.run_for(3s);
    trial_.finish();
    EXPECT_EQ(world_.violations, std::vector<std::string>());
  }

  const int hosts_ = std::get<0>(GetParam());
  const Duration gap_ = 100ms * std::get<1>(GetParam());
  Trial trial_{uint64_t(hosts_ + gap_ / 1ms), even_placement(hosts_, 2)};
  World& world_ = trial_.world;
};

TEST_P(TwoFaults, AHostThatGoesDeafAfterItsPeersHostStopsIsAnsweredInTime) {
  start_flows_between_the_two();
  expect_answers_after(trial_.on_hosts({kFirst}));
}

TEST_P(TwoFaults, AHostThatGoesDeafAfterOneRankStopsIsAnsweredInTime) {
  start_flows_between_the_two();
  expect_answers_after({trial_.on_hosts({kFirst}).front()});
}

// The second host then knows of the first fault only from the alert, which takes a second to be raised and spread.
TEST_P(TwoFaults, AHostThatGoesDeafAfterADistantHostStopsIsAnsweredInTime) {
  if (gap_ >= 1100ms) expect_answers_after(trial_.on_hosts({kFirst}));
}

TEST_P(TwoFaults, AHostThatPausesBrieflyAfterAnotherStopsStaysInTheJob) {
  start_flows_between_the_two();
  trial_.fault(trial_.on_hosts({kFirst}));
  for (Process* process : trial_.on_hosts({kFirst})) world_.pause(*process, 10s, false);
  world_.run_for(gap_);
  for (Process* process : trial_.on_hosts({kSecond})) world_.pause(*process, 1500ms, false);
  trial_.finish();
  EXPECT_EQ(world_.violations, std::vector<std::string>());
}

INSTANTIATE_TEST_SUITE_P(HostsAndGaps, TwoFaults,
                         testing::Combine(testing::Values(6, 24), testing::Values(4, 7, 9, 11, 14, 19, 22)));

}  // namespace
}  // namespace halyard::sim
