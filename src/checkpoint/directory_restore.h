// Restoring from the directory, and clearing it of what a failure has left.
//
// A run takes files only from its own lineage, and removes no others. At its first restore it joins the lineage that it
// finds, or begins one. docs/checkpoints.md has the rules, and journal/files.md the reasons.
#pragma once

#include "checkpoint/agreement.h"
#include "checkpoint/store.h"

namespace halyard::checkpoint {

// Collective. Returns whether `store.stable` is now a checkpoint from the directory. `is_new_job` says that no member
// has restored before, nor has any predecessor. It throws where a checkpoint may be whole but cannot be read.
bool restore_from_directory(Store& store, Session& session, Agreement& agreement, bool is_new_job);

// Collective, at the end of every restore. It leaves at most two of the run's checkpoints, so that the next has room.
// `is_survivor` says that this process took part in the run before this restore.
void tidy_directory(Store& store, Session& session, Agreement& agreement, bool is_survivor);

// A loop has ended with this run, so the job's later loops must not resume from its files.
void note_finished_loop(const Store& store, const Group& group);

}  // namespace halyard::checkpoint
