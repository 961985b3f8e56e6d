#include "store/simulation/history.h"

#include "archive/part.h"

namespace halyard::launcher::store {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Found = StoreAnswer::Found;

TEST_F(History, ASurveyLeavesAnOrdinaryJobsFiles) {
  run(six, {}, {30});
  const auto before = all_files();
  for (const char* command : {"true", "solver"}) {
    start(six, {}, command, 2).end_task(0, true);
    job->run_for(1s);
    EXPECT_TRUE(all_files() == before) << command;
  }
}

TEST_F(History, AnotherProgramMovesNothingEvenIfItLosesAHost) {
  run(on({0, 1, 2}), {}, {30});
  const size_t before = files_of(30);
  Group other = Group::of_all(6, 100, 2);
  other.restore(start(on({3, 4, 5, 0, 1, 2}), on({6}), "other"));
  save(other, {1});
  job->hosts[0].crash();
  job->run_for(20s);
  EXPECT_EQ(files_of(30), before);
  EXPECT_EQ(group.restore(start(on({0, 1, 2}))).found, Found::kPart);
}

TEST_F(History, AJobThatRefusesTheCheckpointLeavesTheDisksAsItFoundThem) {
  run(on({0, 1, 2}), {}, {20, 30});
  const auto before = all_files();
  group.accepts = false;
  EXPECT_EQ(group.restore(start(on({3, 4, 5, 0, 1, 2}))).found, Found::kPart);
  job->hosts[0].report.ending = record::Cause{.kind = record::Cause::Kind::kAbort};
  job->run_for(5s);
  EXPECT_TRUE(all_files() == before);
}

TEST_F(History, OtherArgumentsAreRefusedEvenAfterAJobThatNeverAsked) {
  run(six, {}, {30});
  const auto before = all_files();
  start(six, {}, "solver 2").run_for(20s);
  const Reply reply = Group::of_all(6).restore(start(six, {}, "solver 2"));
  EXPECT_EQ(reply.status, HALYARD_MISMATCH);
  EXPECT_THAT(reply.reason.data(), HasSubstr("other arguments"));
  EXPECT_TRUE(all_files() == before);
}

TEST_F(History, AJobWaitsForItsSparesWhateverItsHostsHave) {
  run(on({0, 1}), {}, {500});
  for (const auto& [hosts, command] : {std::pair(on({2, 3}), "solver 2"), std::pair(on({4, 5, 6}), "solver")}) {
    Group other = Group::of_all(6);
    other.restore(start(hosts, {}, command));
    save(other, {10});
    group.accepts = false;
    group.begin(start(hosts), Group::Kind::kRestore);
    job->run_until([&] { return group.advance(*job); }, 1500ms);
    job->add_spare(disks[0]), job->add_spare(disks[1]);
    ASSERT_TRUE(job->run_until([&] { return group.advance(*job); }));
    EXPECT_EQ(group.worst_reply().step, 500U);
  }
}

TEST_F(History, LaterWorkThatComesLateStopsTheJob) {
  run(on({0, 1}), {}, {500});
  Group fresh = Group::of_all(6);
  fresh.restore(start(on({2, 3})));
  save(fresh, {10});
  job->add_spare(disks[0]), job->add_spare(disks[1]);
  ASSERT_TRUE(job->run_until([&] { return job->record().ending.has_value(); }));
  EXPECT_THAT(job->record().ending.value().text, HasSubstr("step 500"));
  EXPECT_EQ(group.restore(start(on({2, 3}), on({0, 1}))).step, 500U);
}

class TrialRun : public History {
 protected:
  // Two ranks have come to step 500 on the machine that then joins a job at step 100.
  void bring_one(bool is_marked) {
    archive::Entry entry{.name = "u", .bytes = 100};
    if (is_marked) entry.marks.push_back({archive::Section::Kind::kAlike, entry.bytes});
    const archive::Layout layout({entry});
    Group trial = Group::of_all(2, entry.bytes);
    trial.preamble.assign(layout.preamble().begin(), layout.preamble().end());
    job = std::make_unique<Job>(++jobs, Job::Shape{.hosts = 1, .ranks = 2, .disks = on({3}), .command = "solver"});
    trial.restore(*job), save(trial, {500});
    run(on({0, 1, 2}), {}, {100});
    job->add_spare(disks[3]);
    job->run_for(10s);
  }
};

TEST_F(TrialRun, OfUnmarkedStateNeitherEndsAJobNorHidesItsCheckpoint) {
  bring_one(false);
  EXPECT_FALSE(job->record().ending);
  EXPECT_THAT(job->warnings, Contains(HasSubstr("step 500 of another job")));
  ASSERT_EQ(group.restore(start(on({0, 1, 2}), on({3}))).step, 100U);
  save(group, {600, 700});
  EXPECT_THAT(job->warnings, Contains(HasSubstr("step 500 of another job")));
  EXPECT_EQ(files_of(500), 2U);
}

TEST_F(TrialRun, LeavesNoInnerLoopForTheJobToBeRefusedBy) {
  const auto inside = [](Group loop) { return loop.outer_object = 1, loop.outer_step = 100, loop; };
  const archive::Layout layout({archive::Entry{.name = "u", .bytes = 100}});
  Group outer = Group::of_all(2, 100), inner = inside(Group::of_all(2, 100, 7));
  for (Group* each : {&outer, &inner}) each->preamble.assign(layout.preamble().begin(), layout.preamble().end());
  job = std::make_unique<Job>(++jobs, Job::Shape{.hosts = 1, .ranks = 2, .disks = on({3}), .command = "solver"});
  outer.restore(*job), save(outer, {100});
  inner.restore(*job), save(inner, {500});
  run(on({0, 1, 2}), {}, {100});
  run(on({0, 1, 2, 3}), {}, {});
  const Ticket ticket =
      job->ask(0, 0, {.kind = Group::Kind::kRestore, .members = 6, .object = 7, .outer_object = 1, .outer_step = 100});
  ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }));
  EXPECT_EQ(ticket->value().found, Found::kNothing);
  EXPECT_EQ(files_of(500), 2U);
}

