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
  delay.on_late_delivery(kStart + 8ms);
  delay.on_call(kStart + 8010us);
  EXPECT_EQ(delay.length(kStart + 9ms), 0s);
  EXPECT_EQ(delay.length(kStart + 9ms + kHandoffMemory), kShortHandoff);
}

TEST(HandoffDelay, IsKeptForAProgramThatGoesOnComputing) {
  HandoffDelay delay;
  delay.on_call(kStart);
  delay.on_late_delivery(kStart + 1ms);
  delay.on_call(kStart + 3ms);
  EXPECT_EQ(delay.length(kStart + 3ms), kShortHandoff);
}

TEST(HandoffDelay, IsKeptForAProgramThatNeverStopsSending) {
  HandoffDelay delay;
  delay.on_call(kStart);
  delay.on_late_delivery(kStart + 50us);
  delay.on_call(kStart + 60us);
  EXPECT_EQ(delay.length(kStart + 60us), kShortHandoff);
}

}  // namespace
}  // namespace halyard
