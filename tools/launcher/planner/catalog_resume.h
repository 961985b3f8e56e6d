// Chooses, from what the stores have found on their disks, the work with which a new job goes on.
#pragma once

#include "launcher/planner/catalog_lineage.h"

namespace halyard::launcher::record {

std::vector<SameWork> same_work_in(const StoreReports& reports);

// A choice is revised as ranks say who they are, files prove damaged or spares bring more, until a rank may have been
// told of it. Until the job `has_waited` for absent disks, it does not go back to an older checkpoint. Unless it
// `knows_disks`, it only takes up what a leaving host must hand on.
std::vector<CatalogChange> plan_resumptions(const Record& record, const StoreReports& reports, bool knows_disks,
                                            bool has_waited);

// The step of a checkpoint that the job would have chosen if its disks had come in time, and has yet to overtake.
std::optional<uint64_t> find_late_work(const Record& record, const StoreReports& reports);

}  // namespace halyard::launcher::record
