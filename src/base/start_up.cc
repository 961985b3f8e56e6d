#include "base/start_up.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/error.h"
#include "base/mpi_progress.h"

namespace halyard {
namespace {

constexpr Duration kAbandonmentCheckPeriod = 100ms;
constexpr Duration kBetweenMpiTurns = 1ms;
std::atomic<bool> start_up_abandoned{false};

// A rank that is late may be waiting for a message that MPI has queued here. One turn moves only some 100 kB of it, and
// all of it must arrive by the deadline.
bool wait_beside_mpi(Time end, FunctionRef<bool(Time)> wait_until) {
  while (now() + kBetweenMpiTurns < end && may_call_mpi()) {
    give_mpi_a_turn();
    if (wait_until(now() + kBetweenMpiTurns)) return true;
  }
  return wait_until(end);
}

}  // namespace

void abandon_start_up() { start_up_abandoned = true; }

bool is_start_up_abandoned() { return start_up_abandoned; }

bool wait_in_start_up(Time deadline, FunctionRef<bool(Time)> wait_until) {
  bool is_first = true;
  for (Duration left = deadline - now(); !is_start_up_abandoned(); left -= kAbandonmentCheckPeriod) {
    const Time end = now() + std::min(left, kAbandonmentCheckPeriod);
    if (std::exchange(is_first, false) ? wait_until(end) : wait_beside_mpi(end, wait_until)) return true;
    if (left <= kAbandonmentCheckPeriod) return false;
  }
  throw Error(Verdict{{}, HALYARD_CAUSE_EXITED}, "this process has resigned from the job");
}

}  // namespace halyard
