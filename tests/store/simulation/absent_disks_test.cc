// A new job lacks some of the disks that an earlier one had.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Found = StoreAnswer::Found;

class AbsentDisks : public History {
 protected:
  // The job is killed as the record takes the next commit, of which no store hears.
  void kill_at_commit(Group& caller, Group::Kind kind) {
    const auto state = [&] {
      const auto& saved = job->record().catalog.object(0, 1).saved;
      return saved && saved->on_disk ? std::pair(saved->checkpoint.id, saved->layout)
                                     : decltype(std::pair(CheckpointId(), record::Serial()))();
    };
    const auto before = state();
    const auto is_receipt = [](const auto& each) { return each.second->receipt.has_value(); };
    auto files = all_files();
    caller.begin(*job, kind);
    ASSERT_TRUE(job->run_until([&] {
      if (state() == before) files = all_files(), caller.advance(*job);
      return state() != before;
    }));
    for (size_t machine = 0; machine < disks.size(); ++machine) {
      std::erase_if(disks[machine]->files, is_receipt);
      std::ranges::copy_if(files[machine], std::inserter(disks[machine]->files, disks[machine]->files.end()),
                           is_receipt);
    }
  }

  // Nine tasks have saved on machine 0 alone, and most of them must wait in the next job.
  Reply lose_while_tasks_wait(int machine) {
    std::vector<Group> tasks(9, Group(1, {0}, 100));
    start(on({0}), {}, "solver", 9);
    for (record::WorldId id = 0; id < tasks.size(); ++id) {
      tasks[id].task = id;
      tasks[id].restore(*job), save(tasks[id], {20});
      job->end_task(id, false);
    }
    start(on({0, 1, 2}), {}, "solver", 9);
    for (record::WorldId id = 0; id < 6; ++id) tasks[id].restore(*job);
    job->run_for(15s);
    job->hosts[machine].crash();
    job->run_for(60s);
    for (int turn = 0; turn < 100 && !job->runs(8); ++turn) {
      if (job->runs(turn % 8)) job->end_task(turn % 8, true);
      job->run_for(1s);
    }
    return tasks.back().restore(*job);  // which fails the test if it goes back in silence
  }
};

TEST_F(AbsentDisks, AWaitingTaskIsToldThatItsOnlyDiskIsLost) {
  const Reply reply = lose_while_tasks_wait(0);
  EXPECT_EQ(reply.found, Found::kLost);
  EXPECT_THAT(reply.reason.data(), HasSubstr("task 8 had saved"));
}

TEST_F(AbsentDisks, AWaitingTaskResumesIfItsDiskStays) {
  const Reply reply = lose_while_tasks_wait(1);
  EXPECT_EQ(reply.found, Found::kPart);
  EXPECT_EQ(reply.step, 20U);
}

TEST_F(AbsentDisks, AWaitingTaskIsToldOfALostLoopBesideOneThatStays) {
  Group lost(1, {0}, 100), kept(2, {0}, 100), fresh(3, {0}, 100);
  lost.task = kept.task = fresh.task = 8;
  const auto end_others = [&] {
    for (int turn = 0; turn < 100 && !job->runs(8); ++turn) {
      if (job->runs(turn % 8)) job->end_task(turn % 8, false);
      job->run_for(1s);
    }
  };
  for (const auto& [machine, loop] : {std::pair(0, &lost), std::pair(1, &kept)}) {
    start(on({machine}), {}, "solver", 9);
    end_others();
    loop->restore(*job), save(*loop, {20});
    job->end_task(8, false);
  }
  start(on({0, 1, 2}), {}, "solver", 9);
  job->run_for(15s);
  ASSERT_FALSE(job->runs(8));
  job->hosts[0].crash();
  job->run_for(60s);
  end_others();
  EXPECT_EQ(kept.restore(*job).found, Found::kPart);
  EXPECT_EQ(fresh.restore(*job).found, Found::kNothing);
  EXPECT_EQ(lost.restore(*job).found, Found::kLost);
}

TEST_F(AbsentDisks, HalfAreTooFewUnlessTheUserInsists) {
  for (const int half : {1, 2, 3}) {
    disks = empty_disks(12);
    Disks all(disks.begin(), disks.begin() + 2 * half);
    group = Group::of_all(6);
    forces_resumption = false;
    run(all, {}, {30});
    all.resize(half);
    const Reply reply = group.restore(start(all));
    EXPECT_EQ(reply.found, Found::kLost) << half;
    if (half == 3) continue;  // no code of six disks does without three
    EXPECT_THAT(reply.reason.data(), HasSubstr("HALYARD_FORCE_RESUME=on goes on from step 30"));
    forces_resumption = true;
    EXPECT_EQ(group.restore(start(all)).found, Found::kPart);
    EXPECT_THAT(job->warnings, Contains(HasSubstr("a later checkpoint may be on the others")));
  }
}

