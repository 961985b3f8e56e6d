// How often to save. It reads no clock and does no I/O.
#pragma once

#include <optional>

#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

// What a member has measured, in nanoseconds.
struct Timings {
  uint64_t cost = 0;        // by which a checkpoint delays the program; 0 until one has been measured
  uint64_t save = 0;        // from the start of the latest checkpoint until it was saved
  uint64_t since_save = 0;  // since the latest one began
  uint64_t elapsed = 0;     // since the world's first start
  uint64_t floor = 0;       // the processor time of the latest checkpoint
};

// Members that wait for each other all lose the same to a checkpoint, and each measures that with much noise. So the
// greatest of their figures would grow with the job. See journal/save-cost.md.
struct TimingSums {
  static TimingSums of(const Timings& own) { return {own.cost != 0, own.cost, own.save}; }
  // `greatest` has the maximum of each field.
  Timings merged_with(Timings greatest) const;

  uint64_t members = 0;  // that have a measurement
  uint64_t cost = 0;
  uint64_t save = 0;
};

// What is known of a world's failures. Only `began` may differ between members.
struct Hazard {
  std::optional<Duration> stated;  // the program's seconds_between_failures
  uint32_t hosts = 1;
  uint32_t failures = 0;
  Time began;
  uint32_t restarts_in_a_row = 0;  // with no save between them
};

// Young's interval, the square root of twice the cost times the time between failures, which minimizes the sum of the
// time spent on checkpoints and on repeated steps.
Duration choose_interval(const Timings& timings, const Hazard& hazard);

// A save waits for a multiple of so many steps. That is a multiple of `known`, the period of the time levels that have
// been seen to take turns, and of as many other likely periods as can be awaited.
uint64_t choose_turn(uint64_t known, Duration step, Duration longest_wait);

// In each call, `steps` is how many the program has begun.
class Schedule {
 public:
  // With `earlier` timings it need not save soon, only to learn the cost, what it has just restored.
  Schedule(const Hazard& hazard, Time now, const Timings& earlier = {})
      : hazard_(hazard), timings_(earlier), samples_(earlier.cost != 0), save_began_{now, 0} {}

  void on_save_began(uint64_t steps, Time now);
  // `processor_time` is what the copy, the background thread and the store took from the program.
  void on_saved(Duration processor_time, uint64_t steps, Time now);

  Timings timings(Time now) const;
  // The first is shorter after incarnations that have saved nothing.
  Duration interval(const Timings& timings) const;
  bool is_due(const Timings& merged) const { return Duration(merged.since_save) >= interval(merged); }

 private:
  struct Mark {
    Time time = kNever;
    uint64_t steps = 0;
  };

  Hazard hazard_;
  Timings timings_;
  uint64_t samples_ = 0;  // how many measurements the cost is the average of
  Mark save_began_;
  Mark saved_;
  Duration undisturbed_step_{};  // between the two latest checkpoints; zero if no step was made there
};

}  // namespace halyard::checkpoint
