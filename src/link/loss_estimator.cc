#include "link/loss_estimator.h"

#include <cmath>

namespace halyard {

void LossEstimator::add(uint64_t packets, uint64_t lost, Time now) {
  advance(now);
  packets_ += static_cast<double>(packets);
  lost_ += static_cast<double>(lost);
  if (lost != 0) update();
}

void LossEstimator::add_sample(const LossSampler::Counts& counts, Duration min_round_trip, Time now) {
  advance(now);
  held_back_ += static_cast<double>(counts.lost);
  disorder_ += static_cast<double>(counts.disorder);
  const double least = min_round_trip > kNearRoundTrip ? 1 : kLeastLossesToNearPeer;
  const double enough = std::min<double>(least + 2 * disorder_, kLeastLossesDespiteReordering);
  add(counts.packets, any() || held_back_ >= enough ? std::lround(std::exchange(held_back_, 0)) : 0, now);
}

void LossEstimator::raise_to_report(Level level, Time now) {
  advance(now);
  reported_rate_ = std::max(reported_rate_, std::min(std::ldexp(kNegligibleLossRate, level - 1), kMaxLossRate) / 2);
  update();
}

void LossEstimator::decay(Time now) {
  constexpr double kForgotten = 64;  // more would change nothing, and could underflow in a program that traps that
  const double kept = std::exp(-std::min(in_seconds(now - decayed_at_) / in_seconds(kLossMemory), kForgotten));
  decayed_at_ = now;
  packets_ *= kept;
  // Saturating the count bounds the time to forget, and zeroing tiny values keeps denormal numbers out.
  lost_ = std::min(lost_ * kept, kMaxLossRate * std::max(packets_, kMinLossSamplePackets));
  for (double* value : {&held_back_, &disorder_, &reported_rate_}) *value *= kept;
  for (double* value : {&packets_, &lost_, &held_back_, &disorder_, &reported_rate_})
    if (*value < kNegligibleLossRate) *value = 0;
  update();
}

void LossEstimator::update() {
  const double measured = lost_ / std::max(packets_, kMinLossSamplePackets);
  rate_ = std::min(std::max(measured, reported_rate_), kMaxLossRate);
  level_ = rate_ < kNegligibleLossRate ? 0 : 1 + std::ilogb(rate_ / kNegligibleLossRate);
  const bool is_proved = measured >= kHeavyLossRate && lost_ >= kLeastLossesForHeavy;
  heavy_ = any() && (heavy_ || is_proved || reported_rate_ >= kHeavyLossRate);
}

}  // namespace halyard