TEST_F(AbsentDisks, AnotherBranchKeepsAFileThatHasNoReceipt) {
  run(on({0}), {}, {10});
  *disks[1] = *disks[0];
  run(on({1, 2, 3, 4, 5, 6}), {}, {11, 12});
  std::erase_if(disks[2]->files,
                [](const auto& each) { return each.second->receipt && each.second->label.checkpoint.step == 12; });
  group = Group::of_all(6);
  run(on({0}), {}, {100});
  for (const bool comes_late : {false, true}) {
    run(on({0}), comes_late ? Disks() : on({2}), {group.step + 1});
    if (comes_late) job->add_spare(disks[2]);
    save(group, {group.step + 1, group.step + 2});
    EXPECT_EQ(files_of(12), 36U);
  }
}

TEST_F(AbsentDisks, SoDoesALesserOneOfWhichTheDiskHasNoReceiptAtAll) {
  run(on({0}), {}, {10});
  *disks[1] = *disks[0];
  run(on({1, 2, 3, 4, 5, 6}), {}, {});
  group.step = 11;
  kill_at_commit(group, Group::Kind::kSave);
  group = Group::of_all(6);
  run(on({0}), {}, {100});
  for (const bool comes_late : {true, false}) {
    run(on({0}), comes_late ? Disks() : on({2}), {group.step + 1});
    if (comes_late) job->add_spare(disks[3]);
    save(group, {group.step + 1, group.step + 2});
    EXPECT_EQ(files_of(11), 36U);
  }
}

TEST_F(AbsentDisks, AndAnotherJobsFirstSave) {
  run(six, {}, {});
  group.step = 11;
  kill_at_commit(group, Group::Kind::kSave);
  group = Group::of_all(6);
  run(on({6}), on({0}), {100, 101});
  EXPECT_EQ(files_of(11), 36U);
}

TEST_F(AbsentDisks, AFirstSaveThatWasCutShortGoesIfThereAreNone) {
  run(six, {}, {});
  group.step = 11;
  job->hosts[5].crash();
  group.begin(*job, Group::Kind::kSave);
  job->run_until([&] { return group.advance(*job); }, 200ms);
  ASSERT_GT(files_of(11), 0U);
  group = Group::of_all(6);
  run(six, {}, {5});
  EXPECT_EQ(files_of(11), 0U);
}

// Three of five keepers are enough to go on, but the others may complete a save that was confirmed.
TEST_F(AbsentDisks, BeyondThoseThatWerePromisedLeaveTheNextSaveInDoubt) {
  group.hosts_lost = 1;
  run(on({0, 1, 2, 3, 4}), {}, {10});
  group.step = 11;
  kill_at_commit(group, Group::Kind::kSave);
  const size_t before = files_of(11);
  for (const int machine : {3, 4})  // as a repair may leave them
    for (const auto& [name, file] : disks[machine]->files)
      if (!file->receipt && file->label.checkpoint.step == 10) disks[2]->files.emplace(name, file);
  ASSERT_EQ(group.restore(start(on({0, 1, 2}))).step, 10U);
  save(group, {20, 21});
  EXPECT_EQ(files_of(11), before);
}

TEST_F(AbsentDisks, ThatComeLateAndMakeThatSaveWholeDoNotHaveItRemoved) {
  group.hosts_lost = 1;
  run(on({0, 1, 2, 3, 4}), {}, {10});
  group.step = 11;
  kill_at_commit(group, Group::Kind::kSave);
  const size_t before = files_of(11);
  for (const int machine : {3, 4})
    for (const auto& [name, file] : disks[machine]->files)
      if (!file->receipt && file->label.checkpoint.step == 10) disks[2]->files.emplace(name, file);
  ASSERT_EQ(group.restore(start(on({0, 1, 2}))).step, 10U);
  save(group, {20, 21});
  ASSERT_TRUE(job->record().catalog.object(0, 1).open_run);
  for (const int machine : {3, 4}) job->add_spare(disks[machine]), job->run_for(5s);
  EXPECT_EQ(files_of(11), before);
}

TEST_F(AbsentDisks, ALateOneLosesASaveThatWasCutShortSeveralJobsAgo) {
  run(six, {}, {10});
  group.step = 11;
  job->hosts[5].crash();
  group.begin(*job, Group::Kind::kSave);
  job->run_until([&] { return group.advance(*job); }, 200ms);
  for (const uint64_t step : {20, 30, 40}) run(on({1, 2, 3, 4, 5}), {}, {step});
  ASSERT_GT(files_of(11), 0U);
  job->add_spare(disks[0]);
  job->run_for(5s);
  EXPECT_EQ(files_of(11), 0U);
}

