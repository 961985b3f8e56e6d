// How soon a link acts on a late fragment, and how little it sends when nothing is lost. Time is simulated, and the
// timers are those of production.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr StreamId kStream = kFirstContextStream;
constexpr Intent kStrip{.bytes = 32 * kKiB, .width = 8};

// Two processes that swap strips in lock-step, over two modelled TCP connections with a round trip of 2 ms.
class Exchange : public testing::TestWithParam<size_t> {
 protected:
  static constexpr Duration kRoundTrip = 2ms;

  void connect(TcpNetwork network, Duration latency = kRoundTrip / 2) {
    network.mtu = GetParam();
    for (const uint32_t order : {0, 1}) world.open({.latency = latency, .tcp = network}, order);
  }
  void set_loss(double loss) {
    for (const PathId path : {0, 1}) world.tcp(path).network.loss = loss;
  }

  // Neither side can run ahead, so no later strip ever exposes a lost one. Returns how long the step took.
  Duration step() {
    const Time began = world.now;
    const Record& there = left.issue(kStream, 0, kStrip);
    const Record& back = right.issue(kStream, 0, kStrip);
    EXPECT_TRUE(world.run([&] { return there.updated && back.updated; }, began + 10s));
    return world.now - began;
  }
  // Returns the steps' times, sorted.
  std::vector<Duration> run_for(Duration span) {
    std::vector<Duration> times;
    for (const Time end = world.now + span; world.now < end;) times.push_back(step());
    std::ranges::sort(times);
    return times;
  }
  double probes_per_strip(Duration span) {
    const uint64_t before = left.counters().probes.get();
    const auto steps = static_cast<double>(run_for(span).size());
    return static_cast<double>(left.counters().probes.get() - before) / steps;
  }

  World world{1, 0};
  Process& left = world.side(0);
  Process& right = world.side(1);
};

