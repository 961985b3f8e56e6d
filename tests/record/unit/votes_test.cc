#include <gmock/gmock.h>

#include "record/unit/leader.h"

namespace halyard::launcher::record {
namespace {

using testing::UnorderedElementsAre;

Cause notice() { return {.kind = Cause::Kind::kInterrupt}; }

TEST(Votes, ALeaverHandsItsVoteToASpare) {
  Leader drained(2, 2);
  drained.report(1).drains = {{1, 2}};
  drained.run_for(1s);
  EXPECT_THAT(drained.record.keepers, UnorderedElementsAre(1, 3, 4));

  Leader noticed(3, 2);
  noticed.report(2).notice = noticed.report(3).notice = notice();
  noticed.run_for(1s);
  EXPECT_THAT(noticed.record.keepers, UnorderedElementsAre(1, 4, 5));
}

TEST(Votes, WithNoSpareADrainedHostVotesUntilItsRanksHaveLeft) {
  Leader leader(3, 0);
  leader.report(1).drains = {{1, 2}, {2, 3}};
  leader.run_for(5s);
  ASSERT_FALSE(leader.record.member(3)->stays());
  EXPECT_THAT(leader.record.keepers, UnorderedElementsAre(1, 2, 3));
  leader.run_for(Timing().startup_timeout);
  EXPECT_THAT(leader.record.keepers, UnorderedElementsAre(1));
  EXPECT_EQ(leader.record.members.size(), 1U);
}

TEST(Votes, HostsWithNoticeAreNeverNeededForAMajority) {
  Leader leader(3, 0);
  leader.report(3).notice = notice();
  leader.run_for(1s);
  EXPECT_THAT(leader.record.keepers, UnorderedElementsAre(1, 2, 3));
  leader.report(2).notice = notice();
  leader.run_for(1s);
  EXPECT_THAT(leader.record.keepers, UnorderedElementsAre(1));
}

TEST(Votes, AFinishedHostThatIsLostHandsItsVoteOnAndRestartsNothing) {
  Leader leader(3, 2);
  for (const Token host : {2, 3}) {
    leader.report(host).worlds.at(0) = {.phase = WorldReport::Phase::kFinished};
    leader.silent.insert(host);
    leader.run_for(3s);
    EXPECT_FALSE(leader.record.is_keeper(host));
    EXPECT_EQ(leader.record.keepers.size(), 3U);
  }
  leader.run_for(1min);
  leader.report(1).worlds.at(0) = {.phase = WorldReport::Phase::kFinished};
  leader.run_for(1s);
  EXPECT_EQ(leader.record.ending.value_or(Cause()).exit_status, 0);
}

TEST(Leavers, AJobThatNoticesEndKeepsAllItsHolders) {
  Leader leader(6, 0, 0);
  const Ring before = ring_for(leader.record, {});
  for (const Token host : {1, 2, 3, 4}) leader.report(host).notice = notice();
  leader.run_for(1s);
  ASSERT_FALSE(leader.record.member(4)->stays());
  EXPECT_EQ(ring_for(leader.record, before), before);
}

TEST(Leavers, ADrainedHostThatTheLeaderHasNeverHeardIsLost) {
  Leader leader(3, 2);
  leader.record.members.at(5).leaving = Member::Leaving::kDrain;
  leader.survey.hosts.erase(5);
  leader.run_for(1min);
  ASSERT_TRUE(leader.record.departure_of(5));
  EXPECT_TRUE(leader.record.departure_of(5)->lost);
}

TEST(Pool, EveryMachineThatJoinsHoldsItsShareOfTheCheckpoints) {
  const Leader leader(3, 5, 3, {.count = 8, .ranks = 1});
  const Ring ring = ring_for(leader.record, {});
  for (Token host = 1; host <= 8; ++host) EXPECT_EQ(std::ranges::count(ring, host), 1) << host;
}

TEST(Leavers, HundredsThatGoTogetherAreAllTold) {
  Leader leader(3, 300);
  for (Token spare = 4; spare <= 303; ++spare) leader.report(spare).notice = notice();
  leader.run_for(1s);
  for (Token spare = 4; spare <= 303; ++spare) ASSERT_TRUE(leader.record.departure_of(spare)) << spare;
}

}  // namespace
}  // namespace halyard::launcher::record
