#include "halo/compression_policy.h"

#include <algorithm>

#include "halo/thresholds.h"

namespace halyard {

using namespace thresholds;

void CompressionPolicy::TrimmedMean::add(float value) {
  sum += value;
  ++count;
  if (value > greatest[1]) greatest = {std::max(value, greatest[0]), std::min(value, greatest[0])};
}

uint32_t CompressionPolicy::epoch() const { return step_ / kEpochSteps; }

// The present choice, raw or compressed, is measured in every epoch: briefly before a trial, and otherwise for half the
// epoch.
CompressionPolicy::Window CompressionPolicy::usual_window() const {
  const uint64_t first = kStepsToSettleCompressed;
  return {first, in_trial() ? first + kTrialSteps : kEpochSteps / 2, gossip_.plan.compress != 0};
}

CompressionPolicy::Window CompressionPolicy::trial_window() const {
  const Window usual = usual_window();
  const uint64_t first = usual.end + (usual.compress ? kStepsToSettleRaw : kStepsToSettleCompressed);
  return {first, first + kTrialSteps, !usual.compress};
}

bool CompressionPolicy::compresses() const {
  const uint64_t place = step_ % kEpochSteps;
  if (!in_trial() || place < usual_window().end) return gossip_.plan.compress;
  const Window trial = trial_window();
  if (place < trial.end && gossip_.cost[trial.compress] == 0) return trial.compress;
  return after_trial().compress;  // by the figures so far, which are usually final
}

void CompressionPolicy::merge(const Gossip& other) {
  gossip_.plan = std::max(gossip_.plan, other.plan);
  for (const size_t way : {0, 1}) gossip_.cost[way] = std::max(gossip_.cost[way], other.cost[way]);
}

void CompressionPolicy::on_step(Duration period, Duration exchanging) {
  // A program that paces itself has the same period with and without compression. The time that it spends exchanging
  // then decides.
  const float cost = std::chrono::duration<float>(period + exchanging).count();
  const uint64_t place = step_ % kEpochSteps;
  const Window window = in_trial() && place >= usual_window().end ? trial_window() : usual_window();
  if (place == window.first) measured_ = {};
  measured_.add(cost);
  // A few steps show a clear loss. The first member to report ends the trial for all. The first trial is never
  // cut short, since its steps may still be slow from the job's start.
  const bool usual = gossip_.plan.compress != 0;
  const bool is_lost = window.compress != usual && epoch() != 0 && place + 1 == window.first + kShortTrialSteps &&
                       measured_.mean() > kDecisiveGain * gossip_.cost[usual];
  if (place + 1 == window.end || is_lost)
    gossip_.cost[window.compress] = std::max(gossip_.cost[window.compress], measured_.mean());

  if (place + 1 == kEpochSteps) gossip_ = {in_trial() ? after_trial() : after_quiet_epoch()};
  ++step_;
}

CompressionPolicy::Plan CompressionPolicy::after_trial() const {
  const Plan& plan = gossip_.plan;
  const auto [raw, compressed] = gossip_.cost;
  const bool winner = compressed * kLeastGain < raw;
  const bool decisive = std::max(raw, compressed) > kDecisiveGain * std::min(raw, compressed);
  const auto next = [&](uint32_t gap, bool compress, bool challenged) {
    return Plan{epoch() + gap, epoch(), 0, gossip_.cost[!compress], compress, challenged};
  };
  if (winner == plan.compress) {
    const uint32_t gap = kTrialGapGrowth * std::max<uint32_t>(epoch() - plan.last_trial, decisive ? 2 : 1);
    return next(std::min(gap, kLongestTrialGapEpochs), winner, false);
  }
  if (decisive || plan.challenged) return next(2, winner, false);  // a change is checked again soon
  return next(1, plan.compress, true);
}

CompressionPolicy::Plan CompressionPolicy::after_quiet_epoch() const {
  Plan plan = gossip_.plan;
  const float cost = gossip_.cost[plan.compress != 0];
  if (plan.usual_cost == 0) plan.usual_cost = cost;
  // What slows this choice hardly speeds up the other, which therefore cannot win until this one is the slower.
  const bool has_risen = cost > std::max(kChangeThatForcesATrial * plan.usual_cost, plan.other_cost);
  if (has_risen || kChangeThatForcesATrial * cost < plan.usual_cost)
    plan.next_trial = std::min(plan.next_trial, std::max(epoch() + 1, plan.last_trial + kShortestForcedGapEpochs));
  return plan;
}

}  // namespace halyard
