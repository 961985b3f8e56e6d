// How soon a link acts, in simulated time, and how much it does at once.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr StreamId kStream = kFirstContextStream;
constexpr Intent kStrip{.bytes = 64 * kKiB, .width = 8};

class LossTimers : public testing::Test {
 protected:
  // One step of a paced exchange. Returns how long its strip took.
  Duration send_strip(FunctionRef<void()> meanwhile) {
    const Time began = world.now;
    const Record& strip = sender.issue(kStream, 0, kStrip);
    meanwhile();
    EXPECT_TRUE(world.run([&] { return strip.updated; }, began + 10s));
    const Duration took = world.now - began;
    world.run_for(5ms);
    const OperationId end = sender.begin_quiet(kStream);
    EXPECT_TRUE(world.run([&] { return sender.complete_before(kStream, end); }, began + 10s));
    return took;
  }

  // Stalls the path, sends a strip into it, and returns how long the link takes to ask after that strip.
  Duration time_to_probe(PathId path) {
    const Time began = world.now;
    const uint64_t before = sender.counters().probes.get();
    world.pipe(path, 0).stalled_until = kNever;
    sender.issue(kStream, 0, kStrip);
    EXPECT_TRUE(world.run([&] { return sender.counters().probes.get() != before; }, began + 10s));
    return world.now - began;
  }

  World world{1, 0};
  Process& sender = world.side(0);
};

TEST_F(LossTimers, APeerThatIsOftenBusyDoesNotSlowTheRepairOfALoss) {
  const PathId path = world.open({.jitter = 1ns}, 0);
  send_strip([] {});
  for (int step = 0; step < 20; ++step) send_strip([&] { world.side(1).paused_until = world.now + 4ms; });
  EXPECT_LT(send_strip([&] { world.pipe(path, 0).lose_frames(); }), 1ms);
}

TEST_F(LossTimers, APathThatReordersIsNotTakenForOneThatLoses) {
  world.open({.jitter = 5ms}, 0);
  for (int step = 0; step < 300; ++step) send_strip([] {});
  EXPECT_LT(sender.counters().retransmits.get(), 10U);
}

TEST_F(LossTimers, ANewProcessDoesNotTakeItsNetworkToBeSound) { EXPECT_LT(time_to_probe(world.open({}, 0)), 1ms); }

TEST_F(LossTimers, APeerThatWasSlowToReadDoesNotPutOffAProbe) {
  const PathId path = world.open({.reading_time = 9ms}, 0);
  send_strip([&] { world.pipe(path, 0).stalled_until = world.now + 1ms; });
  EXPECT_LT(time_to_probe(path), 1ms);
}

TEST_F(LossTimers, OldProgressDoesNotExcuseTheFirstLossInALongWhile) {
  const PathId path = world.open({}, 0);
  for (int step = 0; step < 50; ++step) send_strip([] {});
  const Duration took = time_to_probe(path);
  EXPECT_GT(took, 10ms);
  EXPECT_LT(took, 15ms);
}

TEST_F(LossTimers, AFarMachineMayStallForTenRoundTripsUnprobed) {
  const PathId path = world.open({.latency = 2ms}, 0);
  for (int step = 0; step < 50; ++step) send_strip([] {});
  const Duration took = time_to_probe(path);
  EXPECT_GT(took, 35ms);
  EXPECT_LT(took, 45ms);
}

TEST_F(LossTimers, AQuietDoesNotSitOutAFarMachinesStall) {
  const PathId path = world.open({.latency = 2ms}, 0);
  for (int step = 0; step < 50; ++step) send_strip([] {});
  world.pipe(path, 0).stalled_until = kNever;
  sender.issue(kStream, 0, kStrip);
  sender.begin_quiet(kStream);
  const uint64_t before = sender.counters().probes.get();
  EXPECT_TRUE(world.run([&] { return sender.counters().probes.get() != before; }, world.now + 15ms));
}

TEST_F(LossTimers, APathThatCannotRepairItselfAsksForAnotherButABusyPeerDoesNot) {
  const PathId path = world.open({}, 0);
  const auto stalled = [&] { return sender.link().recovery().stalled(); };
  world.side(1).paused_until = world.now + 30ms;
  sender.issue(kStream, 0, kStrip);
  EXPECT_FALSE(world.run(stalled, world.now + 40ms));

  time_to_probe(path);
  EXPECT_TRUE(world.run(stalled, world.now + 5ms));
  world.open({}, 1);
  EXPECT_FALSE(world.run(stalled, world.now + 1s));
}

TEST_F(LossTimers, ASmallPutDoesNotQueueBehindAWindowOfALongOne) {
  world.open({.capacity = kWindowBytes}, 0);
  const Record& large = sender.issue(kStream, 0, {.bytes = kWindowBytes + 8, .width = 8});
  sender.issue(kStream, 0, {.bytes = 8, .width = 8});
  EXPECT_EQ(sender.counters().bytes_sent.get() / kMaxPayload, 1U);
  EXPECT_TRUE(world.run([&] { return large.updated; }, world.now + 10s));
}

}  // namespace
}  // namespace halyard::sim