TEST_F(TrialRun, OfMarkedStateStopsIt) {
  bring_one(true);
  EXPECT_TRUE(job->record().ending);
}

TEST_F(History, AmongBranchesTheFurthestWins) {
  run(on({0, 1}), {}, {20});
  run(on({1}), {}, {500});
  Group branch = Group::of_all(6);
  disks[0]->calendar *= 100;
  EXPECT_EQ(branch.restore(start(on({0}))).step, 20U);
  save(branch, {30, 40});
  EXPECT_EQ(group.restore(start(on({0, 1}))).step, 500U);
}

TEST_F(History, OneOfTwoHostsIsTooFewIfASpareVotedToo) {
  run(on({0, 1}), on({2}), {20});
  lose(0);
  save(group, {500});
  const Reply reply = group.restore(start(on({0, 3})));
  EXPECT_EQ(reply.found, Found::kLost);
  EXPECT_THAT(reply.reason.data(), HasSubstr("they were host 1, a spare"));
}

TEST_F(History, HostsThatCrashedInTurnBetweenTwoSavesAreNoQuorum) {
  run(on({0, 1, 2}), on({3, 4, 5}), {20});
  for (const int host : {0, 1, 2}) lose(host);
  save(group, {500});
  EXPECT_EQ(group.restore(start(on({0, 1, 2}))).found, Found::kLost);
}

TEST_F(History, LaunchersThatStartAgainAtOnceKeepTheirFiles) {
  run(six, {}, {30});
  const size_t before = files_of(30);
  for (const int host : {4, 5}) job->hosts[host].crash(), job->add_spare(disks[host]);
  job->run_for(1s);
  ASSERT_EQ(job->record().members.size(), 8U);
  EXPECT_EQ(files_of(30), before);
}

