// The judges of Saved, Apart and spares, on altered copies of the sample run.
#include "check/phase.h"
#include "sample_run.h"

namespace halyard::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// The first group saves step 100 at second 8, and is restored to it after the pause.
class JudgeCheckpoints : public SampleRun {
 protected:
  JudgeCheckpoints() {
    for (const size_t log : {0, 1, 2}) {
      add(log, {.kind = Kind::kRestoring, .time = 0.8});
      add(log, {.kind = Kind::kRestored, .time = 0.9, .origin = "start"});
      add(log, {.kind = Kind::kSaving, .time = 7, .epoch = kFirstEpoch, .step = 100});
      add(log, {.kind = Kind::kSaved, .time = 8, .epoch = kFirstEpoch, .step = 100, .level = {.hosts = 1}});
    }
    event(0, Kind::kResumed).members = {{0, 0, 0, 10}, {1, 1, 0, 11}, {2, 2, 0, 12}};
    for (const size_t log : {size_t{0}, size_t{2}, kReplacement})
      add(log, {.kind = Kind::kRestored, .time = 12.55, .step = 100, .origin = "memory"});
    second_epoch().members = {{0, 0, 0, 10}, {1, 1, 1, 11}, {2, 2, 0, 12}};
    restore_to(100);
  }

  Event& second_epoch() { return event(kReplacement, Kind::kResumed); }
  void restore_to(uint64_t step) {
    for (ProcessLog& log : records.logs)
      for (Event& event : log.events)
        if (event.epoch == kSecondEpoch) event.step = step;
    for (Member& member : second_epoch().members) member.step = step;
  }
  void set_level(Level level) {
    for (const size_t log : {0, 1, 2}) event(log, Kind::kSaved).level = level;
  }
};

TEST_F(JudgeCheckpoints, PassesARestoreToTheSavedStepOrALaterOne) {
  EXPECT_THAT(findings(), IsEmpty());
  restore_to(200);
  EXPECT_THAT(findings(), IsEmpty());
}

TEST_F(JudgeCheckpoints, AnOlderStepIsExcusedOnlyByLossesBeyondTheLevel) {
  restore_to(0);
  EXPECT_THAT(findings(), ElementsAre("Saved"));
  second_epoch().members[2].incarnation = 1;
  EXPECT_THAT(findings(), IsEmpty());
  for (const Level level : {Level{.hosts = 2}, Level{.ranks = 2}, Level{.in_directory = true}}) {
    set_level(level);
    EXPECT_THAT(findings(), ElementsAre("Saved"));
  }
}

TEST_F(JudgeCheckpoints, EveryMemberMustBeToldOfALossBeyondTheLevel) {
  restore_to(0);
  second_epoch().members[2].incarnation = 1;
  const auto tell = [&](size_t log, const char* origin) {
    for (Event& event : records.logs[log].events)
      if (event.kind == Kind::kRestored && event.time > 12) event.origin = origin;
  };
  for (const size_t log : {size_t{0}, size_t{2}, kReplacement}) tell(log, "lost");
  EXPECT_THAT(findings(), IsEmpty());
  tell(0, "memory");
  EXPECT_THAT(findings(), ElementsAre("Saved"));
  for (const size_t log : {size_t{0}, size_t{2}, kReplacement}) tell(log, "start");
  EXPECT_THAT(findings(), ElementsAre("Saved"));
}

TEST_F(JudgeCheckpoints, AFullDiskMustNotSpoilTheCheckpointBefore) {
  add(0, {.kind = Kind::kSaved, .time = 4, .epoch = kFirstEpoch, .step = 50, .level = {.in_directory = true}});
  second_epoch().members[2].incarnation = 1;
  restore_to(50);
  EXPECT_THAT(findings(), IsEmpty());
  restore_to(0);
  EXPECT_THAT(findings(), ElementsAre("Saved"));
}

TEST_F(JudgeCheckpoints, AFullDiskIsAnErrorAtEveryMemberAndNothingElseIs) {
  // Ranks 3, 4 and 5 each have an entry for step 5.
  const Event error{.kind = Kind::kDiskFull, .time = 6.4, .epoch = kFirstEpoch, .step = 5};
  for (const size_t log : {3, 4}) add(log, error);
  records.faults.push_back({.kind = Fault::Kind::kFullDisk, .at = 5, .until = 7});
  EXPECT_THAT(findings(), ElementsAre("Saved"));
  add(5, error);
  EXPECT_THAT(findings(), IsEmpty());
  records.faults.pop_back();
  EXPECT_THAT(findings(), ElementsAre("Saved"));
}

TEST_F(JudgeCheckpoints, ASaveThatMissesTheDirectoryMustBeFollowedByAnError) {
  add(3, {.kind = Kind::kSaved, .time = 4, .epoch = kFirstEpoch, .step = 50, .level = {.in_directory = true}});
  EXPECT_THAT(findings(), IsEmpty());
  add(3, {.kind = Kind::kSaved, .time = 5, .epoch = kFirstEpoch, .step = 100});
  EXPECT_THAT(findings(), ElementsAre("Saved"));
}

