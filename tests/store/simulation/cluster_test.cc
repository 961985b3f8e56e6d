// Jobs of two programs, and surveys, get random machines of one cluster, with no regard for what they have reported
// that they survive. They lose hosts, start afresh, and are killed at any write. But no disk is ever harmed, so
// whatever is missing has been removed: after each job, one with every disk must restore the furthest step that was
// ever on them. With drains, each machine that has been let go is gone for good.
#include <gtest/gtest.h>

#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

class Cluster {
 public:
  Cluster(uint64_t seed, bool has_drains)
      : chance_{seed}, has_drains_(has_drains), disks_(empty_disks(2 + chance_.below(kRanks - 1))) {}

  void live() {
    for (int job = 0; job < kJobs && !testing::Test::HasFailure(); ++job) {
      run_job();
      for (const auto& disk : disks_) disk->calendar += 100 * record::kRunsPerSecond;
      for (size_t program = 0; program < furthest_.size(); ++program) expect_furthest_step(program);
    }
  }

 private:
  static constexpr Rank kRanks = 7;
  static constexpr int kJobs = 6;

  static std::string command_of(size_t program) { return fmt::format("solver-{}", program); }
  static Group group_of(size_t program) { return Group::of_all(kRanks, 100, program + 1); }

  void run_job() {
    chance_.shuffle(disks_);
    const auto hosts = static_cast<HostIndex>(1 + chance_.below(std::min<size_t>(disks_.size(), kRanks)));
    const size_t program = chance_.percent(25);
    const uint32_t tasks = chance_.percent(10) ? 2 : 0;
    const uint64_t seed = split_mix(chance_.state);
    // Other arguments are refused, or begin other work if the program's only disk is lost first.
    const bool is_other_work = chance_.percent(10) && furthest_[program] > 0 && hosts == disks_.size();
    uint64_t furthest_of_other = 0;
    Job job(seed, {.hosts = hosts,
                   .ranks = kRanks,
                   .disks = {disks_.begin(), disks_.begin() + hosts},
                   .command = command_of(program) + (is_other_work ? " --other" : ""),
                   .tasks = tasks});
    Disks idle(disks_.begin() + hosts, disks_.end());
    if (tasks > 0) return job.end_task(0, true), has_drains_ ? drain(job) : job.run_for(1s);

    Group group = group_of(program);
    group.starts_again_if_lost = chance_.percent(50);
    for (uint64_t events = chance_.below(8); events > 0 && !job.record().ending; --events) {
      if (chance_.percent(30)) befall(job, idle);
      if (has_drains_ && chance_.percent(30)) drain(job);
      if (events == 1)
        for (Host& host : job.hosts) host.disk->writes_left = 1 + chance_.below(40);
      if (!advance(job, group, is_other_work ? furthest_of_other : furthest_[program])) return;
    }
  }

  void befall(Job& job, Disks& idle) {
    Host& host = job.hosts[chance_.below(job.hosts.size())];
    if (chance_.percent(50) && host.is_on()) {
      host.crash();
      idle.push_back(host.disk);
    }
    if (chance_.percent(70) && !idle.empty()) {
      job.add_spare(idle.back());
      idle.pop_back();
    }
    job.run_for(chance_.up_to(8s));
  }

  // The job may lose a host meanwhile, or be killed first.
  void drain(Job& job) {
    if (chance_.percent(70)) job.add_spare(disks_.emplace_back(std::make_shared<FakeDisk>()));
    job.run_for(chance_.up_to(3s));
    const Host& leaver = job.hosts[chance_.below(job.hosts.size())];
    if (!leaver.is_on()) return;
    job.percent_lost = chance_.below(6);
    job.drain(leaver);
    job.run_for(chance_.up_to(20ms));
    if (Host& other = job.hosts[chance_.below(job.hosts.size())]; chance_.percent(15)) other.crash();
    job.run_until([&] { return !leaver.is_on(); }, 10s);
    job.percent_lost = 0;
    if (const record::Departure* gone = job.record().departure_of(leaver.token); gone && !gone->lost)
      std::erase(disks_, leaver.disk);
  }

  // Returns whether the ranks go on.
  bool advance(Job& job, Group& group, uint64_t& furthest) {
    if (!job.run_until([&] { return job.runs(0); }, 10s)) return false;
    const bool saves = group.incarnation() == job.world().incarnation;
    if (saves) group.step += 1 + chance_.below(50);
    if (!saves) group.saved_step = 0;  // nothing is promised to this job
    group.begin(job, saves ? Group::Kind::kSave : Group::Kind::kRestore);
    const bool is_answered = job.run_until([&] { return group.advance(job); }, 20s);
    furthest = std::max(furthest, group.step_on_disk());
    return is_answered && (group.worst_reply().found != StoreAnswer::Found::kLost || group.starts_again_if_lost);
  }

  void expect_furthest_step(size_t program) {
    if (furthest_[program] == 0) return;
    Disks copies;
    for (const auto& disk : disks_) copies.push_back(std::make_shared<FakeDisk>(*disk));
    for (const auto& disk : copies) disk->sync();
    const auto hosts = std::min<HostIndex>(copies.size(), kRanks);
    Job job(split_mix(chance_.state), {hosts, kRanks, copies, command_of(program)});
    for (size_t spare = hosts; spare < copies.size(); ++spare) job.add_spare(copies[spare]);
    const Reply reply = group_of(program).restore(job);
    EXPECT_EQ(reply.found, StoreAnswer::Found::kPart) << reply.reason.data();
    EXPECT_GE(reply.step, furthest_[program]) << reply.reason.data();
  }

  Chance chance_;
  bool has_drains_;
  Disks disks_;
  std::array<uint64_t, 2> furthest_{};
};

TEST(Cluster, NoJobRemovesOrHidesTheFurthestWorkOfAnyProgram) {
  for_each_seed([](uint64_t seed) { Cluster(seed, false).live(); });
}

TEST(Cluster, NorDoesItLeaveAnyOnAMachineThatItHasDrained) {
  for_each_seed([](uint64_t seed) { Cluster(seed, true).live(); });
}

}  // namespace
}  // namespace halyard::launcher::store