TEST_F(History, AFreshStartIsNewWork) {
  run(six, {}, {100});
  Group fresh = Group::of_all(6);
  fresh.starts_again_if_lost = true;
  EXPECT_EQ(fresh.restore(start(on({0, 6, 7, 8, 9, 10}))).found, Found::kLost);
  save(fresh, {10, 20});
  EXPECT_EQ(fresh.restore(start(on({0, 6, 7, 8, 9, 10}))).step, 20U);
  EXPECT_EQ(files_of(100), 36U);
  EXPECT_EQ(group.restore(start(six)).found, Found::kPart);
}

TEST_F(History, WhatWasPassedOverStaysAndNeedsNoMoreRoom) {
  run(six, {}, {250, 840});
  leave_room_for(3.2);
  damage(840, 1);
  group.may_go_back = true;
  run(six, {}, {300, 400, 505});
  run(six, {}, {600});
  EXPECT_EQ(files_of(840), 36U);
  save(group, {850});
  run(six, {}, {860, 870, 880});
  EXPECT_EQ(files_of(840), 36U);
  EXPECT_EQ(files_of(600) + files_of(850) + files_of(860), 0U);
}

TEST_F(History, ADiskWithRoomKeepsTheFallbackBesideAnAbandonedBranch) {
  run(six, {}, {250, 840});
  damage(840, 1);
  group.may_go_back = true;
  run(six, {}, {300, 400});
  job->hosts[5].store_is_deaf = true;
  group.step = 500;
  group.begin(*job, Group::Kind::kSave);
  job->run_until([&] { return group.advance(*job); }, 200ms);
  ASSERT_GT(files_of(500), 0U);
  EXPECT_EQ(files_of(300), 36U);
}

TEST_F(History, ARestartGoesBackToTheCheckpointBefore) {
  run(on({0}), {}, {90, 100});
  damage(100, 2);
  job->allow_going_back();
  job->hosts[0].has_files_again_at = kNever;
  job->fail_rank(1);
  ASSERT_TRUE(job->run_until([&] { return job->world().incarnation == 1 && job->is_settled(); }));
  const Ticket ticket = job->ask(1, 2, {.kind = Group::Kind::kRestore, .members = 6, .object = 1});
  ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }));
  EXPECT_TRUE(ticket->value().part == group.state_of(2, 90));
  group.may_go_back = true;
  EXPECT_EQ(group.restore(*job).step, 90U);
  EXPECT_THAT(job->warnings, Contains(HasSubstr("goes back to step 90")));
  save(group, {95});
  EXPECT_EQ(files_of(100), 6U);
  save(group, {105});
  EXPECT_EQ(files_of(100), 6U);
  EXPECT_EQ(files_of(90), 0U);
}

TEST_F(History, DrainsHandOnTheFilesOfTasksThatWaitOrHaveFailed) {
  std::vector<Group> tasks(9, Group(1, {0}, kBlockBytes));
  start(six, {}, "solver", 10);
  for (record::WorldId id = 0; id < tasks.size(); ++id) {
    tasks[id].task = id;
    tasks[id].restore(*job);
    save(tasks[id], {50});
    job->end_task(id, false);
  }
  tasks[0].restore(start(six, {}, "solver", 10));
  job->end_task(0, false);
  for (int host = 0; host < 6; ++host) {
    job->add_spare(disks[6 + host]);
    job->run_for(2s);
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
  }
  start(on({6, 7, 8, 9, 10, 11}), {}, "solver", 10);
  for (Group& task : tasks) {
    EXPECT_EQ(task.restore(*job).found, Found::kPart) << "task " << task.task;
    job->end_task(task.task, true);
  }
  job->run_for(1s);
  EXPECT_EQ(disks[6]->files.size(), 0U);
}

