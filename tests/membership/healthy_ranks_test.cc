// Faults that must cost no rank but their own, and must be answered in time.
#include <gmock/gmock.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

TEST(BareMajority, LosesNoRankThoughOneMissedAHostJustBeforeTheCut) {
  const std::set<Machine> cut{7, 9, 10, 12, 14, 15, 16, 17, 18, 19, 20, 22};
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Trial trial(seed, even_placement(25, 1));
    World& world = trial.world;
    world.conditions = {.loss = 0.02, .delay = 5ms, .jitter = 10ms, .lag = 30ms};
    trial.start_job();
    world.is_cut = [](Machine from, Machine to) { return from == 12 && to == 24; };
    world.run_for(400ms);
    world.is_cut = [&](Machine from, Machine to) { return cut.contains(from) != cut.contains(to); };
    world.run_for(4s);
    for (const Process& process : world.processes)
      EXPECT_EQ(process.out.has_value(), cut.contains(process.machine()))
          << "seed " << seed << ", rank " << process.rank;
  }
}

TEST(IdleCut, EvictsNobodyIfOneEndHasGoneOnToAGroupWithoutTheOther) {
  Trial trial(1, even_placement(3, 1));
  World& world = trial.world;
  trial.start_job();
  for (const Rank rank : {0, 1})
    world.processes[rank].membership->monitor_data_peer({1 - rank, 0}, true, kLongAgo, world.now());
  world.processes[1].membership->release(0);
  world.run_for(1s);
  world.is_cut = [](Machine from, Machine to) { return from + to == 1; };
  world.run_for(10s);
  trial.expect_no_false_verdicts();
  EXPECT_THAT(world.violations, testing::IsEmpty());
}

TEST(AProcessThatOnlyWaits, IsAnsweredInTimeThoughItsPeerThenLosesEveryone) {
  for (Duration gap{}; gap <= 2400ms; gap += 100ms) {
    Trial trial(1, even_placement(5, 1));
    World& world = trial.world;
    trial.start_job();
    const Process& waiter = world.processes[1];
    waiter.membership->monitor_data_peer({2, 0}, true, kLongAgo, world.now());
    const Time second = world.now() + gap;
    world.is_cut = [&](Machine from, Machine to) {
      return (from == 2 || to == 2) && (from == 1 || to == 1 || world.now() >= second);
    };
    world.run_for(3s);
    EXPECT_NE(waiter.told_of({2, 0}), kNever) << gap / 1ms << " ms";
  }
}

TEST(SlowFirstContact, SettlesThoughTheProgramSendsLessThanOnceASecond) {
  Trial trial(1, even_placement(40, 1));
  World& world = trial.world;
  trial.start_job();
  Membership& sender = *world.processes[0].membership;
  sender.monitor_data_peer({13, 0}, true, world.now() + 60s, world.now());
  for (int step = 0; step < 8; ++step) {
    world.run_for(1300ms);
    sender.heard({13, 0}, world.now());
  }
  for (const Time since = world.now(); world.now() < since + 3s; world.run_for(100ms))
    if (world.now() >= since + 1s) sender.stalled({13, 0}, {.since = since}, world.now());
  EXPECT_TRUE(world.processes[0].out || world.processes[13].out);
}

TEST(Exits, LeaveTheLastTwoMembersOfALargeJobInIt) {
  Trial trial(1, even_placement(64, 1));
  World& world = trial.world;
  trial.start_job();
  for (Rank rank = 2; rank < trial.size(); ++rank) {
    world.kill(world.processes[rank]);
    world.announce_exit(world.processes[rank]);
    world.run_for(10ms);
  }
  world.run_for(10s);
  EXPECT_TRUE(world.processes[0].in_job() && world.processes[1].in_job());
  EXPECT_THAT(world.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace halyard::sim
