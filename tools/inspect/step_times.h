// Where one rank's time has gone between two snapshots.
#pragma once

#include "inspect/snapshot.h"

namespace halyard::inspect {

struct StepTimes {
  static StepTimes between(const Snapshot& before, const Snapshot& after);

  // These three are shares of the time, and add up to 1.
  double computing = 0;
  double waiting = 0;
  double saving = 0;
  // In seconds. There is no mean unless a step has ended.
  std::optional<double> mean;
  std::optional<double> slowest;  // of the last 5 to 10 s, with the one under way
};

}  // namespace halyard::inspect
