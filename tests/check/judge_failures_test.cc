#include "check/outage.h"
#include "check/sample_run.h"

namespace halyard::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using JudgeAnswers = SampleRun;
using JudgeFailures = SampleRun;

TEST_F(JudgeAnswers, TimesTheAnswerAndTheRecovery) {
  delay_answer(2, 0.5);
  event(kNext + 2, Kind::kResumed).time += 0.5;
  const Answer answer = judge(records, terms).answers.at(0);
  EXPECT_EQ(answer.answered, 5);
  EXPECT_NEAR(answer.slowest, 2.7, 1e-9);
  EXPECT_NEAR(answer.replaced.value(), 2.5, 1e-9);
  EXPECT_NEAR(answer.running_again.value(), 3.1, 1e-9);
}

TEST_F(JudgeAnswers, HoldsToThreeSecondsWhateverTheSkew) {
  terms.skew = 0.5;
  delay_answer(2, 0.79);
  EXPECT_THAT(findings(), IsEmpty());
  delay_answer(2, 0.02);
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, FindsAMemberOfAnyGroupThatWasNeverTold) {
  const Records sound = records;
  for (const size_t log : {2, 4}) {
    records = sound;
    records.logs[log].events.resize(3);
    add(log, ended(13.1, Event::Ending::kRejoined));
    EXPECT_THAT(findings(), ElementsAre("Answer"));
  }
}

TEST_F(JudgeAnswers, OfTwoFaultsEitherMayBeNamedButNotLate) {
  const Process second{0, 0, 0};
  records.logs[0].events.resize(3);
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 10.05, .until = 10.05, .process = second});
  event(2, Kind::kTold).process = second;
  EXPECT_THAT(findings(), IsEmpty());
  delay_answer(2, 0.82);  // in time for the second fault, but not for the first
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, CountsTheMembersThatASecondFaultFindsRejoining) {
  drop(2, Kind::kEnded);
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 12.4, .until = 12.4, .process = Process{2, 0, 2}});
  EXPECT_THAT(findings(), IsEmpty());
  EXPECT_THAT(judge(records, terms).answers[1].calls, ElementsAre(testing::Pair("recover", 4)));
}

TEST_F(JudgeAnswers, CountsAMemberThatWasToldAndThenKilled) {
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 12.4, .until = 12.4, .process = Process{2, 0, 2}});
  EXPECT_EQ(judge(records, terms).answers[0].answered, 5);
}

TEST_F(JudgeAnswers, AMemberThatComputesIsToldByItsNextCall) {
  delay_answer(2, 3);
  add(2, {.kind = Kind::kComputed, .time = 15.19, .began = 9});
  EXPECT_THAT(findings(), IsEmpty());
  EXPECT_NEAR(judge(records, terms).answers[0].slowest, 2.2, 1e-9);
  event(2, Kind::kComputed).passed = {"test"};
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, AMemberThatWaitsForTheDiskOfItsRecordsIsToldByItsNextCall) {
  delay_answer(2, 3);
  records.logs[2].disk_waits = {{11, 15.19}};
  EXPECT_THAT(findings(), IsEmpty());
  EXPECT_NEAR(judge(records, terms).answers[0].slowest, 2.2, 1e-9);
  EXPECT_EQ(judge_with_and_without_waits(records, terms).excused.size(), 1);
}

TEST_F(JudgeAnswers, AWaitForTheDiskExcusesNoOtherTimeAndNoOtherProcess) {
  delay_answer(2, 3);
  records.logs[0].disk_waits = {{11, 15.19}};
  for (const DiskWait wait : {DiskWait{11, 14.6}, DiskWait{13.01, 15.19}, DiskWait{5, 12}}) {
    records.logs[2].disk_waits = {wait};
    EXPECT_THAT(findings(), ElementsAre("Answer")) << wait.began;
  }
}

TEST_F(JudgeAnswers, FindsAVictimThatCarriedOn) {
  add(1, ended(30, Event::Ending::kFinished));
  EXPECT_THAT(findings(), ElementsAre("Fencing"));
}

