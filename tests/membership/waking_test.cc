// A process that wakes must not take what it finds from before its pause for a new lease.
#include <gmock/gmock.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

struct Waking : Trial {
  explicit Waking(HostIndex hosts, size_t ranks_each = 1) : Trial(1, even_placement(hosts, ranks_each)) { start_job(); }

  void cut_off_host_0() {
    world.is_cut = [](Machine from, Machine to) { return from == 0 || to == 0; };
  }
  void read_old_frames(Process& reader) {
    for (const Process* writer : all_but({&reader})) reader.membership->heard(writer->identity(), world.now());
  }
  // To its processes a sleep takes no time. They see only that the calendar has jumped.
  void wake_host_0_from_sleep() {
    for (Process* process : on_hosts({0})) process->membership->handle_clock_jump(world.now());
  }
};

TEST(Waking, FramesThatWaitedThroughAPauseRenewNoLease) {
  Waking job(3);
  Process& paused = job.world.processes[0];
  job.cut_off_host_0();
  job.world.pause(paused, 1700ms);
  job.world.run_for(1750ms);
  job.read_old_frames(paused);
  job.world.run_for(150ms);
  job.world.pause(paused, 1900ms);
  job.expect_joined({&job.world.start_replacement(0, {}, job.world.first_endpoints(), Site{1, 1})});
  EXPECT_THAT(job.world.violations, testing::IsEmpty());
}

TEST(Waking, AProcessAsksBeforeItJudgesAPeerThatMayHaveSpokenDuringItsPause) {
  for (Duration gap = 700ms; gap <= 850ms; gap += 25ms) {
    Waking job(3, 2);
    for (Process* process : job.on_hosts({0})) job.world.pause(*process, 1500ms, false);
    job.world.run_for(gap);
    for (Process* process : job.on_hosts({1, 2})) job.world.pause(*process, 1500ms, false);
    job.finish();
    EXPECT_THAT(job.world.violations, testing::IsEmpty()) << gap / 1ms << " ms";
  }
}

TEST(Waking, AMachineThatSleptDoesNotActUnlessItHearsTheMajorityAgain) {
  Waking job(3, 2);
  job.cut_off_host_0();
  job.wake_host_0_from_sleep();
  for (int step = 0; step < 300; ++step, job.world.run_for(10ms)) {
    for (Process* process : job.on_hosts({0})) {
      if (step < 10) job.read_old_frames(*process);
      ASSERT_FALSE(process->acts(job.world.now())) << "step " << step;
    }
  }
  EXPECT_TRUE(job.world.processes[0].out);
}

TEST(Waking, AMachineThatSleptGoesOnIfTheJobHasNotGivenItUp) {
  for (const HostIndex hosts : {1, 2, 24}) {
    Waking job(hosts, 2);
    job.wake_host_0_from_sleep();
    job.world.run_for(1s);
    for (const Process* process : job.everyone()) EXPECT_TRUE(process->acts(job.world.now())) << hosts << " hosts";
    job.finish();
    EXPECT_THAT(job.world.violations, testing::IsEmpty());
  }
}

// It is never heard again, and hears the others for too short a time to be told of its verdict.
TEST(Waking, AProcessWhoseClocksStoodStillLearnsThatFromTheFirstDatagram) {
  Waking job(3);
  const Time deaf_from = job.world.now() + 2s;
  job.world.is_cut = [&](Machine from, Machine to) { return from == 0 || (to == 0 && job.world.now() >= deaf_from); };
  job.world.freeze(job.world.processes[0], 1800ms);
  job.expect_joined({&job.world.start_replacement(0, {}, job.world.first_endpoints(), Site{1, 1})});
  EXPECT_THAT(job.world.violations, testing::IsEmpty());
}

TEST(Waking, AMachineWhoseClocksStoodStillForAShortPauseGoesOn) {
  for (const HostIndex hosts : {2, 3, 24}) {
    Waking job(hosts, 2);
    for (Process* process : job.on_hosts({0})) job.world.freeze(*process, 1500ms);
    job.world.run_for(2500ms);
    for (const Process* process : job.everyone()) EXPECT_TRUE(process->acts(job.world.now())) << hosts << " hosts";
    job.finish();
    EXPECT_THAT(job.world.violations, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace halyard::sim
