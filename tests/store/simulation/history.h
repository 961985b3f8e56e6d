// Several jobs, of several commands, use one set of disks in turn.
#pragma once

#include <gmock/gmock.h>

#include "store/simulation/group.h"

namespace halyard::launcher::store {

class History : public testing::Test {
 protected:
  Disks on(std::initializer_list<int> machines) const {
    Disks chosen;
    for (const int machine : machines) chosen.push_back(disks.at(machine));
    return chosen;
  }

  // The job before is killed, once its removals have lasted.
  Job& start(const Disks& hosts, const Disks& spares = {}, const char* command = "solver", uint32_t tasks = 0) {
    for (const auto& disk : disks) disk->sync();
    group.note_end_of_job();
    job = std::make_unique<Job>(++jobs, Job::Shape{.hosts = static_cast<HostIndex>(hosts.size()),
                                                   .ranks = 6,
                                                   .disks = hosts,
                                                   .command = command,
                                                   .tasks = tasks,
                                                   .is_described = is_described,
                                                   .forces_resumption = forces_resumption});
    for (const auto& disk : spares) job->add_spare(disk);
    return *job;
  }

  void save(Group& saver, std::initializer_list<uint64_t> steps) {
    for (const uint64_t step : steps) {
      saver.step = step;
      EXPECT_TRUE(saver.call(*job, Group::Kind::kSave).on_disk) << "step " << step;
    }
    job->run_for(100ms);
  }

  void run(const Disks& hosts, const Disks& spares, std::initializer_list<uint64_t> steps) {
    group.restore(start(hosts, spares));
    save(group, steps);
  }

  void lose(int host) {
    job->hosts[host].crash();
    ASSERT_TRUE(job->run_until([&] { return job->is_settled(); }));
    job->run_for(2s);
    group.restore(*job);
  }

  size_t files_of(uint64_t step) const {
    size_t count = 0;
    for (const auto& disk : disks)
      for (const auto& [name, file] : disk->files) count += !file->receipt && file->label.checkpoint.step == step;
    return count;
  }

  // A second call mends them.
  void damage(uint64_t step, Rank rank) {
    for (const auto& disk : disks)
      for (const auto& [name, file] : disk->files)
        if (!file->receipt && file->label.checkpoint.step == step && file->label.rank == rank)
          file->bytes.back() ^= std::byte{1};
  }

  auto all_files() const {
    std::vector<decltype(FakeDisk::files)> all;
    for (const auto& disk : disks) all.push_back(disk->files);
    return all;
  }

  // Each disk has two checkpoints by now.
  void leave_room_for(double checkpoints) {
    const auto most = static_cast<double>(std::ranges::max(six, {}, &FakeDisk::used)->used());
    for (const auto& disk : six) disk->room = static_cast<size_t>(most / 2 * checkpoints);
  }

  Disks disks = empty_disks(12);
  Disks six = on({0, 1, 2, 3, 4, 5});
  Group group = Group::of_all(6);
  bool is_described = false;
  bool forces_resumption = false;
  uint64_t jobs = 0;
  std::unique_ptr<Job> job;
};

}  // namespace halyard::launcher::store
