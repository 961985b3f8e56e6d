#include "checkpoint/schedule.h"

#include <algorithm>
#include <cmath>

namespace halyard::checkpoint {

Duration choose_interval(const Timings& timings, Duration assumed) {
  if (timings.cost == 0) return kFirstInterval;
  const double seen = in_seconds(Duration(timings.elapsed));
  const double estimate = (kAssumptionWeight * in_seconds(assumed) + seen) / (kAssumptionWeight + timings.failures);
  const double between_failures = std::min(estimate, in_seconds(assumed));
  const Duration best(std::llround(1e9 * std::sqrt(2 * in_seconds(Duration(timings.cost)) * between_failures)));
  return std::max(best, kMinIntervalInSaves * Duration(timings.save));
}

void Schedule::start(const Timings& merged, Time now) {
  timings_ = merged;
  started_ = now;
  steps_ = 0;
  next_poll_ = poll_steps_ = 1;
  polled_ = saved_ = {};
  save_began_ = {now, 0};
}

bool Schedule::on_poll(const Timings* merged, Time now) {
  if (polled_.time != kNever) timings_.step = (now - polled_.time).count() / (steps_ - polled_.steps);
  polled_ = {now, steps_};

  bool is_due = false;
  if (merged) {
    // The merged timings are one poll old, so the length of a poll is added.
    is_due = Duration(merged->since_save + poll_steps_ * merged->step) >= choose_interval(*merged, assumed_);
    // A poll that outlasts its period delays the steps. Slower steps would then mean fewer of them between polls, until
    // every step waited for one.
    poll_period_ = std::clamp(kPollPeriodInPolls * Duration(merged->poll), kPollPeriod, kLongestPollPeriod);
    const uint64_t fitting = merged->step == 0 ? 1 : poll_period_.count() / merged->step;
    poll_steps_ = std::clamp<uint64_t>(fitting, 1, poll_steps_ * kMaxPollGrowth);
  }
  next_poll_ = steps_ + poll_steps_;
  return is_due;
}

std::optional<Duration> Schedule::poll_deadline() const {
  return poll_steps_ > 1 ? std::optional(kPollDeadlineInPeriods * poll_period_) : std::nullopt;
}

void Schedule::on_save_began(Time now) {
  const bool has_steps = saved_.time != kNever && steps_ > saved_.steps;
  undisturbed_step_ = has_steps ? (now - saved_.time) / static_cast<int64_t>(steps_ - saved_.steps) : 0s;
  save_began_ = {now, steps_};
}

void Schedule::on_saved(Duration processor_time, Time now) {
  saved_ = {now, steps_};
  const Duration took = now - save_began_.time;
  timings_.save = took.count();

  // The delay includes what the network and the other members lost, and can be ten times the processor time. It is
  // noisy, so the processor time is its floor, and stands in for it until there are undisturbed steps to compare with.
  const Duration floor = std::max<Duration>(processor_time, 1ns);
  if (undisturbed_step_ == 0s) {
    if (timings_.samples == 0) timings_.cost = floor.count();
    return;
  }
  const Duration delay = std::max(floor, took - undisturbed_step_ * static_cast<int64_t>(steps_ - save_began_.steps));
  timings_.samples = std::min(timings_.samples + 1, kCostSamples);
  timings_.cost = (timings_.cost * (timings_.samples - 1) + delay.count()) / timings_.samples;
}

Timings Schedule::timings(Time now) const {
  Timings timings = timings_;
  if (started_ == kNever) return timings;
  timings.elapsed += (now - started_).count();
  timings.since_save = (now - save_began_.time).count();
  return timings;
}

}  // namespace halyard::checkpoint
