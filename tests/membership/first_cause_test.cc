// Programs exit on their first error. A survivor that hears of those exits must have heard of their cause.
#include <gtest/gtest.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

TEST(FirstCause, ReachesEverySurvivorBeforeTheExitsThatFollowIt) {
  for (int seed = 0; seed < 150; ++seed) {
    const HostIndex hosts = 3 + seed % 10;
    Trial trial(seed, even_placement(hosts, 1 + seed % 3));
    World& world = trial.world;
    // Within a machine a datagram arrives as it is sent, and none is lost.
    world.conditions = {.delay = 1ns, .jitter = 0ns, .lag = 20ms};
    world.queueing = [&](Machine, Machine) { return trial.dice.between(1ms, 6ms); };
    trial.start_job();
    world.is_cut = [&](Machine, Machine) { return trial.dice.chance(0.1); };
    world.exit_within = 5ms;
    const Processes lost = seed % 2 == 0 ? trial.on_hosts({hosts - 1}) : trial.some_ranks(1);
    for (Process* process : lost) world.kill(*process);
    if (seed % 2 == 1) world.announce_exit(*lost.front());
    world.run_for(3s);
    for (const Process& process : world.processes) {
      if (std::ranges::count(lost, &process) > 0) continue;
      EXPECT_TRUE(std::ranges::count(lost, process.first_blamed, &Process::rank) == 1 && !process.out)
          << "seed " << seed << ": rank " << process.rank << " blames " << process.first_blamed;
    }
  }
}

// A rank whose start-up fails says goodbye, with the verdicts on its host. That may be the first news that a peer gets.
TEST(FirstCause, GoesAheadOfTheOtherExitsInALeaveMessage) {
  for (const auto& [first, exits] : {std::pair(5, 2), {5, 9}, {125, 2}, {110, 105}}) {
    Trial trial(1, even_placement(2, 120));
    const Time now = trial.world.now();
    const std::vector<Endpoint>& endpoints = trial.world.endpoints();
    Membership leaver({endpoints, 119, endpoints[119], 2s, 60s}, now);
    leaver.handle_exit({first});
    for (Rank rank = 0; rank < exits; ++rank) leaver.handle_exit({rank});
    leaver.advance(now);
    leaver.take_outgoing();
    leaver.resign(now);
    leaver.advance(now);

    const Membership::Outgoing message = leaver.take_outgoing().at(0);
    Membership peer({endpoints, static_cast<Rank>(message.to.pid), message.to, 2s, 60s}, now);
    ASSERT_TRUE(peer.handle_datagram(message.bytes, now));
    EXPECT_EQ(peer.view().first_verdict().value().process.rank, first);
    EXPECT_FALSE(peer.view().living(119));
  }
}

// The last host is lost, and then host 0 freezes for 1.5 s, so that what is sent to it is lost too.
void expect_first_cause_after_a_freeze_at(Duration delay) {
  Trial trial(1, even_placement(5, 1));
  World& world = trial.world;
  trial.start_job();
  world.exit_within = 5ms;
  world.pause(world.processes[4], 1h, false);
  world.run_for(delay);
  world.pause(world.processes[0], 1500ms, false);
  world.run_for(6s);
  EXPECT_EQ(world.processes[0].first_blamed, 4) << "a survivor was not told the cause";
}

TEST(Control, ASurvivorThatWakesBeforeTheExits) { expect_first_cause_after_a_freeze_at(200ms); }
TEST(OpenBug, DISABLED_ASurvivorThatWakesAfterTheExits) { expect_first_cause_after_a_freeze_at(1700ms); }

}  // namespace
}  // namespace halyard::sim
