// Adds a grid's fields to a checkpoint.
#pragma once

#include "checkpoint/checkpoint.h"
#include "halo/grid.h"

namespace halyard::checkpoint {

// `find_grid` is called again before each snapshot, and throws if the grid has been destroyed.
void add_grid(Checkpoint& checkpoint, const std::function<const Grid&()>& find_grid);

// As halyard_private_checkpoint_mark_mask.
// The grid is of some of the checkpoint's members, and the others have one like it.
void mark_field_alike(Checkpoint& checkpoint, std::string_view name, const Grid& grid, int index);
void mark_mask(Checkpoint& checkpoint, std::string_view name, const Grid& grid, int index);
// As halyard_checkpoint_mark_field and halyard_checkpoint_mark_cells.
void mark_field(Checkpoint& checkpoint, std::string_view name, const Grid& grid, int index);
void mark_cells(Checkpoint& checkpoint, std::string_view name, const Grid& grid, std::span<const halyard_box> boxes,
                size_t value_bytes, size_t rows);

// Says which cells this process holds, as the name of an entry that has no bytes.
std::string describe_block(const Grid& grid);

}  // namespace halyard::checkpoint
