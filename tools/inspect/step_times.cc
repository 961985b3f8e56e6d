#include "inspect/step_times.h"

#include <algorithm>

namespace halyard::inspect {

StepTimes StepTimes::between(const Snapshot& before, const Snapshot& after) {
  const auto rise = [&](Counter Counters::*field) {
    return static_cast<double>(after.count(field) - std::min(before.count(field), after.count(field)));
  };
  const double span = in_seconds(after.age(before.taken_at) + 1ns);
  const double waited = in_seconds(after.waited()) - in_seconds(before.waited());
  StepTimes times;
  times.saving = std::min(rise(&Counters::saving_ns) / 1e9 / span, 1.0);
  times.waiting = std::clamp((waited - rise(&Counters::saving_waited_ns) / 1e9) / span, 0.0, 1 - times.saving);
  times.computing = 1 - times.saving - times.waiting;
  if (after.count(&Counters::steps) == 0 || after.count(&Counters::open_loops) == 0) return times;
  if (const double steps = rise(&Counters::steps); steps > 0)
    times.mean = (before.count(&Counters::steps) > 0 ? rise(&Counters::stepped_ns) / 1e9 : span) / steps;
  const auto seconds = [&](Counter Counters::*field) { return static_cast<double>(after.count(field)) / 1e9; };
  times.slowest = std::max({seconds(&Counters::slowest_step_ns), seconds(&Counters::slowest_earlier_step_ns),
                            in_seconds(after.taken_at.time_since_epoch()) - seconds(&Counters::stepped_ns)});
  return times;
}

}  // namespace halyard::inspect
