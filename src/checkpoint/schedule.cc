#include "checkpoint/schedule.h"

#include <algorithm>
#include <cmath>

namespace halyard::checkpoint {
namespace {

// The estimate falls quickly when failures come, and rises slowly while they do not.
double seconds_between_failures(const Hazard& hazard, double seen) {
  const double longest = in_seconds(hazard.stated.value_or(kLongestTimeBetweenFailures));
  const double assumed = hazard.stated ? longest : std::min(longest, in_seconds(kAssumedLifeOfHost) / hazard.hosts);
  const auto weighing = [&](double weight) { return (weight * assumed + seen) / (weight + hazard.failures); };
  return std::min({longest, weighing(kAssumptionWeight), weighing(1)});
}

}  // namespace

Timings TimingSums::merged_with(Timings greatest) const {
  if (members == 0) return greatest;
  greatest.cost = std::max(cost / members, std::min(greatest.floor, greatest.cost));
  greatest.save = save / members;
  return greatest;
}

Duration choose_interval(const Timings& timings, const Hazard& hazard) {
  if (timings.cost == 0) return kFirstInterval;
  const double between_failures = seconds_between_failures(hazard, in_seconds(Duration(timings.elapsed)));
  const Duration best(std::llround(1e9 * std::sqrt(2 * in_seconds(Duration(timings.cost)) * between_failures)));
  return std::max(best, kMinIntervalInSaves * Duration(timings.save));
}

uint64_t choose_turn(uint64_t known, Duration step, Duration longest_wait) {
  for (const int64_t turn : kPreferredTurns)
    if (turn % known == 0 && step <= longest_wait / (turn - 1)) return turn;
  return known;
}

void Schedule::on_save_began(uint64_t steps, Time now) {
  const bool has_steps = saved_.time != kNever && steps > saved_.steps;
  undisturbed_step_ = has_steps ? (now - saved_.time) / static_cast<int64_t>(steps - saved_.steps) : 0s;
  save_began_ = {now, steps};
}

void Schedule::on_saved(Duration processor_time, uint64_t steps, Time now) {
  saved_ = {now, steps};
  const Duration took = now - save_began_.time;
  timings_.save = took.count();

  // The delay includes what the network and the other members lost, and can be ten times the processor time. It is
  // noisy, so the processor time is its floor, and stands in for it until there are undisturbed steps to compare with.
  const Duration floor = std::max<Duration>(processor_time, 1ns);
  timings_.floor = floor.count();
  if (undisturbed_step_ == 0s) {
    if (samples_ == 0) timings_.cost = floor.count();
    return;
  }
  // The step that is under way counts as half done.
  const Duration useful = undisturbed_step_ * static_cast<int64_t>(2 * (steps - save_began_.steps) + 1) / 2;
  samples_ = std::min(samples_ + 1, kCostSamples);
  timings_.cost = (timings_.cost * (samples_ - 1) + std::max(floor, took - useful).count()) / samples_;
}

Duration Schedule::interval(const Timings& timings) const {
  Duration chosen = choose_interval(timings, hazard_);
  if (saved_.time != kNever) return chosen;
  for (uint32_t restarts = 1; restarts < hazard_.restarts_in_a_row && chosen > kFirstInterval; ++restarts)
    chosen = std::max(chosen / kHasteAfterNoSave, kFirstInterval);
  return chosen;
}

Timings Schedule::timings(Time now) const {
  Timings timings = timings_;
  timings.elapsed = (now - hazard_.began).count();
  timings.since_save = (now - save_began_.time).count();
  return timings;
}

}  // namespace halyard::checkpoint
