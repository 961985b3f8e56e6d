// The judges of Saved, restarts and spares, on altered copies of the sample run.
#include "check/phase.h"
#include "sample_run.h"

namespace halyard::check {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The first group saves step 100 at second 8, and is restored to it after the pause, with host 1 on a spare.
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
    for (const size_t log : {kNext, kNext + 1, kNext + 2})
      add(log, {.kind = Kind::kRestored, .time = 12.55, .step = 100, .origin = "memory"});
    second_epoch().members = {{0, 0, 1, 10}, {1, 1, 1, 21}, {2, 2, 1, 12}};
    restore_to(100);
  }

  Event& second_epoch() { return event(kNext + 1, Kind::kResumed); }
  void restore_to(uint64_t step) {
    for (ProcessLog& log : records.logs)
      for (Event& event : log.events)
        if (event.epoch == kSecondEpoch) event.step = step;
    for (EpochMember& member : second_epoch().members) member.step = step;
  }
  void set_origin(const char* origin) {
    for (const size_t log : {kNext, kNext + 1, kNext + 2}) event(log, Kind::kRestored).origin = origin;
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
  set_origin("lost");
  EXPECT_THAT(findings(), ElementsAre("Saved"));
  second_epoch().members[2].launcher_id = 22;
  EXPECT_THAT(findings(), IsEmpty());
  for (const Level level : {Level{.hosts = 2}, Level{.in_directory = true}}) {
    set_level(level);
    EXPECT_THAT(findings(), ElementsAre("Saved"));
  }
}

TEST_F(JudgeCheckpoints, EveryMemberMustBeToldOfALossBeyondTheLevel) {
  restore_to(0);
  second_epoch().members[2].launcher_id = 22;
  set_origin("lost");
  EXPECT_THAT(findings(), IsEmpty());
  event(kNext, Kind::kRestored).origin = "directory";
  EXPECT_THAT(findings(), ElementsAre("Saved"));
  for (const char* origin : {"start", "memory"}) {
    set_origin(origin);
    EXPECT_THAT(findings(), ElementsAre("Saved"));
  }
}

TEST_F(JudgeCheckpoints, AFullDiskMustNotSpoilTheCheckpointBefore) {
  add(0, {.kind = Kind::kSaved, .time = 4, .epoch = kFirstEpoch, .step = 50, .level = {.in_directory = true}});
  second_epoch().members[2].launcher_id = 22;
  set_origin("directory");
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

TEST_F(JudgeCheckpoints, TheJobIsGivenUpExactlyWhenNoRestartIsLeft) {
  event(0, Kind::kJoined).restarts = 0;
  EXPECT_THAT(findings(), ElementsAre("Restarts"));

  const Process second{1, 1, 1};
  records.faults.push_back({.at = 25, .until = 25, .process = second});
  drop(kNext + 1, Kind::kEnded);
  for (const size_t rank : {0, 2, 3, 4, 5}) {
    add(kNext + rank, told(25.1, second));
    event(kNext + rank, Kind::kEnded).ending = Event::Ending::kNoReplacement;
  }
  event(0, Kind::kJoined).restarts = 2;
  EXPECT_THAT(findings(), ElementsAre("Restarts"));
  event(0, Kind::kJoined).restarts = 1;
  EXPECT_THAT(findings(), IsEmpty());
  add(kNext, {.kind = Kind::kSaved, .time = 20, .epoch = kSecondEpoch, .step = 200});  // which starts the count again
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
  records.logs.push_back(records.logs[kNext + 1]);
  EXPECT_THAT(findings(), ElementsAre("Spares"));
}

TEST_F(JudgeCheckpoints, SaysWhatAFaultInterrupted) {
  for (const size_t log : {kNext, kNext + 1, kNext + 2}) add(log, {.kind = Kind::kRestoring, .time = 12.51});
  const auto phase = [&](UnixTime time) {
    return phase_at(records, {.at = time, .until = time, .process = {{0, time < 12.5 ? 0 : 1, 0}}});
  };
  EXPECT_EQ(phase(6), "steps");
  EXPECT_EQ(phase(7.5), "save");
  EXPECT_EQ(phase(12.25), "takeover");
  EXPECT_EQ(phase(12.53), "restore");
  EXPECT_EQ(phase(13), "rebuild");
}

}  // namespace
}  // namespace halyard::check
