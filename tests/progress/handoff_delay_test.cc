#include "agent/handoff_delay.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

using thresholds::kHandoffMemory;
using thresholds::kLongHandoff;
using thresholds::kShortHandoff;

constexpr Time kStart{10s};

TEST(HandoffDelay, IsShortOnlyForAWhileAfterItWasNeeded) {
  HandoffDelay delay;
  EXPECT_EQ(delay.length(kStart), kLongHandoff);
  delay.on_needed(kStart);
  EXPECT_EQ(delay.length(kStart), kShortHandoff);
  EXPECT_EQ(delay.length(kStart + 1s), kLongHandoff);
}

TEST(HandoffDelay, IsZeroForAProgramThatCallsAsSoonAsALateDeliveryIsMadeAndThenIsTriedShort) {
  HandoffDelay delay;
  delay.on_call(kStart);
  delay.on_late_delivery(kStart + 7990us, kStart + 8ms);
  delay.on_call(kStart + 8010us);
  EXPECT_EQ(delay.length(kStart + 9ms), 0s);
  EXPECT_EQ(delay.length(kStart + 9ms + kHandoffMemory), kShortHandoff);
}

TEST(HandoffDelay, IsKeptForAProgramThatGoesOnComputing) {
  HandoffDelay delay;
  delay.on_call(kStart);
  delay.on_late_delivery(kStart + 990us, kStart + 1ms);
  delay.on_call(kStart + 3ms);
  EXPECT_EQ(delay.length(kStart + 3ms), kLongHandoff);
}

TEST(HandoffDelay, IsKeptForAProgramThatNeverStopsSending) {
  HandoffDelay delay;
  delay.on_call(kStart);
  delay.on_late_delivery(kStart + 40us, kStart + 50us);
  delay.on_call(kStart + 60us);
  EXPECT_EQ(delay.length(kStart + 60us), kLongHandoff);
}

TEST(HandoffDelay, GrowsWithTheTimeForWhichASenderWasLockedOutUntilItsNextWait) {
  HandoffDelay delay;
  delay.on_call(kStart);
  delay.on_needed(kStart);  // as a held batch does
  delay.on_late_delivery(kStart + 10us, kStart + 710us);
  delay.on_call(kStart + 720us);
  EXPECT_EQ(delay.length(kStart + 720us), 700us * thresholds::kSendingPerPoll);
  delay.on_wait_ended(kStart + 2ms);
  EXPECT_EQ(delay.length(kStart + 2ms), kShortHandoff);
}

}  // namespace
}  // namespace halyard