TEST_F(JudgeCheckpoints, ARankIsGivenUpExactlyWhenNoRestartIsLeft) {
  fault().out_of_restarts = true;
  EXPECT_THAT(findings(), ElementsAre("Restarts"));
  fault().out_of_restarts = false;
  event(0, Kind::kEnded).ending = Event::Ending::kNoReplacement;
  EXPECT_THAT(findings(), ElementsAre("Restarts"));
}

TEST_F(JudgeCheckpoints, FindsMembersWithDifferentSteps) {
  second_epoch().members[1].step = 200;
  EXPECT_THAT(findings(), ElementsAre("Saved"));
}

TEST_F(JudgeCheckpoints, FindsAMixtureOfTwoComputationsOfOneStep) {
  second_epoch().members[2].history = 5;
  EXPECT_THAT(findings(), ElementsAre("Saved"));
}

TEST_F(JudgeCheckpoints, FindsTwoLaunchersWithOneIndex) {
  second_epoch().members[1].host = 2;
  EXPECT_THAT(findings(), ElementsAre("Spares"));
}

TEST_F(JudgeCheckpoints, FindsTwoProcessesWithOneIncarnation) {
  records.logs.push_back(records.logs[kReplacement]);
  EXPECT_THAT(findings(), ElementsAre("Spares"));
}

TEST_F(JudgeCheckpoints, SaysWhatAFaultInterrupted) {
  add(kReplacement, {.kind = Kind::kRestoring, .time = 12.35});
  for (const size_t log : {0, 2}) add(log, {.kind = Kind::kRestoring, .time = 12.3});
  const auto phase = [&](UnixTime time) {
    return phase_at(records, {.at = time, .until = time, .process = {{0, 0, 0}}});
  };
  EXPECT_EQ(phase(6), "steps");
  EXPECT_EQ(phase(7.5), "save");
  EXPECT_EQ(phase(12.25), "takeover");
  EXPECT_EQ(phase(12.5), "restore");
  EXPECT_EQ(phase(13), "rebuild");
}

// During the pause in the first group, at second 15, the second group loses rank 5.
class JudgeApart : public SampleRun {
 protected:
  static constexpr size_t kSecondReplacement = 7;

  JudgeApart() {
    records.faults.push_back({.name = "kill", .at = 15, .until = 15, .process = Process{5, 0, 5}});
    records.logs.push_back(records.logs[5]);
    ProcessLog& replacement = records.logs.back();
    replacement.process.incarnation = 1;
    for (Event& event : replacement.events) event.time = event.kind == Kind::kEnded ? 30 : 15.1;
    replacement.traffic->clear();
    drop(5, Kind::kEnded);
    std::erase_if(traffic(5), [](const Entry& entry) { return entry.time > 15; });
    for (const size_t log : {3, 4}) add(log, told(15.01, {5, 0, 5}, "exited"));
    for (const size_t log : {size_t{3}, size_t{4}, kSecondReplacement})
      add(log, {.kind = Kind::kCompleted, .time = 29.9});
    for (const size_t log : {size_t{0}, size_t{2}, kReplacement}) add(log, {.kind = Kind::kCompleted, .time = 29.9});
    for (ProcessLog& log : records.logs) {
      Event& joined = *std::ranges::find(log.events, Kind::kJoined, &Event::kind);
      joined.job_size = 6;
      joined.recovers = true;
    }
  }
};

TEST_F(JudgeApart, PassesAGroupThatRecoversAndFinishesByItself) { EXPECT_THAT(findings(), IsEmpty()); }

TEST_F(JudgeApart, FindsARecoveryThatWaitedForAnotherGroupsFaultToEnd) {
  event(kSecondReplacement, Kind::kResumed).time = 23.1;
  EXPECT_THAT(findings(), ElementsAre("Apart"));
}

TEST_F(JudgeApart, FindsARecoveryThatWaitedForAFaultWhichBeganAfterItsOwn) {
  event(kSecondReplacement, Kind::kResumed).time = 23.1;
  records.faults.front().at = 15.05;
  EXPECT_THAT(findings(), Contains("Apart"));
}

TEST_F(JudgeApart, FindsAGroupThatDidNotFinish) {
  drop(4, Kind::kCompleted);
  EXPECT_THAT(findings(), ElementsAre("Apart"));
}

TEST_F(JudgeApart, FindsAGroupThatStopsLateInAnotherGroupsFault) {
  records.faults.back().at = records.faults.back().until = 25;
  for (const size_t log : {3, 4}) drop(log, Kind::kTold);
  for (Event& event : records.logs[kSecondReplacement].events) event.time = std::max(event.time, 25.1);
  EXPECT_THAT(findings(), testing::Not(Contains("Apart")));
  for (const size_t log : {3, 4})
    std::erase_if(traffic(log), [](const Entry& entry) { return entry.time > 14 && entry.time < 19; });
  EXPECT_THAT(findings(), Contains("Apart"));
}

}  // namespace
}  // namespace halyard::check
