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
  job.expect_written_off(job.world.processes[0]);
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

// The first two hosts of five pause for 1.5 s. `overlap` before they wake, the rest pause too, or else are cut off from
// them. That is the same run as one in which the first hosts have been mute since their last heartbeat. Returns how
// long after the start the first process went out, if one did.
std::optional<Duration> first_loss_after_a_pause(bool is_cut, Duration overlap, Duration phase) {
  Waking job(5, 3);
  job.world.run_for(2s + phase);
  const Time began = job.world.now();
  const Processes first = job.on_hosts({0, 1});
  for (Process* process : first) job.world.pause(*process, 1500ms);
  job.world.run_for(1500ms - overlap);
  if (is_cut)
    job.world.is_cut = [](Machine from, Machine to) { return (from < 2) != (to < 2); };
  else
    for (Process* process : job.all_but(first)) job.world.pause(*process, 1500ms);
  job.world.run_for(6s);
  Time lost = kNever;
  for (const Process& process : job.world.processes)
    if (process.out) lost = std::min(lost, process.out->when);
  return lost == kNever ? std::nullopt : std::optional(lost - began);
}

TEST(Waking, TwoPausesInTurnCostARankOnlyWhenACutThatLooksTheSameIsDueItsAnswer) {
  for (Duration phase = 0ms; phase < 200ms; phase += 25ms) {
    EXPECT_EQ(first_loss_after_a_pause(false, 250ms, phase), std::nullopt);
    const std::optional<Duration> answer = first_loss_after_a_pause(true, 20ms, phase);
    ASSERT_TRUE(answer);
    EXPECT_LE(*answer / 1ms, 3000);
    EXPECT_GE(first_loss_after_a_pause(false, 20ms, phase).value_or(3s) / 1ms, *answer / 1ms - 10);
  }
}

TEST(Control, TwoPausesThatOverlapWellCostNoRank) { EXPECT_FALSE(first_loss_after_a_pause(false, 250ms, 100ms)); }
TEST(OpenBug, DISABLED_TwoPausesInTurnCostNoRank) {
  for (Duration phase = 0ms; phase < 200ms; phase += 25ms)
    EXPECT_FALSE(first_loss_after_a_pause(false, 20ms, phase)) << "a rank was lost";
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
  job.expect_written_off(job.world.processes[0]);
  EXPECT_THAT(job.world.violations, testing::IsEmpty());
}

TEST(Waking, ShortPausesOfFiveHostsInTurnFailNobody) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Trial trial(seed, even_placement(12, 4));
    trial.start_job();
    World& world = trial.world;
    // They have no flows, which would stall: the kernel of a stopped process goes on answering pings.
    for (Process& process : world.processes)
      for (const Rank distance : {1, 13, 35, 47})
        process.membership->monitor_data_peer({(process.rank + distance) % trial.size()}, true, kLongAgo, world.now());
    world.run_for(2s);
    const Time began = world.now();
    for (const int host : trial.dice.some(5, 12)) {
      for (Process* process : trial.on_hosts({HostIndex(host)})) {
        world.pause(*process, 1500ms);
        // The agent's last word before the pause is read only after it.
        const Identity peer{(process->rank + 13) % trial.size()};
        if (world.now() == began) world.after(1600ms, [=] { process->membership->heard(peer, began); });
      }
      world.run_for(400ms);
    }
    trial.finish();
    EXPECT_EQ(world.violations, std::vector<std::string>()) << "seed " << seed;
  }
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
