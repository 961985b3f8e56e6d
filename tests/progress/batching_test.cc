#include "agent/batching.h"

#include <gtest/gtest.h>

#include <array>

namespace halyard {
namespace {

// Drives the two classes as connections do, on a simulated clock.
class Bursts : public testing::Test {
 protected:
  static constexpr Duration kSendTime = 10us;

  // Issues an operation after `gap`, and says whether it went at once.
  bool issue(size_t peer, Duration gap = 500ns) {
    clock += gap;
    if (peers.at(peer).should_hold(burst.on_operation(clock))) return false;
    burst.on_sent(clock += kSendTime);
    return true;
  }
  // Returns how many went at once.
  int issue_in_turn(int operations, size_t targets, Duration gap = 500ns) {
    int sent = 0;
    for (int index = 0; index < operations; ++index) sent += issue(index % targets, gap);
    return sent;
  }

  Time clock{1s};
  Burst burst;
  std::array<Batching, 26> peers;
};

TEST_F(Bursts, ToSeveralPeersInTurnCostOneSendForEachPeer) { EXPECT_EQ(issue_in_turn(10'000, 7), 7); }

TEST_F(Bursts, NeverHoldLoneOperations) { EXPECT_EQ(issue_in_turn(100, 1, 20us), 100); }

TEST_F(Bursts, NeverHoldTheStripsOfAHaloHoweverQuickItsSteps) {
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(issue_in_turn(26, 26), 26);
    burst.on_wait();
  }
}

TEST_F(Bursts, ThatAreLongSurviveAnInterruptionButNotAStop) {
  issue_in_turn(1000, 7);
  EXPECT_FALSE(issue(0, 100us));
  EXPECT_TRUE(issue(0, 1ms));
}

TEST_F(Bursts, EndWhenTheOperationsSlowDownForGood) {
  issue_in_turn(100'000, 7);
  EXPECT_GT(issue_in_turn(100, 1, 50us), 85);
}

TEST_F(Bursts, OfALengthThatWasLeftBehindGoAtOnceFromThenOn) {
  EXPECT_EQ(issue_in_turn(3, 1), 1);
  peers[0].on_batch_sent(burst, clock, clock + 1ms);
  clock += 5ms;
  EXPECT_EQ(issue_in_turn(3, 1), 3);
  EXPECT_FALSE(issue(0));
}

TEST_F(Bursts, LearnNothingFromATimerThatFiresWhileTheyGoOn) {
  issue_in_turn(3, 1);
  const Time held_since = clock;
  for (int index = 0; index < 2000; ++index) issue(1);
  peers[0].on_batch_sent(burst, held_since, clock);
  clock += 5ms;
  EXPECT_EQ(issue_in_turn(3, 1), 1);
}

}  // namespace
}  // namespace halyard
