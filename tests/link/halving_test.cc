// A put that needs two large packets goes as two halves, on two paths.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr StreamId kStream = kFirstContextStream;
constexpr size_t kPacket = 60'000;
constexpr Intent kStrip{.bytes = 64 * kKiB, .width = 8};

class Halving : public testing::Test {
 protected:
  Halving() {
    for (const int side : {0, 1}) world.side(side).link().set_packet_bytes(kPacket);
  }

  uint64_t fragments_of(const Intent& intent) {
    const uint64_t before = sender.counters().fragments_sent.get();
    sender.issue(kStream, 0, intent);
    return sender.counters().fragments_sent.get() - before;
  }
  void settle() { world.run_for(200ms); }

  World world{1, 0};
  Process& sender = world.side(0);
  const PathId first = world.open({}, 0);
  const PathId second = world.open({.latency = 40us}, 1);
};

TEST_F(Halving, GivesEachPathOnePacket) {
  sender.issue(kStream, 0, kStrip);
  for (const PathId path : {first, second}) {
    EXPECT_GT(world.pipe(path, 0).unread(), 0U);
    EXPECT_LE(world.pipe(path, 0).unread(), kPacket);
  }
}

TEST_F(Halving, HoldsTheSignalForWhicheverHalfIsLate) {
  for (const PathId late : {first, second}) {
    world.pipe(late, 0).stalled_until = world.now + 90us;
    const Record& strip = sender.issue(kStream, 0, kStrip);
    world.run_for(80us);
    EXPECT_FALSE(strip.updated);
    world.run_for(80us);
    EXPECT_TRUE(strip.updated);
    settle();
  }
}

TEST_F(Halving, GoesRoundADeadPath) {
  world.pipe(second, 0).stalled_until = kNever;
  const Record& strip = sender.issue(kStream, 0, kStrip);
  EXPECT_TRUE(world.run([&] { return strip.updated; }, world.now + 100ms));
  settle();
  EXPECT_EQ(fragments_of(kStrip), 1U);
}

TEST_F(Halving, DrawsNoAcknowledgementsInAnExchangeThoughTheHalvesCross) {
  const Counters& receiver = world.side(1).counters();
  const auto exchange = [&] {
    for (int step = 0; step < 50; ++step) {
      for (const int side : {0, 1}) world.side(side).issue(kStream, 0, kStrip);
      world.run_for(5ms);
    }
  };
  exchange();
  const uint64_t acks = receiver.acks.get();
  exchange();
  EXPECT_EQ(receiver.held_fragments.get(), 100U);
  EXPECT_EQ(receiver.acks.get(), acks);
}

TEST_F(Halving, IsNotForWhatFitsOnePacketOrOverflowsTwo) {
  for (const size_t bytes : {kPacket - sizeof(Header), 2 * kPacket}) {
    EXPECT_EQ(fragments_of({.bytes = bytes, .width = 8}), 1U) << bytes;
    settle();
  }
}

TEST_F(Halving, IsNotForAStream) {
  for (const uint64_t expected : {2, 2, 1, 1}) EXPECT_EQ(fragments_of(kStrip), expected);
}

TEST_F(Halving, IsNotForSmallPackets) {
  sender.link().set_packet_bytes(9000);
  EXPECT_EQ(fragments_of({.bytes = 16 * kKiB, .width = 8}), 1U);
}

}  // namespace
}  // namespace halyard::sim
