// Adds a grid's fields to a checkpoint.
#pragma once

#include "checkpoint/checkpoint.h"
#include "halo/grid.h"

namespace halyard::checkpoint {

// `find_grid` is called again before each snapshot, and throws if the grid has been destroyed.
void add_grid(Checkpoint& checkpoint, const std::function<const Grid&()>& find_grid);

// Says which cells this process holds, in the form of an entry of KeptMemory::layout.
std::string describe_block(const Grid& grid);

}  // namespace halyard::checkpoint