TEST_F(History, DrainsInTheSetUpHandOnDescribedWorkWhoseArgumentsHaveChanged) {
  is_described = true;
  run(six, {}, {30});
  start(six, on({6, 7, 8, 9}), "solver --longer").run_for(2s);
  for (int host = 0; host < 4; ++host) {
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
  }
  EXPECT_EQ(group.restore(*job).found, Found::kPart);
}

TEST_F(History, WhatDrainsHaveHandedOnOutlastsAJobThatEndsInItsSetUp) {
  run(six, {}, {30});
  start(six, on({6, 7, 8, 9}), "env solver").run_for(2s);
  for (int host = 0; host < 4; ++host) {
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
  }
  job->hosts[4].report.ending = record::Cause{.kind = record::Cause::Kind::kAbort};
  job->run_for(5s);
  EXPECT_EQ(group.restore(start(on({4, 5, 6, 7, 8, 9}))).found, Found::kPart);
}

TEST_F(History, AJobSavesThoughItsCheckpointWasHandedToMachinesWhoseClocksAreBehind) {
  disks[0]->calendar *= 100;
  run(on({0}), {}, {30});
  start(on({0}), on({1})).run_for(3s);
  job->drain(job->hosts[0]);
  ASSERT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }));
  group.restore(*job);
  save(group, {40});
}

TEST_F(History, ADiskThatHasLeftDoesNotOverruleTheCopiesThatItHandedOn) {
  for (const int machine : {0, 1, 2}) disks[machine]->calendar *= 100;
  run(on({0, 1, 2}), {}, {30});
  start(on({0, 1, 2}), on({3, 4, 5})).run_for(3s);
  const auto old = std::make_shared<FakeDisk>(*disks[0]);
  for (int host = 0; host < 3; ++host) {
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
  }
  job->run_for(1s);
  EXPECT_EQ(group.restore(start({disks[3], disks[4], disks[5], old})).found, Found::kPart);
}

TEST_F(History, AReceiptThatFoundNoRoomIsWrittenOnceThereIsSome) {
  run(on({0}), on({1}), {30});
  disks[1]->is_full = true;
  job->hosts[0].report.notice.emplace();
  ASSERT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }));
  job->run_for(10s);
  disks[1]->is_full = false;
  job->run_for(10s);
  EXPECT_EQ(group.restore(start(on({1}))).found, Found::kPart);
}

TEST_F(History, ADrainWaitsForTheReceiptsOfTheDisksThatStay) {
  run(on({0}), on({1}), {30});
  disks[1]->is_full = true;
  job->drain(job->hosts[0]);
  const auto has_left = [&] { return !job->hosts[0].is_on(); };
  job->run_until(has_left, 20s);
  disks[1]->is_full = false;
  ASSERT_TRUE(job->run_until(has_left));
  EXPECT_EQ(group.restore(start(on({1}))).found, Found::kPart);
}

TEST_F(History, ADrainIsRefusedIfTheReceiptsNeverFindRoom) {
  run(on({0}), on({1}), {30});
  disks[1]->is_full = true;
  job->drain(job->hosts[0]);
  ASSERT_TRUE(job->run_until([&] { return !job->record().refusals.empty(); }));
  EXPECT_THAT(job->record().refusals.back().reason, testing::HasSubstr("keep the machine"));
  job->run_for(10s);
  EXPECT_TRUE(job->hosts[0].is_on());
  disks[1]->is_full = false;
  EXPECT_EQ(group.restore(start(on({1, 0}))).found, Found::kPart);
}

TEST_F(History, ADiskThatHasOnlyTheNextCheckpointIsNotAbsent) {
  run(on({0, 1, 2}), {}, {30, 40});
  for (const int machine : {0, 1, 2})
    std::erase_if(disks[machine]->files, [&](const auto& each) {
      return each.second->label.checkpoint.step == 40 ? each.second->receipt.has_value() : machine > 0;
    });
  EXPECT_EQ(group.restore(start(on({0, 1, 2}))).found, Found::kPart);
}

