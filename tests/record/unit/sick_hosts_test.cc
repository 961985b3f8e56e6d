#include <gtest/gtest.h>

#include "record/unit/leader.h"

namespace halyard::launcher::record {
namespace {

Token host_of(const Leader& leader, Rank rank) { return leader.world().share_of(rank).host; }

void fail_rank(Leader& leader, Rank rank) {
  const Token host = host_of(leader, rank);
  leader.report(host).worlds.at(0).failure = {.kind = Cause::Kind::kExit, .rank = rank, .host = host};
  leader.run_for(3s);
}

void lose_host_of(Leader& leader, Rank rank) {
  leader.silent.insert(host_of(leader, rank));
  leader.run_for(30s);
}

TEST(FailedStarts, AHostYieldsToASpareAfterTwo) {
  Leader leader(3, 1, 9);
  for (int failure = 0; failure < 3; ++failure) {
    EXPECT_EQ(host_of(leader, 2), 3U);
    fail_rank(leader, 2);
  }
  EXPECT_EQ(host_of(leader, 2), 4U);
}

TEST(FailedStarts, AStartThatHasSavedIsNone) {
  Leader leader(3, 1, 9);
  for (int failure = 0; failure < 9; ++failure) {
    leader.record.note_progress(0);
    fail_rank(leader, 2);
  }
  EXPECT_FALSE(leader.record.ending);
  EXPECT_EQ(host_of(leader, 2), 3U);
}

TEST(FailedStarts, TheLastRestartIsMadeElsewhereThoughNoSpareIsFree) {
  Leader leader(3, 0);
  for (int failure = 0; failure < 3; ++failure) fail_rank(leader, 2);
  EXPECT_NE(host_of(leader, 2), 3U);
  EXPECT_FALSE(leader.record.ending);
  fail_rank(leader, 2);
  EXPECT_TRUE(leader.record.ending);
}

TEST(FailedStarts, ALocalFileHoldsItsRankUntilTheLastRestartOrTheFifthStart) {
  for (const HostIndex spares : {0U, 1U})
    for (const auto& [restarts, failures] : {std::pair(3U, 3), std::pair(100U, 6)}) {
      Leader leader(3, spares, restarts);
      for (int failure = 0; failure < failures; ++failure) {
        EXPECT_EQ(host_of(leader, 2), 3U);
        leader.report(3).worlds.at(0).keeps_local_file = true;
        fail_rank(leader, 2);
      }
      EXPECT_NE(host_of(leader, 2), 3U);
      EXPECT_FALSE(leader.record.ending);
    }
}

TEST(FailedStarts, ARankThatFailsAnywhereDoesNotCrowdTheJobOntoOneHost) {
  Leader leader(5, 0, 100);
  for (int failure = 0; failure < 40; ++failure) {
    fail_rank(leader, 2);
    ASSERT_GE(leader.world().hosts().size(), 4U);
  }
}

TEST(FailedStarts, ATaskDoesNotBounceBetweenTwoBrokenHosts) {
  Leader leader(3, 0, 5, {.count = 1, .ranks = 1});
  while (!leader.record.ending && host_of(leader, 0) != 3) fail_rank(leader, 0);
  EXPECT_FALSE(leader.record.ending);
}

TEST(LostHosts, TheyUseNoRestartsOfAJobThatSaves) {
  Leader leader(9, 4, 1);
  leader.record.note_progress(0);
  for (Rank rank = 1; rank <= 4; ++rank) lose_host_of(leader, rank);
  fail_rank(leader, 0);
  EXPECT_FALSE(leader.record.ending);
  fail_rank(leader, 0);
  EXPECT_TRUE(leader.record.ending);
}

TEST(LostHosts, AJobThatBringsItsMachinesDownStillEnds) {
  Leader leader(3, 9, 1);
  leader.record.note_progress(0);
  for (int loss = 0; loss < 5; ++loss) lose_host_of(leader, 2);
  EXPECT_TRUE(leader.record.ending);
}

TEST(LostSpares, OneThatHasJustDiedIsNotChosen) {
  Leader leader(3, 2, 1);
  leader.silent.insert(4);
  leader.report(3).notice = {.kind = Cause::Kind::kInterrupt};
  leader.report(3).cannot_wait = true;
  leader.run_for(30s);
  EXPECT_EQ(host_of(leader, 2), 5U);
  EXPECT_EQ(leader.world().incarnation, 1U);
}

TEST(LostSpares, ThoseThatDieAsTheirRanksStartUseNoRestartUpToOneForEachRank) {
  Leader leader(3, 9, 1);
  leader.new_ranks = {.phase = WorldReport::Phase::kArrived};
  for (int loss = 0; loss < 4; ++loss) lose_host_of(leader, 2);
  ASSERT_FALSE(leader.record.ending);
  lose_host_of(leader, 2);
  EXPECT_TRUE(leader.record.ending);
}

TEST(LostSpares, OneWhoseRanksHaveRunUsesARestart) {
  Leader leader(3, 2, 1);
  for (int loss = 0; loss < 2; ++loss) lose_host_of(leader, 2);
  EXPECT_TRUE(leader.record.ending);
}

TEST(Moves, ARankThatComputesIsWaitedForButNotForAllOfALongNotice) {
  Leader leader(3, 1);
  leader.report(3).notice = {.kind = Cause::Kind::kInterrupt};
  leader.run_for(1s);
  for (const Token host : {1, 2, 3}) leader.report(host).worlds.at(0).move = leader.world().move;
  leader.report(1).worlds.at(0).readiness = WorldReport::Readiness::kStanding;
  leader.report(2).worlds.at(0).computes = true;
  leader.run_for(59s);
  EXPECT_EQ(leader.world().incarnation, 0U);
  leader.run_for(2s);
  EXPECT_EQ(leader.world().incarnation, 1U);
}

TEST(Moves, TheStandstillIsTimedThoughEveryHostHasARankThatWaits) {
  Leader leader(3, 1);
  leader.report(1).drains = {{1, 3}};
  leader.run_for(1s);
  for (const Token host : {1, 2, 3}) {
    leader.report(host).worlds.at(0).move = leader.world().move;
    leader.report(host).worlds.at(0).readiness = WorldReport::Readiness::kHeldUp;
  }
  leader.run_for(11s);
  EXPECT_EQ(host_of(leader, 2), 4U);
}

void expect_guests_to_stay_until_a_save(WorldReport::Readiness readiness) {
  Leader leader(3, 0);
  leader.new_ranks.readiness = readiness;
  lose_host_of(leader, 2);
  leader.survey.hosts[4] = {.applicant = {{4}, kNoHost, 3}};
  leader.run_for(3s);
  for (const Token host : {1, 2}) leader.report(host).worlds.at(0).move = leader.world().move;
  leader.run_for(2min);
  EXPECT_EQ(leader.world().incarnation, 1U);
  leader.report(1).worlds.at(0).readiness = WorldReport::Readiness::kStanding;
  leader.run_for(1s);
  EXPECT_EQ(host_of(leader, 2), 4U);
}

TEST(OpenBug, DISABLED_GuestsWithNoLoopStayInTheirFirstMinute) {
  expect_guests_to_stay_until_a_save(WorldReport::Readiness::kIdle);
}

TEST(Moves, GuestsWithUnsavedWorkStayWhenASpareComes) {
  expect_guests_to_stay_until_a_save(WorldReport::Readiness::kUnsaved);
}

TEST(Moves, AFinishedHostLeavesAndRestartsNothing) {
  for (const bool has_notice : {false, true}) {
    Leader leader(3, 1);
    leader.report(3).worlds.at(0) = {.phase = WorldReport::Phase::kFinished};
    if (has_notice) leader.report(3).notice = {.kind = Cause::Kind::kInterrupt};
    if (!has_notice) leader.report(1).drains = {{1, 3}};
    leader.report(3).cannot_wait = has_notice;
    leader.run_for(1s);
    EXPECT_FALSE(leader.record.member(3));
    leader.survey.hosts.erase(3);  // as for a new leader
    leader.run_for(2min);
    EXPECT_EQ(leader.world().incarnation, 0U);
    for (const Token host : {1, 2}) leader.report(host).worlds.at(0) = {.phase = WorldReport::Phase::kFinished};
    leader.run_for(1s);
    EXPECT_EQ(leader.record.ending.value_or(Cause()).exit_status, 0);
  }
}

}  // namespace
}  // namespace halyard::launcher::record