TEST_F(JudgeAnswers, AVictimThatWakesIsToldInTime) {
  add(1, told(20.1, kVictim, "paused"));
  add(1, ended(25, Event::Ending::kOut));
  EXPECT_THAT(findings(), IsEmpty());
  event(1, Kind::kTold).time = 24;
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, AHostThatIsCutOffIsToldToo) {
  fault() = {.kind = Fault::Kind::kCut, .at = 10, .until = 20, .hosts = {1}};
  EXPECT_THAT(findings(), ElementsAre("Answer"));
  add(1, told(12.5, {0, 0, 0}, "no majority"));
  add(1, ended(12.6, Event::Ending::kOut));
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeFailures, FindsAHealthyRankNamedByOneThatWentOut) {
  add(1, told(12.3, {0, 0, 0}));
  add(1, ended(12.6, Event::Ending::kOut));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeAnswers, AHostCutOffMeanwhileGainsNoTime) {
  records.faults.push_back({.kind = Fault::Kind::kCut, .at = 11, .until = 20, .hosts = {2}});
  records.logs[2].events.resize(3);
  add(2, told(12.99, kVictim, "no majority"));
  add(2, ended(14.1, Event::Ending::kOut));
  EXPECT_THAT(findings(), IsEmpty());
  event(2, Kind::kTold).time = 13.01;
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, FindsAnotherGroupHeldUp) {
  take_restarts_away();
  EXPECT_THAT(findings(), IsEmpty());
  for (const size_t log : {3, 4, 5})
    for (Entry& entry : traffic(log))
      if (entry.time > 10 && entry.time < 12.2) entry.time = 12.2;
  EXPECT_THAT(findings(), ElementsAre("Apart"));
  records.logs[0].disk_waits = {{10, 12.2}};
  records.logs[3].disk_waits = {{9, 10.4}};
  EXPECT_THAT(findings(), ElementsAre("Apart"));
  records.logs[3].disk_waits = {{10, 10.6}};
  records.logs[4].disk_waits = {{10, 10.65}};
  EXPECT_THAT(findings(), ElementsAre("Apart"));
  records.logs[3].disk_waits = {{10, 12.2}};
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeAnswers, FindsAGroupThatStopsLateInAnotherGroupsFault) {
  take_restarts_away();
  for (const size_t log : {3, 4, 5})
    std::erase_if(traffic(log), [](const Entry& entry) { return entry.time > 14 && entry.time < 19; });
  EXPECT_THAT(findings(), Contains("Apart"));
}

TEST_F(JudgeFailures, FindsAnotherGroupTold) {
  take_restarts_away();
  add(4, told(12.2, kVictim));
  EXPECT_THAT(findings(), ElementsAre("Apart"));
}

TEST_F(JudgeFailures, FindsAHealthyRankNamed) {
  event(4, Kind::kTold).process = {5, 0, 5};
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, AReplacementDoesNotInheritItsPredecessorsFault) {
  add(kNext, told(14, {1, 1, 1}));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, AShortPauseIsNoFailure) {
  fault().until = 11.5;
  EXPECT_THAT(findings(), Contains("false failure"));
}

TEST_F(JudgeFailures, AFailureCannotComeBeforeItsFault) {
  fault().at = 12.24;
  EXPECT_THAT(findings(), Contains("false failure"));
  terms.skew = 0.05;
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeFailures, FindsAHealthyRankThatWentOut) {
  event(4, Kind::kTold) = told(12.2, {3, 0, 3}, "no majority");
  event(4, Kind::kEnded).ending = Event::Ending::kOut;
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, ACutBetweenTwoHostsCostsOnlyThoseTwoAndOnlyThen) {
  fault() = {.kind = Fault::Kind::kCut, .at = 10, .until = 14, .hosts = {0}, .others = {1}};
  add(1, told(12.2, kVictim, "unreachable"));
  add(1, ended(12.3, Event::Ending::kOut));
  EXPECT_THAT(findings(), IsEmpty());
  const Records healthy = records;
  event(0, Kind::kTold).process = {2, 0, 2};
  EXPECT_THAT(findings(), ElementsAre("false failure"));
  records = healthy;
  add(kNext + 2, told(25, {0, 1, 0}));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, AHalfDeafHostTakesNoOtherWithIt) {
  fault() = {
      .kind = Fault::Kind::kCut, .at = 10, .until = 14, .hosts = {0}, .others = {1, 5}, .others_may_fail = false};
  EXPECT_THAT(findings(), Contains("false failure"));
}

TEST_F(JudgeFailures, FindsARestartThatNothingCaused) {
  records.faults.clear();
  EXPECT_THAT(findings(), Contains("false failure"));
}

TEST_F(JudgeFailures, ASurvivorMayBeNamedOnceItHasLeftToRejoin) {
  delay_answer(0, 0.2);
  event(0, Kind::kTold).process = {2, 0, 2};
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeFailures, AGuestMayBeEndedOnlyToGoHome) {
  records.faults.clear();
  event(1, Kind::kJoined).is_guest = true;
  EXPECT_THAT(findings(), IsEmpty());
  event(kNext + 1, Kind::kJoined).is_guest = true;
  EXPECT_THAT(findings(), Contains("false failure"));
}

TEST_F(JudgeFailures, FindsTwoIncarnationsAtWorkTogether) {
  traffic(5).back().time = 12.7;
  EXPECT_THAT(findings(), ElementsAre("Fencing"));
}