TEST_F(History, ASpareThatLeavesAtOnceHandsItsFilesOnFirst) {
  run(on({0}), {}, {30});
  start(on({1}), on({0})).hosts[1].report.notice.emplace();
  EXPECT_EQ(group.restore(*job).found, Found::kPart);
}

TEST_F(History, AStrayCopyDoesNotHideACheckpointThatHasNoReceiptOfItsOwn) {
  run(on({0}), {}, {30, 40});
  std::erase_if(disks[0]->files,
                [](const auto& each) { return each.second->label.checkpoint.step == 40 && each.second->receipt; });
  const auto original = std::make_shared<FakeDisk>(*disks[0]);
  group.accepts = false;
  group.restore(start(six));
  job->run_for(1s);
  const Reply reply = group.restore(start({original, disks[1]}));
  EXPECT_EQ(std::pair(reply.found, reply.step), std::pair(Found::kPart, uint64_t{40}));
}

TEST_F(History, ANewJobWaitsForHostsThatAreCutOffBeforeItGoesBack) {
  run(on({0}), {}, {30});
  const auto old = std::make_shared<FakeDisk>(*disks[0]);
  run(six, {}, {40});
  start(on({0, 1, 2, 3, 4}), {old});
  for (const int host : {1, 2}) job->hosts[host].is_cut_off = true;
  job->run_for(20s);
  for (Host& host : job->hosts) host.is_cut_off = false;
  EXPECT_EQ(group.restore(*job).step, 40U);
}

TEST_F(History, TheSameCommandHandsOnALaterLoopsCheckpointButMovesNothing) {
  run(on({0, 1, 2}), {}, {30});
  Group first = Group::of_all(6, 100, 2);
  first.restore(start(six, on({6, 7, 8})));
  save(first, {1});
  for (int host = 0; host < 3; ++host) {
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
  }
  EXPECT_EQ(group.restore(*job).found, Found::kPart);
  EXPECT_EQ(group.restore(start(on({0, 1, 2}))).found, Found::kPart);
}

TEST_F(History, StrayFilesHoldUpNoDrainAfterALoss) {
  run(six, {}, {30});
  Group other = Group::of_all(6, 100, 2);
  other.restore(start(on({0, 6, 7}), on({8, 9})));
  job->hosts[4].crash();
  job->run_for(30s);
  job->drain(job->hosts[1]);
  EXPECT_TRUE(job->run_until([&] { return !job->hosts[1].is_on(); }));
}

TEST_F(History, DescribedWorkOnSparesAloneIsResumedWithOtherArguments) {
  is_described = true;
  run(on({0, 1}), {}, {30});
  EXPECT_EQ(group.restore(start(on({2, 3}), on({0, 1}), "solver --longer")).found, Found::kPart);
}

TEST_F(History, OnlyTheFirstRestoreWaitsForOtherGroups) {
  std::vector<Group> shots{{1, {0, 1}, 100}, {2, {0, 1}, 100}, {3, {0, 1}, 100}};
  start(on({0}));
  for (Group& shot : shots) shot.restore(*job), save(shot, {10});
  shots[0].restore(start(on({0})));
  const Time began = job->now();
  shots[1].restore(*job);
  EXPECT_LT(job->now() - began, 1s);
}

TEST_F(History, AnotherCommandKeepsNoCopyOnceItHasSavedOtherWork) {
  run(on({0, 1, 2}), {}, {30});
  const size_t before = files_of(30);
  start(on({3, 4, 5, 6, 7, 8}), on({0, 1, 2, 9}), "other").run_for(3s);
  job->hosts[0].crash();
  job->run_for(30s);
  Group other = Group::of_all(6, 100, 2);
  other.restore(*job);
  save(other, {1});
  job->run_for(1s);
  EXPECT_EQ(files_of(30), before);
  EXPECT_EQ(group.restore(start(on({0, 1, 2}))).found, Found::kPart);
}

