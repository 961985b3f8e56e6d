// Chooses, from what the stores have found on their disks, the checkpoints from which a new job goes on.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher::record {

struct StoreOf {
  const Member* member;
  const StoreReport* store;
};
using StoreReports = std::vector<StoreOf>;

// A choice is revised as files prove damaged or spares bring more, until a rank may have been told of it. Until the job
// `has_waited` for missing disks, it does not go back to an older checkpoint.
std::vector<CatalogChange> plan_resumptions(const Record& record, const StoreReports& reports, bool has_waited);

}  // namespace halyard::launcher::record
