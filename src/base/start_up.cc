#include "base/start_up.h"

#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "base/mpi_progress.h"

namespace halyard {
namespace {

constexpr Duration kAbandonmentCheckPeriod = 100ms;
std::atomic<bool> start_up_abandoned{false};

}  // namespace

void abandon_start_up() { start_up_abandoned = true; }

bool is_start_up_abandoned() { return start_up_abandoned; }

bool wait_in_start_up(Time deadline, FunctionRef<bool(Time)> wait_until) {
  for (Duration left = deadline - now(); !is_start_up_abandoned(); left -= kAbandonmentCheckPeriod) {
    if (wait_until(now() + std::min(left, kAbandonmentCheckPeriod))) return true;
    if (left <= kAbandonmentCheckPeriod) return false;
    give_mpi_a_turn();
  }
  throw Error(Verdict{{}, HALYARD_CAUSE_EXITED}, "this process has resigned from the job");
}

}  // namespace halyard