TEST_F(History, AJobThatWasKilledAfterCopyingLeavesRoomToResume) {
  run(six, {}, {20, 30});
  leave_room_for(3.2);
  group.accepts = false;
  group.restore(start(on({3, 5, 0, 4, 1, 2})));
  group.accepts = true;
  group.restore(start(on({1, 0, 4, 5, 2, 3})));
  save(group, {50, 60, 70});
}

TEST_F(History, AnOlderBackupIsUsedIfBothLaterCheckpointsProveDamaged) {
  run(on({0}), {}, {20});
  const auto backup = disks[0]->files;
  run(on({0}), {}, {90, 100});
  disks[0]->files.insert(backup.begin(), backup.end());
  damage(90, 1), damage(100, 1);
  group.accepts = false;
  start(on({0})).run_for(1s);
  const Ticket ticket = job->ask(0, 1, {.kind = Group::Kind::kRestore, .members = 6, .object = 1});
  ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }));
  EXPECT_TRUE(ticket->value().part == group.state_of(1, 20));
}

TEST_F(History, ATaskThatWaitsIsRepairedIfDisksAreMissingFromTheStart) {
  std::vector<Group> tasks(9, Group(1, {0}, kBlockBytes));
  start(six, {}, "solver", 10);
  for (record::WorldId id = 0; id < tasks.size(); ++id) {
    tasks[id].task = id;
    tasks[id].restore(*job);
    save(tasks[id], {50 + id});
    job->end_task(id, false);
  }
  const size_t whole = files_of(58);
  disks[0]->files.clear(), disks[1]->files.clear();
  start(on({6, 7, 2, 3, 4, 5}), {}, "solver", 10).run_for(20s);
  EXPECT_GE(files_of(58), whole);
}

TEST_F(History, AnInnerLoopStaysIfTheOuterHasTurnedBackSinceItsSave) {
  run(six, {}, {5, 10});
  Group inner = Group::of_all(6, kBlockBytes, 109);
  inner.outer_object = 1;
  inner.outer_step = 9;
  inner.restore(*job);
  save(inner, {500});
  inner.call(*job, Group::Kind::kForget);
  job->run_for(1s);
  EXPECT_GT(files_of(500), 0U);
  save(group, {8});
  EXPECT_EQ(files_of(500), 0U);
}

TEST_F(History, SavesReachTheDisksAgainOnceOneHasRoom) {
  run(six, {}, {20, 30});
  leave_room_for(3.2);
  disks[3]->is_full = true;
  EXPECT_FALSE(group.save(*job).on_disk);
  job->run_for(100ms);
  disks[3]->is_full = false;
  save(group, {50, 60, 70});
}

TEST_F(History, ASaveThatWasCutShortLeavesRoomToResume) {
  run(six, {}, {20, 30});
  leave_room_for(3.2);
  group.step = 40;
  for (const int host : {2, 3, 4, 5}) job->hosts[host].store_is_deaf = true;
  job->hosts[5].crash();
  group.begin(*job, Group::Kind::kSave);
  job->run_until([&] { return group.advance(*job); }, 200ms);
  ASSERT_GT(files_of(40), 0U);
  EXPECT_TRUE(group.restore(start(on({3, 5, 0, 4, 1, 2}))).on_disk);
  save(group, {50, 60, 70});
}

TEST_F(History, InnerLoopsGoOnceTheOuterIsSavedBeyondThem) {
  const auto inner_at = [](uint64_t step) {
    Group inner = Group::of_all(6, kBlockBytes, 100 + step);
    inner.outer_object = 1;
    inner.outer_step = step;
    return inner;
  };
  run(six, {}, {});
  for (uint64_t step = 1; step <= 4; ++step) {
    if (step < 4) save(group, {step});
    Group inner = inner_at(step);
    inner.restore(*job);
    save(inner, {1000 + step});
    inner.call(*job, Group::Kind::kForget);
  }
  EXPECT_EQ(files_of(1001) + files_of(1002), 0U);
  run(six, {}, {});
  EXPECT_EQ(inner_at(3).restore(*job).step, 1003U);
  save(group, {5});
  EXPECT_EQ(files_of(1003) + files_of(1004), 0U);
  EXPECT_EQ(job->record().catalog.of(0).objects.size(), 1U);
}

