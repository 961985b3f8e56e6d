// The one rule by which a checkpoint's files are removed. Each reason is something that the record says. What it does
// not mention, such as another job's work, or this job's that no rank has accepted yet, stays.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher::store {

// What a disk knows of some files beyond their label.
struct Origin {
  bool same_command = true;  // their launcher was given the same program and arguments as this one
  bool has_receipts = true;  // of any checkpoint of their lineage
};

bool is_obsolete(const record::Record& record, const record::Checkpoint& checkpoint, Origin origin);
// Whether the copies stay that this job has made of an earlier job's checkpoint. One that never accepts it, and has had
// nothing to hand on, leaves the disks as it found them.
bool wants_copies(const record::Record& record, const record::CheckpointId& id);

}  // namespace halyard::launcher::store
