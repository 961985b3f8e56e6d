// Which hosts are relieved of their shards. See kLeastRingForRelief, and journal/save-at-size.md.
#pragma once

#include "launcher/planner/catalog_lineage.h"

namespace halyard::launcher::record {

// `changes` has the commits that have just been planned.
void plan_relief(const Record& record, const StoreReports& reports, const Ring& ring,
                 std::vector<CatalogChange>& changes);

}  // namespace halyard::launcher::record
