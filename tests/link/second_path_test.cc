// The strips of a halo take the two best paths in turn.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr Intent kOnBest{.bytes = 20 * kKiB, .width = 8};
constexpr Intent kOnSecond{.bytes = 20 * kKiB, .width = 8, .use_second_path = true};

class SecondPath : public testing::Test {
 protected:
  const Record& send(const Intent& intent) { return world.side(0).issue(kFirstContextStream, 0, intent); }
  bool carries_something(PathId path) { return world.pipe(path, 0).unread() != 0; }

  World world{1, 0};
  const PathId first = world.open({}, 0);
  const PathId second = world.open({}, 1);
};

TEST_F(SecondPath, CarriesOnlyThePutsThatAskForIt) {
  send(kOnSecond);
  EXPECT_FALSE(carries_something(first));
  EXPECT_TRUE(carries_something(second));
  world.run_for(200ms);
  send(kOnBest);
  EXPECT_TRUE(carries_something(first));
  EXPECT_FALSE(carries_something(second));
}

TEST_F(SecondPath, IsNotUsedUnderHeavyLoss) {
  world.side(0).loss().add(1000, 10, world.now);
  send(kOnSecond);
  EXPECT_FALSE(carries_something(second));
}

TEST_F(SecondPath, InTurnWithTheFirstLetsNoTimerOfAnExchangeFallDue) {
  for (int step = 0; step < 100; ++step) {
    for (const int side : {0, 1})
      world.side(side).issue(kFirstContextStream, 0, (step + side) % 2 ? kOnBest : kOnSecond);
    world.run_for(5ms);
    for (const int side : {0, 1}) ASSERT_GT(world.side(side).link().due(), world.now + 10ms) << step;
  }
}

TEST(SecondPathWithSmallPackets, IsNotUsedUnderLightLossEither) {
  World world{1, 0};
  for (const uint32_t order : {0, 1}) world.open({.tcp = {.mtu = 1500}}, order);
  for (int step = 0; step < 5; ++step) {
    world.side(0).issue(kFirstContextStream, 0, kOnBest);
    world.run_for(200ms);
  }
  world.side(0).loss().add(1000, 1, world.now);
  world.side(0).issue(kFirstContextStream, 0, kOnSecond);
  EXPECT_EQ(world.pipe(1, 0).unread(), 0U);
}

TEST_F(SecondPath, IsLeftWhenItIsDead) {
  world.pipe(second, 0).stalled_until = kNever;
  const Record& strip = send(kOnSecond);
  EXPECT_TRUE(world.run([&] { return strip.updated; }, world.now + 200ms));
}

// An exchange in lock-step over modelled TCP, in which each end may be a step ahead.
class StripsInTurn : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 2ms;

  StripsInTurn() {
    for (const uint32_t order : {0, 1}) world.open({.latency = kRoundTrip / 2, .tcp = {.mtu = 60'000}}, order);
    run(50);
  }

  // Each step's work takes from 0.1 ms to `most_work`. Returns the longest time that any strip took.
  Duration run(size_t steps, Duration most_work = 100us) {
    const size_t end = sent[0].size() + steps;
    std::array<Time, 2> ready{kNever, kNever};
    Duration longest{};
    while (arrived[0] < end || arrived[1] < end) {
      for (const int side : {0, 1}) {
        for (size_t& count = arrived[side]; count < sent[side].size() && sent[side][count].first->updated; ++count)
          longest = std::max(longest, world.now - sent[side][count].second);
        const size_t step = sent[side].size();
        if (step == end || arrived[1 - side] < step) continue;
        if (ready[side] == kNever) ready[side] = world.now + 100us + world.dice.up_to(most_work - 100us);
        if (world.now < ready[side]) continue;
        ready[side] = kNever;
        const Intent strip{.bytes = 2 * kKiB, .width = 8, .use_second_path = (step + side) % 2 == 1, .in_turn = true};
        sent[side].emplace_back(&world.side(side).issue(kFirstContextStream, 0, strip), world.now);
      }
      world.run_for(50us);
      if (world.now > Time(2h)) return ADD_FAILURE(), longest;
    }
    return longest;
  }

  const Counters& counters() { return world.side(0).counters(); }

  World world{1, 0};
  std::array<std::vector<std::pair<const Record*, Time>>, 2> sent;
  std::array<size_t, 2> arrived{};
};

TEST_F(StripsInTurn, TheNextOneShowsALossWithNoTimerAndBothPathsAreThenUsedAgain) {
  world.tcp(0).lose_next[0] = 1;
  EXPECT_LT(run(10), 3 * kRoundTrip);
  EXPECT_EQ(counters().hedges.get(), 1U);
  const uint32_t packets = world.tcp(0).stats(0).packets;
  run(10);
  EXPECT_EQ(world.tcp(0).stats(0).packets, packets + 5);
}

TEST_F(StripsInTurn, ADeadPathCostsOneCopyAndNoTimeout) {
  world.tcp(0).lose_until = {kNever, kNever};
  EXPECT_LT(run(100), 3 * kRoundTrip);
  EXPECT_EQ(counters().hedges.get(), 1U);
}

TEST_F(StripsInTurn, UnevenStepsDrawNoPacketsOfTheirOwn) {
  run(200, 16ms);
  EXPECT_EQ(counters().hedges.get() + counters().probes.get() + counters().acks.get(), 0U);
}

TEST_F(StripsInTurn, NorDoTheyUnderLightLoss) {
  run(30, 16ms);
  for (int round = 0; round < 4; ++round) {
    world.side(0).loss().add(1000, 1, world.now);
    run(50, 16ms);
  }
  ASSERT_TRUE(world.side(0).loss().any());
  EXPECT_EQ(counters().hedges.get() + counters().probes.get() + counters().acks.get(), 0U);
}

TEST_F(StripsInTurn, SlowStepsKeepToOnePathAndDrawNoPacketsOfTheirOwn) {
  const auto own_packets = [&] { return counters().hedges.get() + counters().probes.get() + counters().acks.get(); };
  run(30, 60ms);
  const uint64_t before = own_packets();
  const uint32_t on_second = world.tcp(1).stats(0).packets;
  run(200, 60ms);
  EXPECT_EQ(own_packets(), before);
  EXPECT_EQ(world.tcp(1).stats(0).packets, on_second);
}

TEST_F(StripsInTurn, SlowStepsLeaveADeadPathWithinAFewSteps) {
  run(30, 60ms);
  world.tcp(0).lose_until = {kNever, kNever};
  EXPECT_LT(run(50, 60ms), kMaxStripAckDelay + 2 * kMaxAckDelay);
}

TEST_F(StripsInTurn, UnderLightLossTheLastOneIsStillProbedEarly) {
  world.side(0).loss().add(1000, 1, world.now);
  world.tcp(0).lose_next[0] = 1;
  EXPECT_LT(run(1), 10 * kRoundTrip);
}

}  // namespace
}  // namespace halyard::sim
