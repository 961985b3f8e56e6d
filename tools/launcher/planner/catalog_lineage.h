// Which checkpoint of one work the disks in a job can give, and whether the disks that are absent may have more.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher::record {

struct StoreOf {
  const Member* member;
  const StoreReport* store;
};
using StoreReports = std::vector<StoreOf>;

struct Replica : StoreOf {
  const Finding* finding;
};
using Replicas = std::vector<Replica>;

struct Terms {
  archive::Wish wish;
  bool has_waited = false;  // for absent disks; until then the job does not go back to an older checkpoint
  bool is_forced = false;   // it goes on from these disks however few they are
};

// `work` are the replicas that descend from one start. The result has no `saved` if nothing that fits the wish was
// committed, and a missing one if the job may not go on from these disks. `unreadable` are the object's files that have
// no label.
StoredObject choose_checkpoint(const Replicas& work, const Replicas& unreadable, const Terms& terms);

// Whether the disks that have come since the choice show that no save of the object's `open_run` was committed.
bool is_run_settled(WorldId world, ObjectId id, const StoredObject& object, const StoreReports& reports);

}  // namespace halyard::launcher::record
