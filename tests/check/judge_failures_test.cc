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
  const Answer answer = judge(records, terms).answers.at(0);
  EXPECT_EQ(answer.answered, 2);
  EXPECT_NEAR(answer.slowest, 2.7, 1e-9);
  EXPECT_NEAR(answer.replaced.value(), 2.3, 1e-9);
  EXPECT_NEAR(answer.running_again.value(), 3.1, 1e-9);
}

TEST_F(JudgeAnswers, HoldsToThreeSecondsWhateverTheSkew) {
  terms.skew = 0.5;
  delay_answer(2, 0.79);
  EXPECT_THAT(findings(), IsEmpty());
  delay_answer(2, 0.02);
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, FindsAMemberThatWasNeverTold) {
  drop(2, Kind::kTold);
  drop(2, Kind::kRecovering);
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, NewsOfALaterFaultIsNoAnswer) {
  const Process second{0, 0, 0};
  records.logs[0].events.resize(3);
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 11, .until = 11, .process = second});
  event(2, Kind::kTold).process = second;
  EXPECT_THAT(findings(), ElementsAre("Answer"));
  event(2, Kind::kTold).call = "get";  // which did not involve the first victim
  EXPECT_THAT(findings(), IsEmpty());
  event(2, Kind::kTold).call = "wait";
  add(2, told(12.3, kVictim));
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeAnswers, OfTwoFaultsWithinAHeartbeatEitherMayBeNamedButNotLate) {
  const Process second{0, 0, 0};
  records.logs[0].events.resize(3);
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 10.05, .until = 10.05, .process = second});
  event(2, Kind::kTold).process = second;
  EXPECT_THAT(findings(), IsEmpty());
  records.faults.back().at = records.faults.back().until = 10.3;
  EXPECT_THAT(findings(), ElementsAre("Answer"));
  records.faults.back().at = records.faults.back().until = 10.05;
  delay_answer(2, 0.82);  // in time for the second fault, but not for the first
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, NewsOfAFaultWithinAHeartbeatDoesNotHideThatTheFirstWasFoundLate) {
  const Process second{0, 0, 0};
  records.logs[0].events.resize(3);
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 10.05, .until = 10.05, .process = second});
  event(2, Kind::kTold).process = second;
  for (const size_t log : {size_t{2}, kReplacement})
    for (Event& event : records.logs[log].events)
      if (log == kReplacement || event.time > 12.3) event.time += 2;
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, NewsOfAnEarlierFaultDoesNotHideALateAnswerInRecover) {
  const Process earlier{0, 0, 0};
  records.logs[0].events.resize(3);
  records.faults.insert(records.faults.begin(),
                        {.kind = Fault::Kind::kKill, .at = 9.9, .until = 9.9, .process = earlier});
  add(2, told(10.1, earlier));
  add(2, {.kind = Kind::kRecovering, .time = 10.2});
  EXPECT_THAT(findings(), IsEmpty());
  delay_answer(2, 1);
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeAnswers, CountsAMemberThatWasToldAndThenKilled) {
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 12.9, .until = 12.9, .process = Process{2, 0, 2}});
  EXPECT_EQ(judge(records, terms).answers[0].answered, 2);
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
  add(1, told(12.5, {0, 0, 0}));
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

TEST_F(JudgeFailures, FindsAnotherGroupTold) {
  add(4, told(12.2, kVictim));
  EXPECT_THAT(findings(), ElementsAre("Apart"));
}

TEST_F(JudgeFailures, FindsAHealthyRankNamed) {
  add(4, told(12.2, {5, 0, 5}));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, AReplacementDoesNotInheritItsPredecessorsFault) {
  add(0, told(14, {1, 1, 1}));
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
  add(4, told(12.2, {3, 0, 3}, "no majority"));
  event(4, Kind::kEnded).ending = Event::Ending::kOut;
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, ACutBetweenTwoHostsCostsOnlyThoseTwoAndOnlyThen) {
  fault() = {.kind = Fault::Kind::kCut, .at = 10, .until = 14, .hosts = {0}, .others = {1}};
  add(1, told(12.2, kVictim, "unreachable"));
  add(1, ended(12.3, Event::Ending::kOut));
  EXPECT_THAT(findings(), IsEmpty());
  const Records healthy = records;
  add(0, told(13, {2, 0, 2}));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
  records = healthy;
  add(2, told(25, {0, 0, 0}));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, AHalfDeafHostTakesNoOtherWithIt) {
  fault() = {
      .kind = Fault::Kind::kCut, .at = 10, .until = 14, .hosts = {0}, .others = {1, 5}, .others_may_fail = false};
  EXPECT_THAT(findings(), Contains("false failure"));
}

TEST_F(JudgeFailures, FindsARecoveryThatNothingCaused) {
  add(0, told(20, {2, 0, 2}, "recovering"));
  EXPECT_THAT(findings(), ElementsAre("false failure"));
}

TEST_F(JudgeFailures, BeingCalledToRecoverIsAnAnswer) {
  event(0, Kind::kTold) = told(12.2, {2, 0, 2}, "recovering");
  EXPECT_THAT(findings(), IsEmpty());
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
  EXPECT_EQ(outages[0].told, 2);
  EXPECT_NEAR(outages[0].first_told, 12.2, 1e-9);
  EXPECT_NEAR(outages[0].last_told, 12.3, 1e-9);
  EXPECT_NEAR(outages[0].running_again.value(), 12.7, 1e-9);
  EXPECT_EQ(outages[0].named.begin()->first, kVictim);
}

}  // namespace
}  // namespace halyard::check
