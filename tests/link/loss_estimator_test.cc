// What counts as a lost packet, and how the estimate of loss rises, spreads and decays.
#include "link/loss_estimator.h"

#include <cfenv>
#include <random>

#include <gtest/gtest.h>

#include "link/loss_sampler.h"

namespace halyard {
namespace {

constexpr Duration kNear = 20us;

class LossEstimate : public testing::Test {
 protected:
  // Sends 1,000 packets a second, and loses one in `period` of them, or none if that is 0.
  void run_for(Duration span, int period) {
    for (const Time end = now + span; now < end; now += 1ms) loss.add(1, period != 0 && ++sent % period == 0, now);
  }

  LossEstimator loss;
  Time now{1h};
  int sent = 0;
};

TEST_F(LossEstimate, ACleanHourDoesNotHideLossThatBeginsAfterIt) {
  run_for(1h, 0);
  run_for(1s, 100);
  EXPECT_TRUE(loss.heavy());
}

TEST_F(LossEstimate, ForgetsEvenTotalLossWithinTenSeconds) {
  run_for(60s, 1);
  run_for(10s, 0);
  EXPECT_FALSE(loss.any() || loss.heavy());
}

TEST_F(LossEstimate, ForgetsWhileNothingIsSent) {
  run_for(5s, 100);
  loss.advance(now + 10s);
  EXPECT_FALSE(loss.any());
}

TEST_F(LossEstimate, TenMinutesOfLightLossAreNeverTakenForHeavyLoss) {
  std::mt19937 random(1);
  for (const Time end = now + 10min; now < end; now += 2ms) {
    loss.add(1, random() % 1000 == 0, now);
    ASSERT_FALSE(loss.heavy());
  }
}

TEST_F(LossEstimate, OneEarlyLossIsNotHeavyLoss) {
  loss.add(2, 1, now);
  EXPECT_TRUE(loss.any());
  EXPECT_FALSE(loss.heavy());
}

TEST_F(LossEstimate, DoesNotBeginWithAFewRetransmissionsWhoseReportsMayHaveGoneMissing) {
  for (int second = 0; second < 60; ++second, now += 1s) {
    loss.add_sample({.packets = 1000, .lost = 1}, kNear, now);
    EXPECT_FALSE(loss.any());
  }
}

TEST_F(LossEstimate, BeginsWithOneRetransmissionToAFarPeer) {
  loss.add_sample({.packets = 1000, .lost = 1}, 2ms, now);
  EXPECT_TRUE(loss.any());
}

TEST_F(LossEstimate, NeedsMoreRetransmissionsToBeginWhereAnotherPathHasShownDisorder) {
  loss.add_sample({.packets = 100, .disorder = 7}, kNear, now);
  loss.add_sample({.packets = 1000, .lost = 11}, kNear, now);
  EXPECT_FALSE(loss.any());
  loss.add_sample({.packets = 1000, .lost = 11}, kNear, now);
  EXPECT_DOUBLE_EQ(loss.rate(), 22.0 / 2100);
}

TEST_F(LossEstimate, BeginsThoughDisorderNeverEnds) {
  for (const Time end = now + 500ms; now < end; now += 10ms)
    loss.add_sample({.packets = 100, .lost = 1, .disorder = 50}, kNear, now);
  EXPECT_TRUE(loss.heavy());
}

TEST_F(LossEstimate, CountsEachRetransmissionOnceItHasBegun) {
  loss.add_sample({.packets = 1000, .lost = 4}, kNear, now);
  loss.add_sample({.lost = 1, .disorder = 100}, kNear, now);
  EXPECT_DOUBLE_EQ(loss.rate(), 5.0 / 1000);
}

TEST_F(LossEstimate, TwoProcessesDoNotKeepEachOthersReportsAlive) {
  LossEstimator peer;
  peer.on_report(UINT8_MAX, now);  // a report from the network is not trusted to be in range
  EXPECT_TRUE(peer.any());
  for (const Time end = now + 10s; now < end; now += 1ms) {
    for (LossEstimator* each : {&loss, &peer}) each->advance(now);
    loss.on_report(peer.level(), now);
    peer.on_report(loss.level(), now);
  }
  EXPECT_FALSE(loss.any() || peer.any());
}

class LossSamples : public testing::Test {
 protected:
  // Returns the losses that the next sample confirms.
  uint64_t after(uint32_t retransmissions, uint32_t duplicates, uint64_t bytes_acked = 1000) {
    stats.retransmissions += retransmissions;
    stats.duplicates += duplicates;
    stats.bytes_acked += bytes_acked;
    return sampler.sample(stats).lost;
  }

