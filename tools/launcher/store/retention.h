// Why a store may let files go. Each reason is something that the record says. What it does not mention stays: another
// job's work, another branch of this job's, or a checkpoint that no rank has accepted yet.
#pragma once

#include "launcher/store/context.h"

namespace halyard::launcher::store {

enum class Removal : uint8_t {
  kSuperseded,  // it is an ancestor of the job's latest on the disks: archive/rule.h
  kUnfinished,  // its save is known never to have been committed on the disks, and will not be
  kSurplus,     // the checkpoint stays, and needs this copy no longer
  kTaskDone,
  kLoopPassed,  // the loop around its object has been saved beyond it
};

// Why all of that checkpoint's files may go, if they may. `has_receipts` says whether this disk has any of its branch.
std::optional<Removal> reason_to_remove(const Context& context, const Checkpoint& checkpoint, bool has_receipts = true);
// Whether the copies stay that this job has made of an earlier job's checkpoint. One that never accepts it, and has had
// nothing to hand on, leaves the disks as it found them.
bool wants_copies(const record::Record& record, const CheckpointId& id);

// The only way in which a store removes a file of a checkpoint. It asserts the reason.
void remove_file(const Context& context, const Checkpoint& checkpoint, Space& file, Removal why);

}  // namespace halyard::launcher::store
