// A link that carries bytes makes progress, sends none of them twice, and leaves a full link to TCP.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr StreamId kStream = kFirstContextStream;
constexpr Intent kLongPut{.bytes = 200 * kKiB, .width = 8};

class SlowLink : public testing::Test {
 protected:
  // Lets so many more bytes of the sender's traffic arrive, and then stalls the path.
  void stall_after(PathId path, size_t bytes) {
    world.pipe(path, 0).stalled_until = {};
    world.now += 1ms;
    receiver.read(path, bytes, true);
    world.pipe(path, 0).stalled_until = kNever;
  }
  bool lands(const Record& put, Duration within) {
    return world.run([&] { return put.updated; }, world.now + within);
  }
  // The agent renews its evidence at each review.
  void stay_slow(Duration span) {
    for (const Time end = world.now + span; world.now < end; world.run_for(100ms))
      sender.link().congestion().on_slow_path(1ms, world.now);
  }
  void TearDown() override { world.checker.check_untouched(); }

  World world{1, 0};
  Process& sender = world.side(0);
  Process& receiver = world.side(1);
};

TEST_F(SlowLink, AfterAResetOnlyTheRestOfAFragmentIsSent) {
  const PathId path = world.open({}, 0);
  const Record& put = sender.issue(kStream, 0, kLongPut);
  stall_after(path, sizeof(Header) + 150 * kKiB + 3);
  world.reset(path, 0, 0s);
  world.open({}, 1);
  ASSERT_TRUE(lands(put, 10ms));
  EXPECT_EQ(sender.counters().retransmitted_bytes.get(), 50 * kKiB);
}

TEST_F(SlowLink, AFragmentThatCameWholeBeforeAResetIsNotSentAgain) {
  const PathId path = world.open({}, 0);
  const Record& put = sender.issue(kStream, 0, kLongPut);
  ASSERT_TRUE(lands(put, 10ms));
  ASSERT_TRUE(sender.link().in_flight()) << "its acknowledgement is held";
  world.reset(path, 0, 0s);
  world.open({}, 1);
  EXPECT_TRUE(world.run([&] { return !sender.link().in_flight(); }, world.now + 10ms));
  EXPECT_EQ(sender.counters().retransmitted_bytes.get(), 0U);
}

TEST_F(SlowLink, APutLandsOverPathsThatEachCarryASmallPartOfAFragment) {
  const Record& put = sender.issue(kStream, 0, {.bytes = 1 * kMiB, .width = 8});
  size_t paths = 0;
  for (; !put.updated && paths < 100; ++paths) {
    const PathId path = world.open({.capacity = 64 * kKiB}, 0);
    world.pipe(path, 0).stalled_until = kNever;
    for (size_t left = 20 * kKiB, turns = 0; left != 0 && turns < 10; ++turns) {
      world.run_for(100us);
      const size_t bytes = std::min(left, world.pipe(path, 0).unread());
      stall_after(path, bytes);
      receiver.service();
      left -= bytes;
    }
    world.reset(path, 1, 0s);
  }
  EXPECT_LE(paths, 60U) << "52 would carry its bytes once";
}

TEST_F(SlowLink, ACopyBeginsWhereThePeersEndsAndSupersedesTheStalledPath) {
  const PathId path = world.open({}, 0);
  world.open({}, 1);
  const Record& put = sender.issue(kStream, 0, kLongPut);
  stall_after(path, sizeof(Header) + 150 * kKiB);
  ASSERT_TRUE(lands(put, 100ms));
  EXPECT_EQ(sender.counters().retransmitted_bytes.get(), 50 * kKiB);
  EXPECT_TRUE(world.run([&] { return sender.link().recovery().is_superseded(path); }, world.now + 1ms));
}

TEST_F(SlowLink, UnderCongestionAStallDrawsNoCopyNoPathAndFewProbes) {
  const PathId path = world.open({}, 0);
  const PathId other = world.open({}, 1);
  const Record& put = sender.issue(kStream, 0, kLongPut);
  stall_after(path, 10 * kKiB);
  stay_slow(1500ms);
  world.pipe(other, 0).stalled_until = kNever;
  stay_slow(1500ms);
  EXPECT_EQ(sender.counters().retransmits.get(), 0U);
  EXPECT_FALSE(sender.link().recovery().needs_new_path());
  EXPECT_LE(sender.counters().probes.get(), 12U);
  world.pipe(path, 0).stalled_until = {};
  EXPECT_TRUE(lands(put, 10ms));
}

TEST_F(SlowLink, ADeadPathIsLeftSoonAfterTheLastSignOfCongestion) {
  const PathId path = world.open({}, 0);
  world.open({}, 1);
  const Record& put = sender.issue(kStream, 0, kLongPut);
  stall_after(path, 10 * kKiB);
  stay_slow(500ms);
  EXPECT_TRUE(lands(put, 1100ms));
}

TEST_F(SlowLink, ACrowdedPeerIsWaitedForButNotForEver) {
  const PathId path = world.open({}, 0);
  world.open({}, 1);
  receiver.shared().crowded = true;
  world.pipe(path, 0).stalled_until = kNever;
  const Record& put = sender.issue(kStream, 0, kLongPut);
  EXPECT_FALSE(lands(put, 3s));
  EXPECT_TRUE(lands(put, 2s));
}

TEST_F(SlowLink, AStallAmongPromptFragmentsIsNoCongestion) {
  const PathId path = world.open({}, 0);
  world.open({}, 1);
  receiver.shared().crowded = true;
  sender.issue(kStream, 0, kLongPut);
  world.run_for(100ms);
  const Record& put = sender.issue(kStream, 0, kLongPut);
  stall_after(path, 10 * kKiB);
  sender.link().congestion().on_slow_path(1ms, world.now);
  EXPECT_TRUE(lands(put, 100ms));
}

TEST_F(SlowLink, AStalledSenderLearnsWhenItsMachinesLargePacketsLastArrived) {
  const PathId path = world.open({}, 0);
  world.open({}, 1);
  receiver.shared().crowded = true;
  const Record& put = sender.issue(kStream, 0, kLongPut);
  stall_after(path, 10 * kKiB);
  world.run_for(500ms);
  EXPECT_EQ(sender.link().large_packets().delivered_at(), Time());
  const Time arrived = world.now;
  receiver.link().large_packets().on_arrival(arrived);
  world.run_for(1s);
  EXPECT_LT(std::chrono::abs(sender.link().large_packets().delivered_at() - arrived), 1ms);
  EXPECT_TRUE(lands(put, 5s));
}

TEST_F(SlowLink, AFrameThatSkipsBytesWhichHaveNotComeIsRefused) {
  const PathId path = world.open({}, 0);
  const PathId other = world.open({}, 1);
  sender.issue(kStream, 0, kLongPut);
  Header header;
  copy_bytes(world.pipe(path, 0).read(sizeof header, world.now + 1ms), writable_bytes_of(header));
  Header skipping = header;
  skipping.skip = 1;
  EXPECT_THROW(receiver.link().on_bytes(other, bytes_of(skipping), world.now), MalformedFrame);
  receiver.link().on_path_down(other);
  receiver.link().on_bytes(path, bytes_of(header), world.now);
  EXPECT_THROW(receiver.link().on_bytes(other, bytes_of(skipping), world.now), MalformedFrame);
}

}  // namespace
}  // namespace halyard::sim
