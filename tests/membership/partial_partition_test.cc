// Two hosts stay cut from each other while the rest of the job reaches both.
#include <gtest/gtest.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

// Eight hosts, so that every host observes every other. Hosts 0 and 1 are one group, hosts 2 and 3 the next, and so on.
class PartialPartition : public testing::TestWithParam<int> {
 protected:
  static constexpr int kRanksEach = 2;

  PartialPartition() {
    world_.conditions = {.loss = 0.01, .delay = 1ms, .jitter = 2ms, .lag = 5ms};
    trial_.start_job();
    for (Rank rank = 0; rank < trial_.size(); ++rank)
      if (rank / kRanksEach % 2 == 0) world_.start_flow(world_.processes[rank], world_.processes[rank + kRanksEach]);
    world_.run_for(500ms);
  }

  // The test's parameter chooses between a cut both ways and a cut in either direction.
  void cut(Machine one, Machine other) {
    const int way = GetParam() % 3;
    world_.is_cut = [=](Machine from, Machine to) {
      return (way != 1 && from == one && to == other) || (way != 2 && from == other && to == one);
    };
  }

  void expect_prompt_news_of_a_crash() {
    world_.kill(world_.processes[0]);
    world_.announce_exit(world_.processes[0]);
    world_.run_for(1s);
    for (const Process* process : trial_.everyone()) EXPECT_TRUE(process->out || process->told_of({0}) != kNever);
    world_.run_for(4s);
    for (const Process* process : trial_.everyone()) EXPECT_TRUE(process->in_job() || process->machine() >= 6);
    EXPECT_EQ(world_.violations, std::vector<std::string>());
  }

  Trial trial_{uint64_t(GetParam()), even_placement(8, kRanksEach)};
  World& world_ = trial_.world;
};

TEST_P(PartialPartition, BetweenHostsThatExchangeNoDataEvictsNobody) {
  cut(4, 7);
  world_.run_for(15s);
  trial_.finish();
  EXPECT_EQ(world_.violations, std::vector<std::string>());
}

TEST_P(PartialPartition, IsAnsweredWithinThreeSecondsOfTheFirstData) {
  cut(4, 7);
  world_.run_for(10s);
  Process& one = *trial_.on_hosts({4}).front();
  Process& other = *trial_.on_hosts({7}).back();
  world_.start_flow(one, other);
  world_.run_for(3s);
  EXPECT_NE(one.out.has_value(), other.out.has_value());
}

TEST_P(PartialPartition, DoesNotHideTheLossOfEitherHost) {
  cut(4, 7);
  world_.run_for(5s);
  const Processes lost = trial_.on_hosts({7});
  trial_.fault(lost);
  for (Process* process : lost) world_.kill(*process);
  trial_.await_answers();
  trial_.expect_told(trial_.everyone(), lost);
  trial_.finish();
  EXPECT_EQ(world_.violations, std::vector<std::string>());
}

TEST_P(PartialPartition, DoesNotTurnAShortPauseIntoAFailure) {
  cut(4, 7);
  world_.run_for(5s);
  for (const HostIndex host : {4, 7, 0}) {
    for (Process* process : trial_.on_hosts({host})) world_.pause(*process, 1500ms, false);
    world_.run_for(3s);
  }
  trial_.finish();
  EXPECT_EQ(world_.violations, std::vector<std::string>());
}

TEST_P(PartialPartition, BetweenTwoGroupsDoesNotHoldUpNewsOfACrashInAThird) {
  cut(4, 7);
  world_.run_for(4s + 300ms * GetParam());
  expect_prompt_news_of_a_crash();
}

TEST_P(PartialPartition, InsideOneGroupDoesNotHoldUpNewsOfACrashInAnother) {
  cut(6, 7);
  world_.run_for(4s + 300ms * GetParam());
  expect_prompt_news_of_a_crash();
}

TEST_P(PartialPartition, EvictsOnlyOneOfThePairThatExchangesData) {
  Process& one = *trial_.on_hosts({4}).front();
  Process& other = *trial_.on_hosts({7}).back();
  world_.start_flow(one, other);
  world_.run_for(500ms);
  cut(4, 7);
  trial_.fault({&one, &other});
  world_.run_for(10s);
  EXPECT_NE(one.out.has_value(), other.out.has_value());
  trial_.finish();
  EXPECT_EQ(world_.violations, std::vector<std::string>());
}

TEST_P(PartialPartition, DoesNotEvictInFinalizeAndEndsItOnlyWhenEveryRankHasArrived) {
  Process& straggler = world_.processes[GetParam()];
  for (Process* process : trial_.all_but({&straggler})) process->membership->enter_finalize(world_.now());
  cut(6, 7);
  world_.run_for(10s);
  for (const Process* process : trial_.everyone()) EXPECT_TRUE(process->in_job() && process->verdicts.empty());

  straggler.membership->enter_finalize(world_.now());
  world_.run_for(1s);
  for (const Process* process : trial_.everyone()) {
    ASSERT_EQ(process->verdicts.size(), 1U) << "rank " << process->rank;
    EXPECT_EQ(process->verdicts.begin()->second.front().verdict.cause, HALYARD_CAUSE_LEFT);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartialPartition, testing::Range(1, 7));

}  // namespace
}  // namespace halyard::sim
