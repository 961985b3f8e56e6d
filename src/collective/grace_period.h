// Handles failures while a collective call's result travels down the tree. Once the root has the result, the call
// should succeed wherever it still can. Otherwise a rank that passes a barrier and then crashes would make that same
// barrier fail at the members that are slower to leave it.
#pragma once

#include "agent/membership_view.h"
#include "base/error.h"
#include "collective/thresholds.h"

namespace halyard {

// Another member has broken the group for a mistake of the program's.
struct MismatchElsewhere : Error {
  using Error::Error;
};

// Runs `body`. Returns false if it throws HALYARD_PEER_FAILED, and passes on any other error.
template <typename Body>
bool completes_without_failure(const Body& body) {
  try {
    body();
    return true;
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED) throw;
    return false;
  }
}

// Calls `wait(abort_check, deadline)`. If a peer's failure or a MismatchElsewhere aborts that, it waits for a grace
// period more before it reports the error. A process that is out of the job gets none.
template <typename Wait, typename AbortCheck>
void wait_with_grace(const MembershipView& view, const Wait& wait, const AbortCheck& abort_check) {
  try {
    wait(abort_check, kNever);
  } catch (const Error& failure) {
    const bool is_mismatch = dynamic_cast<const MismatchElsewhere*>(&failure);
    if (failure.status() != HALYARD_PEER_FAILED && !is_mismatch) throw;
    try {
      wait([&] { view.check_not_evicted(); }, now() + thresholds::kGracePeriod);
    } catch (const Error&) {
      throw failure;
    }
  }
}

}  // namespace halyard
