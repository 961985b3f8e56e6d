// Which checkpoint of one lineage the disks in a job can give, and whether the disks that are absent may have more.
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

// The result has no `saved` if nothing was committed, and a missing one if the job may not go on from these disks.
// Until the job `has_waited` for absent disks, it does not go back to an older checkpoint. `unreadable` are the
// replicas of the object's files that have no label, and so no lineage.
StoredObject choose_checkpoint(const Replicas& lineage, const Replicas& unreadable, bool has_waited);

}  // namespace halyard::launcher::record
