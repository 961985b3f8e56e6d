// Times a loop's steps and its saves, for `halyard top` and the metrics.
#pragma once

#include <algorithm>

#include "base/counters.h"
#include "status/recorder.h"
#include "status/thresholds.h"

namespace halyard {

class StepClock {
 public:
  // A step between whose calls another loop has stepped is an outer one, and is not timed.
  void note_call(Counters& counters, uint64_t step, Time time) {
    if (counters.step.get() == step && counters.steps.get() != 0) return;
    const Time before(Duration(counters.stepped_ns.get()));
    const auto period_of = [](Time each) { return each.time_since_epoch() / thresholds::kPeriodOfSlowestStep; };
    if (const auto periods = period_of(time) - period_of(before); periods != 0) {
      counters.slowest_earlier_step_ns.set(periods == 1 ? counters.slowest_step_ns.get() : 0);
      counters.slowest_step_ns.set(0);
    }
    if (steps_seen_ == counters.steps.get())
      counters.slowest_step_ns.set(std::max<uint64_t>(counters.slowest_step_ns.get(), (time - before).count()));
    counters.stepped_ns.set(time.time_since_epoch().count());
    counters.step.set(step);
    counters.steps.add();
    steps_seen_ = counters.steps.get();
  }
  // That, and the same for `halyard trace`.
  void note_step(Recorder& recorder, uint64_t step, bool is_first) {
    if (is_first) steps_seen_ = UINT64_MAX;
    const Time time = now();
    const bool follows_own = steps_seen_ == recorder.counters().steps.get();
    recorder.note_step(time, step, follows_own ? Span::Kind::kStep : Span::Kind::kBetweenLoops);
    note_call(recorder.counters(), step, time);
  }

 private:
  uint64_t steps_seen_ = UINT64_MAX;
};

// Counts its life as time spent saving.
class SavingTime {
 public:
  explicit SavingTime(Counters& counters) : counters_(counters), waited_(counters.waited_ns.get()) {}
  SavingTime(const SavingTime&) = delete;
  ~SavingTime() {
    const uint64_t spent = (now() - began_).count();
    counters_.saving_ns.add(spent);
    counters_.saving_waited_ns.add(std::min(counters_.waited_ns.get() - waited_, spent));
  }

 private:
  Counters& counters_;
  uint64_t waited_;
  Time began_ = now();
};

}  // namespace halyard