INSTANTIATE_TEST_SUITE_P(Mtu, Exchange, testing::Values(1500, 9000, 60'000), testing::PrintToStringParamName());

TEST_P(Exchange, UnderLossNoStepWaitsForTheKernelsRetransmitTimeout) {
  connect({.loss = 0.01});
  run_for(1s);
  const std::vector<Duration> times = run_for(5s);
  EXPECT_LT(times[times.size() * 99 / 100], 10 * kRoundTrip);
  EXPECT_LT(times.back(), 100ms);
}

TEST_P(Exchange, LossThatBeginsLateIsNoticedWithinASecondAndForgottenWithinTen) {
  connect({});
  run_for(5s);
  EXPECT_FALSE(left.loss().any());

  set_loss(0.01);
  run_for(1s);
  EXPECT_TRUE(left.loss().any() && right.loss().any());
  const std::vector<Duration> times = run_for(2s);
  EXPECT_LT(times[times.size() * 99 / 100], 10 * kRoundTrip);

  set_loss(0);
  run_for(10s);
  EXPECT_FALSE(left.loss().any() || right.loss().any());
  EXPECT_EQ(probes_per_strip(1s), 0);
}

TEST_P(Exchange, ACleanRateLimitedLinkDrawsAlmostNoProbes) {
  connect({.bytes_per_second = 1e6}, 10us);  // a strip takes 33 ms, on a path whose minimum round trip is 20 us
  EXPECT_LT(probes_per_strip(10s), 0.05);
  EXPECT_FALSE(left.loss().any());
}

TEST_P(Exchange, ALostRetransmissionIsHedgedOnTheOtherPath) {
  connect({});
  run_for(100ms);
  world.tcp(0).lose_until[0] = world.now + 1s;
  EXPECT_LT(step(), 100ms);
  EXPECT_EQ(left.counters().hedges.get(), 1U);
}

TEST_P(Exchange, ADeadPathDoesNotCostEachEndALongTimeoutInTurn) {
  connect({});
  run_for(100ms);
  world.run_for(200ms);
  world.tcp(0).lose_until = {kNever, kNever};
  const Time began = world.now;
  for (Process* sender : {&left, &right}) {
    const Record& strip = sender->issue(kStream, 0, kStrip);
    EXPECT_TRUE(world.run([&] { return strip.updated; }, began + 10s));
  }
  EXPECT_LT(world.now - began, 90ms);
}

TEST_P(Exchange, OnceOneEndHasFoundADeadPathTheOtherAvoidsIt) {
  connect({});
  run_for(100ms);
  world.run_for(200ms);
  world.tcp(0).lose_until = {kNever, kNever};
  const Record& there = left.issue(kStream, 0, kStrip);
  EXPECT_TRUE(world.run([&] { return there.updated; }, world.now + 10s));
  const Record& back = right.issue(kStream, 0, kStrip);
  EXPECT_TRUE(world.run([&] { return back.updated; }, world.now + 2 * kRoundTrip));
  EXPECT_EQ(right.counters().hedges.get() + right.counters().probes.get(), 0U);
}

TEST_P(Exchange, TheNextStripExposesTheFirstLossAfterACleanSpell) {
  connect({});
  run_for(5s);
  const Time began = world.now;
  world.tcp(0).lose_until[0] = world.now + 1ns;  // every packet of one strip, so that none shows the loss of another
  const Record& lost = left.issue(kStream, 0, kStrip);
  const Record& back = right.issue(kStream, 0, kStrip);
  EXPECT_TRUE(world.run([&] { return back.updated; }, began + 10s));
  left.issue(kStream, 0, kStrip);
  EXPECT_TRUE(world.run([&] { return lost.updated; }, began + 10s));
  EXPECT_LT(world.now - began, 2 * kRoundTrip + 100us);
  EXPECT_EQ(left.counters().probes.get(), 0U);
}

// One sender, on paths whose faults are staged by hand.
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

  // Stalls the path, sends a strip into it, and returns how long the link takes to probe.
  Duration time_to_probe(PathId path, bool quiet = false) {
    const Time began = world.now;
    world.pipe(path, 0).stalled_until = kNever;
    sender.issue(kStream, 0, kStrip);
    if (quiet) sender.begin_quiet(kStream);
    const uint64_t before = sender.counters().probes.get();
    EXPECT_TRUE(world.run([&] { return sender.counters().probes.get() != before; }, began + 10s));
    return world.now - began;
  }

  // As if other links of the process had just lost one packet in a hundred.
  void observe_loss() { sender.loss().add(1000, 10, world.now); }

  World world{1, 0};
  Process& sender = world.side(0);
};

// These bounds are literal, so that a longer delay in thresholds.h cannot loosen them.
TEST_F(LossTimers, WithoutLossAProbeWaitsOutTheAcknowledgementDelayAndNoLonger) {
  const Duration took = time_to_probe(world.open({}, 0));
  EXPECT_GT(took, 40ms);
  EXPECT_LT(took, 40200us);
}

TEST_F(LossTimers, OldProgressDoesNotDelayTheFirstProbeInALongWhile) {
  const PathId path = world.open({}, 0);
  for (int step = 0; step < 50; ++step) send_strip([] {});
  const Duration took = time_to_probe(path);  // a quiet is expected, so the strip asks for its acknowledgement
  EXPECT_GT(took, 8ms);
  EXPECT_LT(took, 8200us);
}

TEST_F(LossTimers, AQuietDoesNotWaitOutTheAcknowledgementDelay) {
  const PathId path = world.open({.latency = 2ms}, 0);
  for (int step = 0; step < 50; ++step) send_strip([] {});
  EXPECT_LT(time_to_probe(path, true), 12200us);  // a round trip, and 8 ms for the peer to read
}

TEST_F(LossTimers, LossOnOneLinkShortensTheTimerOfAnother) {
  const PathId path = world.open({}, 0);
  observe_loss();
  EXPECT_LT(time_to_probe(path), 350us);
}

TEST_F(LossTimers, LossThatThePeerReportsShortensTheTimer) {
  const PathId path = world.open({}, 0);
  world.side(1).loss().add(1000, 10, world.now);
  send_strip([] {});
  EXPECT_LT(time_to_probe(path), 350us);
}

TEST_F(LossTimers, UnderLossAFarPeerThatAnswersAFewRoundTripsLateIsNotProbed) {
  const PathId path = world.open({.latency = 1ms}, 0);
  observe_loss();
  const Duration took = time_to_probe(path);
  EXPECT_GT(took, 10ms);
  EXPECT_LT(took, 14ms);
}

TEST_F(LossTimers, AnAcknowledgementThatWasHeldIsNotTakenForALongRoundTrip) {
  world.open({.latency = 1ms}, 0);
  for (int step = 0; step < 30; ++step) {
    sender.issue(kStream, 0, kStrip);
    world.run_for(100ms);
  }
  EXPECT_FALSE(sender.link().in_flight());
  EXPECT_LT(sender.link().recovery().rtt().upper_bound(), 2200us);
}

TEST_F(LossTimers, APeerThatStallsOnceDoesNotSlowTheRepairOfALoss) {
  const PathId path = world.open({.jitter = 1ns}, 0);
  for (int step = 0; step < 20; ++step) send_strip([] {});
  observe_loss();
  send_strip([&] { world.side(1).paused_until = world.now + 100ms; });
  EXPECT_LT(send_strip([&] { world.pipe(path, 0).lose_frames(); }), 1ms);
}

TEST_F(LossTimers, APeerThatIsOftenBusyDelaysTheRepairOfALossByNoMoreThanItself) {
  const PathId path = world.open({.jitter = 1ns}, 0);
  observe_loss();
  for (int step = 0; step < 40; ++step) send_strip([&] { world.side(1).paused_until = world.now + 4ms; });
  EXPECT_LT(send_strip([&] { world.pipe(path, 0).lose_frames(); }), 4400us);
}

// The kernel acknowledges a packet without waiting for the peer to read it.
TEST_F(LossTimers, UnderLossANearPeerThatIsSlowToReadIsProbedWellBeforeItsUsualAnswer) {
  const PathId path = world.open({}, 0);
  observe_loss();
  for (int step = 0; step < 40; ++step) send_strip([&] { world.side(1).paused_until = world.now + 4ms; });
  const Duration took = time_to_probe(path);
  EXPECT_GT(took, 500us);  // the timeout still grows with the round trip
  EXPECT_LT(took, 1500us);
}

TEST_F(LossTimers, APeerThatIsNoLongerBusySoonStopsDelayingTheRepairOfALoss) {
  const PathId path = world.open({.jitter = 1ns}, 0);
  observe_loss();
  for (int step = 0; step < 40; ++step) send_strip([&] { world.side(1).paused_until = world.now + 4ms; });
  for (int step = 0; step < 35; ++step) send_strip([] {});
  EXPECT_LT(send_strip([&] { world.pipe(path, 0).lose_frames(); }), 1ms);
}

TEST_F(LossTimers, AStallThatEndsOnOnePathBeforeTheOtherIsNotTakenForLoss) {
  const PathId path = world.open({}, 0);
  const PathId other = world.open({}, 1);
  send_strip([&] {
    world.pipe(other, 0).stalled_until = world.now + 100ms;
    world.pipe(path, 0).stalled_until = world.now + 101ms;
  });
  ASSERT_EQ(sender.counters().hedges.get(), 1U);
  EXPECT_FALSE(sender.loss().any() || world.side(1).loss().any());
  EXPECT_GT(time_to_probe(path), 8ms);
}

TEST_F(LossTimers, APathThatReordersIsNotTakenForOneThatLoses) {
  world.open({.jitter = 5ms}, 0);
  for (int step = 0; step < 300; ++step) send_strip([] {});
  EXPECT_LT(sender.counters().retransmits.get(), 10U);
}

TEST_F(LossTimers, APathThatCannotRepairItselfAsksForAnotherButABusyPeerDoesNot) {
  const PathId path = world.open({}, 0);
  const auto needs_new_path = [&] { return sender.link().recovery().needs_new_path(); };
  observe_loss();
  world.side(1).paused_until = world.now + 300ms;
  sender.issue(kStream, 0, kStrip);
  EXPECT_FALSE(world.run(needs_new_path, world.now + 400ms));

  time_to_probe(path);
  EXPECT_TRUE(world.run(needs_new_path, world.now + 5ms));
  world.open({}, 1);
  EXPECT_FALSE(world.run(needs_new_path, world.now + 1s));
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
