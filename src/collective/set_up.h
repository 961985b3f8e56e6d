// Implements set_up_despite_failure. After a failure, each survivor finishes its set-up calls alone, as a replacement
// does. So all members enter the recovery with the same allocations, groups and halo objects.
#pragma once

#include "agent/agent.h"

namespace halyard {

// Runs the part of a set-up call that needs the other members. Returns false if a peer has failed and the call is to go
// ahead without them.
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
