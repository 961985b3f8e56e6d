// Agreeing on a checkpoint, and bringing each member's part of it back to that member.
//
// Each member that has a complete generation in memory proposes its newest, and the oldest proposal wins. A checkpoint
// that was reported as saved was complete at every member, so none proposes an older one. If some member's state can be
// neither found nor decoded, the directory's checkpoints are tried in the same way, newest first, and so is the one
// before the proposal if no member knows that the proposal was saved.
#pragma once

#include "checkpoint/schedule.h"
#include "checkpoint/session.h"
#include "checkpoint/store.h"

namespace halyard::checkpoint {

struct Restored {
  halyard_origin origin;
  Timings timings;            // merged
  std::vector<bool> leaving;  // as for ShardMap
  uint64_t most_held;         // as in Redundancy
  bool is_symmetric;          // peers can write to some member's kept memory
};

// Collective. Opens `session`. If a checkpoint is found, it becomes `store.stable`, and `apply` is called with its
// origin once every member has its own part. Otherwise `apply` is called with the reason. No member returns before
// every member's `apply` has. `earlier_error` is one that this member has yet to report, and makes the call fail
// everywhere.
Restored restore(Store& store, Session& session, const Timings& timings, std::optional<Error> earlier_error,
                 FunctionRef<void(halyard_origin)> apply);

}  // namespace halyard::checkpoint