TEST_F(JudgeFailures, StatusZeroNeedsEveryRankOfOneIncarnationToFinish) {
  terms.succeeded = true;
  EXPECT_THAT(findings(), IsEmpty());
  event(kNext + 3, Kind::kEnded).ending = Event::Ending::kGaveUp;
  EXPECT_THAT(findings(), ElementsAre("Status"));
}

TEST_F(JudgeFailures, FindsAProcessThatVanished) {
  drop(4, Kind::kEnded);
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeFailures, FindsACallThatFailedForAnotherReason) {
  event(0, Kind::kEnded).ending = Event::Ending::kError;
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeFailures, NeedsNoRecordFromAMachineThatWasDestroyed) {
  fault() = {.kind = Fault::Kind::kKill, .at = 10, .until = 10, .hosts = {1}};
  records.logs.erase(records.logs.begin() + 1);
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeFailures, SumsUpAnOutageWithoutTheFaults) {
  delay_answer(2, 0.1);
  const std::vector<Outage> outages = find_outages(records);
  ASSERT_EQ(outages.size(), 1U);
  EXPECT_EQ(outages[0].told, 5);
  EXPECT_NEAR(outages[0].first_told, 12.2, 1e-9);
  EXPECT_NEAR(outages[0].last_told, 12.3, 1e-9);
  EXPECT_NEAR(outages[0].running_again.value(), 12.6, 1e-9);
  EXPECT_EQ(outages[0].named.begin()->first, kVictim);
}

TEST_F(JudgeFailures, FindsTheHostOfAProcessThatAFailedStartNames) {
  for (const Process starting : {Process{1, -1, 1}, Process{5, -1, 5}})
    records.logs.push_back({starting, {{.kind = Kind::kStarted, .time = 40, .process = starting}}});
  add(records.logs.size() - 1, {.kind = Kind::kTold, .time = 41, .process = {1, 2}, .call = "init", .cause = "exited"});
  const auto false_failures_after_a_kill = [&](int host, UnixTime at) {
    records.faults.resize(1);
    records.faults.push_back({.kind = Fault::Kind::kKill, .at = at, .until = at, .hosts = {host}});
    return judge(records, terms).false_failures;
  };
  EXPECT_THAT(false_failures_after_a_kill(1, 40.5), IsEmpty());
  for (const auto& [host, at] : {std::pair(2, 40.5), {1, 39.5}, {1, 41.5}})
    EXPECT_EQ(false_failures_after_a_kill(host, at).size(), 1U) << host << " at " << at;
  event(records.logs.size() - 1, Kind::kTold).time = 43.6;
  EXPECT_EQ(false_failures_after_a_kill(1, 40.5).size(), 1U) << "it may name a later process";
}

// It lacks the log which would show that the victim was in halyard_rejoin.
TEST_F(JudgeFailures, OfOneHostLetsAKillElsewhereFailTheNextStart) {
  const Process starting{5, -1, 5};
  records.logs = {{starting, {{.kind = Kind::kStarted, .time = 40, .process = starting}}}};
  add(0, {.kind = Kind::kTold, .time = 41, .process = {1, 2}, .call = "init", .cause = "exited"});
  const auto false_failures_after_a_kill = [&](Process victim, UnixTime at) {
    records.faults = {{.kind = Fault::Kind::kKill, .at = at, .until = at, .process = victim}};
    return judge(records, terms).false_failures.size();
  };
  EXPECT_EQ(false_failures_after_a_kill({1, 1, 1}, 40.5), 0U);
  EXPECT_EQ(false_failures_after_a_kill({2, 1, 2}, 40.5), 1U);
  EXPECT_EQ(false_failures_after_a_kill({1, 0, 1}, 40.5), 1U);
  EXPECT_EQ(false_failures_after_a_kill({1, 1, 1}, 37.5), 1U);
  event(0, Kind::kTold).process.host = 1;
  EXPECT_EQ(false_failures_after_a_kill({1, 1, 1}, 40.5), 1U) << "that start had succeeded";
}

TEST_F(JudgeFailures, LetsAGuestBeSentHomeBeforeItHasJoined) {
  const auto findings_with_a_start = [&](int host, UnixTime time) {
    const Process starting{1, -1, host};
    records.logs.resize(2 * kNext);
    records.logs.push_back({starting, {{.kind = Kind::kStarted, .time = time, .process = starting}}});
    return findings();
  };
  EXPECT_THAT(findings_with_a_start(2, 0.1), IsEmpty());
  EXPECT_THAT(findings_with_a_start(1, 0.1), ElementsAre("Answer")) << "it was no guest";
  EXPECT_THAT(findings_with_a_start(2, 40), ElementsAre("Answer")) << "it never ran at home again";
}

}  // namespace
}  // namespace halyard::check
