// A program may ask for its set-up calls to go ahead despite a failure. Each survivor then finishes its set-up as a
// replacement does, alone, so that all come to the recovery with the same allocations, groups and halo objects.
#pragma once

#include "agent/agent.h"

namespace halyard {

// Runs the part of a set-up call that needs the other members. False if the call is to go ahead without them.
inline bool try_collectively(const Agent& agent, FunctionRef<void()> part) {
  try {
    part();
    return true;
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED || !agent.settings().set_up_despite_failure) throw;
    agent.view().check_not_evicted();
    return false;
  }
}

}  // namespace halyard
