#include "checkpoint/grid_fields.h"

namespace halyard::checkpoint {

// The arrays are those of this moment, not those bound at each save. A replacement's fields are bound as they were at
// set-up, so restoring by the binding would put a rotated time level into the wrong array.
void add_grid(Checkpoint& checkpoint, const std::function<const Grid&()>& find_grid) {
  const Grid& grid = find_grid();
  KeptMemory& memory = checkpoint.memory_to_add_to();
  if (grid.fields().empty())
    fail(HALYARD_INVALID_ARGUMENT, "add the grid's fields to it before adding it to a checkpoint");

  const halyard_block block = grid.block_of(grid.group().members().self());
  const std::string place = fmt::format("of the block at {},{},{} in layout {:016x}", block.first[0], block.first[1],
                                        block.first[2], grid.block_digest());
  for (const Field& field : grid.fields()) memory.add(field.label() + " " + place, field.memory());

  checkpoint.add_check([find_grid](const KeptMemory& kept) {
    for (const Field& field : find_grid().fields())
      if (!kept.contains(field.data()))
        fail(HALYARD_INVALID_ARGUMENT,
             "{} is bound to an array that the checkpoint does not keep; add every time level", field.label());
  });
}

}  // namespace halyard::checkpoint