class StrayInnerLoop : public History {
 protected:
  static Group inner_at_step_5() {
    Group inner = Group::of_all(6, kBlockBytes, 105);
    inner.outer_object = 1;
    inner.outer_step = 5;
    return inner;
  }

  void leave_one(const char* command) {
    Group outer = Group::of_all(6), inner = inner_at_step_5();
    outer.restore(start(six, {}, command)), save(outer, {5});
    inner.restore(*job), save(inner, {500});
  }

  void expect_to_get_past_that_of(const char* command) {
    leave_one(command);
    const size_t before = files_of(500);
    run(on({6, 7, 8}), {}, {2});
    run(on({6, 7, 8, 0}), {}, {4, 5});
    Group inner = inner_at_step_5();
    const Reply reply = inner.restore(*job);
    ASSERT_TRUE(reply.status == HALYARD_OK && reply.found == Found::kNothing) << reply.reason.data();
    save(inner, {600});
    inner.call(*job, Group::Kind::kForget);
    save(group, {6, 7});
    EXPECT_EQ(files_of(500), before);
  }
};

TEST_F(StrayInnerLoop, OfAnotherCommandIsLeftAlone) { expect_to_get_past_that_of("solver 2"); }

TEST_F(StrayInnerLoop, OfTheSameCommandIsNotMissed) { expect_to_get_past_that_of("solver"); }

TEST_F(StrayInnerLoop, ExcusesNoLossOfTheJobsOwn) {
  leave_one("solver");
  run(on({6, 7, 8}), {}, {5});
  Group inner = inner_at_step_5();
  inner.restore(*job), save(inner, {600});
  for (const int machine : {6, 7})
    std::erase_if(disks[machine]->files, [](const auto& each) { return each.second->label.checkpoint.step == 600; });
  std::erase_if(disks[8]->files,
                [](const auto& each) { return each.second->label.checkpoint.step == 600 && !each.second->receipt; });
  run(on({6, 7, 8, 0}), {}, {});
  EXPECT_EQ(inner_at_step_5().restore(*job).found, Found::kLost);
}

TEST_F(History, ANewLoopMakesProgressAfterManyInnerOnesAndARestart) {
  run(on({0}), {}, {});
  for (uint64_t step = 1; step <= record::kMostForgotten + 10; ++step) {
    Group inner = Group::of_all(6, 10, 100 + step);
    inner.outer_object = 1;
    disks[0]->is_full = true;
    inner.save(*job);
    inner.call(*job, Group::Kind::kForget);
  }
  job->fail_rank(0);
  ASSERT_TRUE(job->run_until([&] { return job->world().incarnation == 1 && job->is_settled(); }));
  ASSERT_EQ(job->world().restarts_in_a_row, 1U);
  Group::of_all(6, 10, 2).save(*job);
  EXPECT_EQ(job->world().restarts_in_a_row, 0U);
}

TEST_F(History, TheFilesOfAFormerNameGoOnceTheWorkIsOnTheDisksUnderItsNewOne) {
  run(six, {}, {20, 30});
  Group renamed = Group::of_all(6, 5 * kBlockBytes + 77, 2);
  renamed.former_object = 1;
  EXPECT_EQ(renamed.restore(start(six)).step, 30U);
  disks[0]->is_full = true;
  EXPECT_FALSE(renamed.save(*job).on_disk);
  job->run_for(1s);
  EXPECT_EQ(files_of(30), 36U);
  disks[0]->is_full = false;
  save(renamed, {40});
  for (const auto& disk : six)
    for (const auto& [name, file] : disk->files) EXPECT_EQ(file->label.checkpoint.id.object, 2U);
  EXPECT_EQ(renamed.restore(start(six)).step, 40U);
}

}  // namespace
}  // namespace halyard::launcher::store
