// A burst of packets is read once, when it is whole.
#include "agent/read_delay.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

constexpr size_t kPacket = 8948;

class DelayedRead : public testing::Test {
 protected:
  DelayedRead() { delay.on_read(64 * kKiB, false); }

  bool waits_with(size_t bytes) {
    return delay.should_wait([&] { return ++system_calls, bytes; }, now);
  }

  ReadDelay delay{kPacket, 500us};
  Time now{1h};
  int system_calls = 0;
};

TEST_F(DelayedRead, WaitsForTheShortPacketThatEndsAWrite) {
  EXPECT_TRUE(waits_with(2 * kPacket));
  EXPECT_TRUE(waits_with(7 * kPacket));
  EXPECT_TRUE(delay.is_waiting(now));
  EXPECT_FALSE(waits_with(64 * kKiB));
  EXPECT_FALSE(delay.is_waiting(now));
}

TEST_F(DelayedRead, EndsAfterOneRoundTripThoughPacketsKeepComing) {
  for (size_t packets = 1; packets <= 5; ++packets, now += 100us) EXPECT_TRUE(waits_with(packets * kPacket));
  EXPECT_EQ(delay.due(), now);
  EXPECT_FALSE(delay.is_waiting(now));
  EXPECT_FALSE(waits_with(6 * kPacket));
}

TEST_F(DelayedRead, DoesNotHoldUpAStreamOrTheEndOfAConnection) {
  EXPECT_FALSE(waits_with(11 * kPacket));
  EXPECT_FALSE(waits_with(0));
}

TEST_F(DelayedRead, CostsShortMessagesNoSystemCall) {
  delay.on_read(100, true);
  EXPECT_TRUE(waits_with(kPacket));
  EXPECT_FALSE(waits_with(kPacket + 100));
  delay.on_read(100, false);
  system_calls = 0;
  EXPECT_FALSE(waits_with(kPacket));
  EXPECT_EQ(system_calls, 0);
}

TEST_F(DelayedRead, IsOffForSmallPackets) {
  delay = {1448, 500us};
  delay.on_read(64 * kKiB, false);
  EXPECT_FALSE(waits_with(1448));
}

}  // namespace
}  // namespace halyard