// The disk of a lost host has all of a save that its job then made again.
TEST_F(AbsentDisks, ASaveThatItsJobDidWithoutIsNotResumed) {
  for (const uint64_t step : {11, 12}) {
    disks = empty_disks(3);
    group = Group::of_all(6);
    run(disks, {}, {10});
    job->hosts[2].store_is_deaf = true;
    group.step = step;
    group.begin(*job, Group::Kind::kSave);
    job->run_until([&] { return group.advance(*job); }, 200ms);
    job->hosts[2].store_is_deaf = false;
    lose(0);
    save(group, {11});
    const CheckpointId committed = job->record().catalog.object(0, 1).saved->checkpoint.id;
    group.restore(start(disks));
    EXPECT_TRUE(job->record().catalog.object(0, 1).saved->checkpoint.id == committed);
    save(group, {20, 21});
    EXPECT_EQ(files_of(11) + files_of(12), 0U);
  }
}

TEST_F(AbsentDisks, AsManyAsWerePromisedNeedNoOption) {
  for (size_t hosts = 1; hosts <= 6; ++hosts) {
    for (size_t first = 0; first < hosts; ++first) {
      disks = empty_disks(hosts);
      group = Group::of_all(6);
      group.restore(start(disks));
      const int promised = group.save(*job).hosts_lost;
      EXPECT_EQ(promised, std::min<int>((hosts - 1) / 2, 2));
      job->run_for(100ms);
      for (int lost = 0; lost < promised; ++lost) disks[(first + lost) % hosts] = std::make_shared<FakeDisk>();
      EXPECT_EQ(group.restore(start(disks)).found, Found::kPart) << hosts << " hosts, from " << first;
    }
  }
}

TEST_F(AbsentDisks, TheLevelThatARepairHasRaisedHoldsBeforeItsReceipts) {
  run(on({0, 1, 2, 3}), on({4}), {30});
  start(on({0, 1, 2, 3, 4}));
  kill_at_commit(group, Group::Kind::kRestore);
  ASSERT_EQ(hosts_lost_survived(job->record(), job->record().catalog.object(0, 1).saved.value()), 2);
  EXPECT_EQ(group.restore(start(on({2, 3, 4}))).found, Found::kPart);
}

TEST_F(AbsentDisks, SoDoesThatOfASaveOnOtherHolders) {
  run(on({0, 1, 2}), on({3}), {30});
  disks[3]->room = 0;  // so that the repair stays in memory
  lose(2);
  disks[3]->room = SIZE_MAX;
  group.step = 40;
  kill_at_commit(group, Group::Kind::kSave);
  const Reply reply = group.restore(start(on({1, 3})));
  EXPECT_EQ(std::pair(reply.found, reply.step), std::pair(Found::kPart, uint64_t{40}));
}

TEST_F(AbsentDisks, ACheckpointThatIsLostForGoodEndsTheJobWithNoRestart) {
  for (const bool starts_again : {false, true}) {
    Job seven(1, {7, 7});
    Group all = Group::of_all(7);
    all.starts_again_if_lost = starts_again;
    all.save(seven);
    for (const int host : {1, 3, 5}) seven.hosts[host].crash();
    ASSERT_TRUE(seven.run_until([&] { return seven.record().members.size() == 4 && seven.runs(0); }));
    ASSERT_EQ(all.restore(seven).found, Found::kLost);
    const Incarnation last = seven.world().incarnation;
    seven.fail_rank(0);
    seven.run_for(10s);
    EXPECT_EQ(seven.record().ending.has_value(), !starts_again);
    EXPECT_EQ(seven.world().incarnation, last + starts_again);
  }
}

TEST_F(AbsentDisks, ButNotWhileTheRanksReadAnOlderOneFromTheirDirectory) {
  Job seven(1, {7, 7});
  Group all = Group::of_all(7);
  all.has_fallback = true;
  all.save(seven);
  for (const int host : {1, 3, 5}) seven.hosts[host].crash();
  ASSERT_TRUE(seven.run_until([&] { return seven.record().members.size() == 4 && seven.runs(0); }));
  ASSERT_EQ(all.restore(seven).found, Found::kLost);
  const Incarnation last = seven.world().incarnation;
  seven.fail_rank(0);
  seven.run_for(10s);
  EXPECT_FALSE(seven.record().ending);
  EXPECT_EQ(seven.world().incarnation, last + 1);
}

}  // namespace
}  // namespace halyard::launcher::store
