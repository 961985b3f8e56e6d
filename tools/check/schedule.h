// The faults that `halyard check` injects by itself. Every host draws the same schedule from the seed, and carries out
// the steps that concern its own ranks.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "check/worker_page.h"
#include "check/workload.h"

namespace halyard::check {

struct Step {
  enum class Action { kOrder, kKill, kPause, kFillDisk };

  double at = 0;  // seconds after the job's origin
  Action action = Action::kOrder;
  int rank = 0;
  double seconds = 0;  // how long the order, the pause or the full disk lasts
  Order order = Order::kNone;
  std::string_view name;  // what the fault is counted as
  // The step is put off until the rank's group is in halyard_rejoin, or until the rank is saving a checkpoint, or
  // until all of its group's ranks on this host are restoring one.
  enum class During { kAnything, kRecovery, kSave, kRestore };
  During during = During::kAnything;
};

// The names that --faults takes, and those that it means by default.
std::vector<std::string> fault_kinds();
std::vector<std::string> default_fault_kinds(Workload::Kind load);

// Draws `kinds` in a random order, repeatedly, for as long as one fits in the run. The result is sorted by time.
std::vector<Step> draw_schedule(const Workload& workload, int ranks, std::span<const std::string> kinds);

}  // namespace halyard::check
