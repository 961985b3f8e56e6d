// Set-up calls after a failure. A survivor may finish its set-up alone, as a replacement does, so that all members
// enter the recovery with the same allocations, groups and halo objects.
#pragma once

#include "collective/group.h"

namespace halyard {

// The program can ask for that from the start. Any other may catch up once a recovery has told it that it is behind.
inline bool may_set_up_alone(const Group& group) {
  return group.agent().settings().set_up_despite_failure || group.state().set_ups_differ();
}

// Runs the part of a set-up call that needs the other members. Returns false if a peer has failed and the call is to go
// ahead without them.
inline bool try_collectively(const Agent& agent, bool may_go_alone, FunctionRef<void()> part) {
  try {
    part();
    return true;
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED || !may_go_alone) throw;
    agent.view().check_not_evicted();
    return false;
  }
}

inline bool try_collectively(const Group& group, FunctionRef<void()> part) {
  return try_collectively(group.agent(), may_set_up_alone(group), part);
}

}  // namespace halyard
