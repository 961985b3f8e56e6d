// What drains and later jobs make of upgraded files, and of a script whose words have changed.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

class Upgrade : public History {
 protected:
  void relabel(const std::function<void(Checkpoint&)>& change) {
    job.reset();
    for (const auto& disk : disks)
      for (const auto& [name, file] : disk->files) change(file->label.checkpoint);
  }

  // As an upgrade leaves the files of 0.2.0.
  void forget_the_command() {
    relabel([](Checkpoint& each) { each.command = {.arguments = each.words}; });
  }

  void drain_three_hosts() {
    job->run_for(3s);
    for (int host = 0; host < 3; ++host) {
      job->drain(job->hosts[host]);
      ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
    }
  }
};

TEST_F(Upgrade, DrainsHandOnAnUnknownCommandOfOtherWordsForTasksThatWait) {
  std::vector<Group> tasks(9, Group(1, {0}, kBlockBytes));
  is_described = true;
  start(on({0, 1, 2}), {}, "v1/solver", 9);
  for (record::WorldId id = 0; id < tasks.size(); ++id) {
    tasks[id].task = id;
    tasks[id].restore(*job);
    save(tasks[id], {20});
    job->end_task(id, false);
  }
  forget_the_command();
  start(on({0, 1, 2}), on({3, 4, 5}), "v2/solver", 9);
  drain_three_hosts();
  for (Group& task : tasks) {
    EXPECT_EQ(task.restore(*job).found, StoreAnswer::Found::kPart) << "task " << task.task;
    job->end_task(task.task, true);
  }
}

TEST_F(Upgrade, DrainsHandOnTheSecondProgramOfAScriptWithOtherWords) {
  Group first = Group::of_all(6, 100, 2);
  is_described = true;
  first.restore(start(on({0, 1, 2}), {}, "script"));
  save(first, {10});
  group.restore(*job);
  save(group, {30});
  relabel([](Checkpoint& each) { each.command.program += each.step == 30; });
  first.restore(start(on({0, 1, 2}), on({3, 4, 5}), "script --verbose"));
  save(first, {20});
  drain_three_hosts();
  size_t copies = 0;
  for (const auto& disk : on({3, 4, 5}))
    for (const auto& [name, file] : disk->files) copies += file->receipt && file->label.checkpoint.step == 30;
  EXPECT_EQ(copies, 3U);
}

TEST_F(Upgrade, WhatDrainsHaveHandedOnDoesNotPassForTheirJobsOwn) {
  run(on({0, 1, 2}), {}, {30});
  forget_the_command();
  start(on({0, 1, 2}), on({3, 4, 5}), "solver 2");
  drain_three_hosts();
  EXPECT_EQ(Group::of_all(6).restore(start(on({3, 4, 5}), {}, "solver 2")).status, HALYARD_MISMATCH);
  const Reply reply = group.restore(start(on({3, 4, 5})));
  EXPECT_EQ(reply.found, StoreAnswer::Found::kPart);
  EXPECT_EQ(reply.step, 30U);
}

TEST_F(Upgrade, ADescendantWinsThoughItsAncestorsDistanceWasGuessedTooHigh) {
  run(on({0}), {}, {990});
  std::vector<std::pair<Bytes, FakeDisk::File>> backup;
  for (const auto& [name, file] : disks[0]->files) backup.emplace_back(name, *file);
  run(on({0}), {}, {510, 500, 460, 450});
  for (auto& [name, file] : backup) {
    file.label.checkpoint.label.distance = 1'000'000;
    disks[0]->files.emplace(name, std::make_shared<FakeDisk::File>(file));
  }
  EXPECT_EQ(group.restore(start(on({0}))).step, 450U);
  save(group, {440});
  EXPECT_FALSE(job->record().ending);
  EXPECT_EQ(files_of(990), 0U);
  EXPECT_THAT(job->warnings, testing::IsEmpty());
}

}  // namespace
}  // namespace halyard::launcher::store