  LossSampler sampler;
  PathStats stats;
};

TEST_F(LossSamples, CountARetransmissionOnceAtTheSampleAfterIt) {
  EXPECT_EQ(after(2, 0), 0U);
  EXPECT_EQ(after(0, 0), 2U);
  EXPECT_EQ(after(0, 0), 0U);
}

TEST_F(LossSamples, DoNotCountRetransmissionsThatAreReportedAsDuplicatesASampleLater) {
  EXPECT_EQ(after(1, 0), 0U);
  for (int sample = 0; sample < 10; ++sample) EXPECT_EQ(after(1, 1), 0U);
  EXPECT_EQ(after(0, 1), 0U);
  EXPECT_EQ(after(0, 0), 0U);
}

TEST_F(LossSamples, DoNotCountRetransmissionsOfPacketsThatWereOvertaken) {
  ++stats.reorderings;
  EXPECT_EQ(after(5, 4), 0U);
  EXPECT_EQ(after(1, 0), 0U);
  EXPECT_EQ(after(0, 0), 1U);
}

TEST_F(LossSamples, CountLossesOnAPathThatAlwaysReordersOnlyIfMostRetransmissionsAreNoDuplicates) {
  const auto lost_in_many_samples = [&](uint32_t duplicates_of_ten) {
    uint64_t lost = 0;
    for (int sample = 0; sample < 100; ++sample) ++stats.reorderings, lost += after(10, duplicates_of_ten);
    return lost;
  };
  EXPECT_EQ(lost_in_many_samples(6), 0U);
  EXPECT_GT(lost_in_many_samples(1), 700U);
}

TEST_F(LossSamples, DoNotCountRetransmissionsToAMachineThatIsPaused) {
  for (int sample = 0; sample < 5; ++sample) EXPECT_EQ(after(1, 0, 0), 0U);
  EXPECT_EQ(after(0, 5), 0U);
}

TEST_F(LossSamples, AreNotCancelledByEarlierDuplicatesThatTheNetworkMade) {
  after(0, 100);
  after(1, 0);
  EXPECT_EQ(after(0, 0), 1U);
}

TEST_F(LossSamples, CountNewDuplicatesAndReorderingsAsDisorder) {
  EXPECT_EQ(sampler.sample({.duplicates = 2}).disorder, 2U);
  EXPECT_EQ(sampler.sample({.duplicates = 3, .reorderings = 4}).disorder, 5U);
}

TEST_F(LossSamples, AllowForTotalsThatWrap) {
  sampler.sample({.packets = UINT32_MAX - 1});
  EXPECT_EQ(sampler.sample({.packets = 3}).packets, 5U);
}

// A program may trap these, and the library's threads inherit that.
TEST(LossEstimatorArithmetic, RaisesNoExceptionAfterAnySilence) {
  for (Duration silence = 1s; silence < 1000h; silence += silence / 100) {
    LossEstimator estimator;
    std::feclearexcept(FE_ALL_EXCEPT);
    estimator.add(1000, 1, Time(silence));
    estimator.add(1000, 1, Time(2 * silence));
    ASSERT_EQ(std::fetestexcept(FE_ALL_EXCEPT & ~FE_INEXACT), 0) << in_seconds(silence);
  }
}

}  // namespace
}  // namespace halyard
