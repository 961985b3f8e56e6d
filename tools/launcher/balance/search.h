// Finds the blocks with which a model's step is shortest.
#pragma once

#include "launcher/balance/workload.h"

namespace halyard::launcher::balance {

// Every host keeps its ranks.
Blocks best_cuts(const StepModel& model);
// A cut runs through the whole grid, and so follows one slow host only at the cost of many. This also changes the
// hosts' ranks.
Blocks best_blocks(const StepModel& model);

record::Shape shape_of(const Blocks& blocks, const GridRecord& grid);

}  // namespace halyard::launcher::balance
