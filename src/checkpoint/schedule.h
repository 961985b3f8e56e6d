// When to save. It reads no clock and does no I/O.
//
// Members must save at the same step, but a collective call at each step would cost more than the checkpoints do. So
// every few steps they poll each other in the background, and each reads the result at the step at which it begins the
// next poll. They all read the same numbers at the same step, and so decide alike.
#pragma once

#include <algorithm>
#include <optional>

#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

// What a member has measured, in nanoseconds. Members merge these by taking the maximum of each field.
struct Timings {
  uint64_t step = 0;        // of one step, lately
  uint64_t poll = 0;        // from the start of the latest poll until its result came
  uint64_t cost = 0;        // by which a checkpoint delays the program; 0 until one has been measured
  uint64_t samples = 0;     // how many measurements `cost` is the average of
  uint64_t save = 0;        // from the start of the latest checkpoint until it was saved
  uint64_t since_save = 0;  // since the latest one began
  uint64_t elapsed = 0;     // since the job's first restore
  uint64_t failures = 0;    // a count, within that time
};

// Young's interval, the square root of twice the cost times the time between failures, which minimizes the sum of the
// time spent on checkpoints and on repeated steps.
// The time between failures starts as `assumed`, and falls if they come more often than that.
Duration choose_interval(const Timings& timings, Duration assumed);

class Schedule {
 public:
  explicit Schedule(Duration assumed_between_failures) : assumed_(assumed_between_failures) {}

  // After each restore, with the merged timings.
  void start(const Timings& merged, Time now);
  void on_failure() { ++timings_.failures; }

  // Counts a step, and returns whether a poll is to begin at it.
  bool on_step() { return ++steps_ == next_poll_; }
  uint64_t steps() const { return steps_; }
  // Takes the result of the poll before, if there was one, and returns whether it makes a checkpoint due.
  bool on_poll(const Timings* merged, Time now);
  // How long to wait for the next poll before bringing it forward. Nothing if it comes at the very next step.
  std::optional<Duration> poll_deadline() const;
  void poll_after(uint64_t steps) { next_poll_ = std::min(next_poll_, steps + 1); }

  void on_poll_ended(Duration took) { timings_.poll = took.count(); }

  void on_save_began(Time now);
  // `processor_time` is what the copy and the background thread took.
  void on_saved(Duration processor_time, Time now);

  Timings timings(Time now) const;
  Duration interval(Time now) const { return choose_interval(timings(now), assumed_); }

 private:
  struct Mark {
    Time time = kNever;
    uint64_t steps = 0;
  };

  const Duration assumed_;
  Timings timings_;
  Time started_ = kNever;  // when `timings_.elapsed` was true
  uint64_t steps_ = 0;     // since the restore
  uint64_t next_poll_ = 1;
  uint64_t poll_steps_ = 1;  // from one poll to the next
  Duration poll_period_ = kPollPeriod;
  Mark polled_;
  Mark save_began_;
  Mark saved_;
  Duration undisturbed_step_{};  // between the two latest checkpoints; zero if no step was made there
};

}  // namespace halyard::checkpoint
