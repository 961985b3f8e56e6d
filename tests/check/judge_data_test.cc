#include "check/sample_run.h"

namespace halyard::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using JudgeData = SampleRun;

// Rank 2's traffic starts with four batches from rank 0: signalled, counted, fenced and relayed. Then a round ends.

TEST_F(JudgeData, PassesASoundRun) {
  EXPECT_THAT(findings(), IsEmpty());
  EXPECT_EQ(judge(records, terms).puts, 600U);
  EXPECT_EQ(judge(records, terms).matched_batches, 60U);
}

TEST_F(JudgeData, NoRecordsAreNoPass) {
  records = {};
  EXPECT_THAT(findings(), ElementsAre("Records"));
}

TEST_F(JudgeData, BlamesOtherBytesThanWereIssuedOnThePromiseThatOrderedThem) {
  const char* promises[] = {"Arrival", "Arrival", "Fence", "Scope"};
  for (size_t batch = 0; batch < 4; ++batch) {
    traffic(2)[batch].digest ^= 1;
    EXPECT_THAT(findings(), ElementsAre(promises[batch]));
    traffic(2)[batch].digest ^= 1;
  }
}

TEST_F(JudgeData, FindsAWrongByteWithoutTheSendersRecord) {
  records.logs[0].traffic.reset();
  EXPECT_THAT(findings(), IsEmpty());
  traffic(2)[0].wrong = 1;
  EXPECT_THAT(findings(), ElementsAre("Arrival"));
}

TEST_F(JudgeData, FindsASignalAppliedTwice) {
  traffic(2)[1].signalled += 2;
  EXPECT_THAT(findings(), ElementsAre("Once"));
  records.logs[0].traffic.reset();
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, FindsAFlagThatPassedAFencedAtomic) {
  traffic(2)[2].signalled -= 2;
  EXPECT_THAT(findings(), ElementsAre("Fence"));
}

TEST_F(JudgeData, FindsAWriteAfterItsSignal) {
  traffic(2)[1].stale = 1;
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, FindsAnAddLostFromASharedWord) {
  traffic(2)[4].signalled -= 1;
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, FindsAFetchingAtomicAppliedTwice) {
  Entry fetched{.epoch = kFirstEpoch, .pooled = 3, .receiver = 2, .kind = Entry::Kind::kFetched};
  traffic(0).push_back(fetched);
  fetched.signalled = 3;
  traffic(0).push_back(fetched);
  EXPECT_THAT(findings(), IsEmpty());
  traffic(0).back().signalled = 6;
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, FindsABatchSeenTwice) {
  traffic(4).push_back(traffic(4).back());
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, FindsABatchThatNeverCame) {
  traffic(2).resize(3);
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, FindsABatchThatNobodyIssued) {
  traffic(3).pop_back();
  EXPECT_THAT(findings(), ElementsAre("Once"));
}

TEST_F(JudgeData, AllowsForTheEndOfARecordLostWithItsMachine) {
  traffic(3).pop_back();
  records.logs[3].events.resize(3);
  records.faults.push_back({.kind = Fault::Kind::kKill, .at = 11, .until = 11, .hosts = {3}});
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeData, FindsAWriteFromAProcessReportedAsFailed) {
  event(0, Kind::kFenced).changed = true;
  EXPECT_THAT(findings(), ElementsAre("Fencing"));
}

TEST_F(JudgeData, FindsASignalFromAProcessThatWasOut) {
  traffic(2)[4].stale = 1;
  EXPECT_THAT(findings(), ElementsAre("Fencing"));
}

TEST_F(JudgeData, FindsACallThatForgotAFailure) {
  event(0, Kind::kFenced).passed = {"put"};
  EXPECT_THAT(findings(), ElementsAre("Answer"));
}

TEST_F(JudgeData, JudgesDataEvenWithoutTheFaults) {
  terms.faults_known = false;
  records.faults.clear();
  EXPECT_THAT(findings(), IsEmpty());
  traffic(2)[0].wrong = 1;
  EXPECT_THAT(findings(), Contains("Arrival"));
}

}  // namespace
}  // namespace halyard::check
