#include "checkpoint/grid_fields.h"

#include <cinttypes>
#include <cstdio>

#include "checkpoint/rotation.h"

namespace halyard::checkpoint {
namespace {

// For when ReplayCheck has nothing to compare with, as when a job was killed in the step after a save. A broken
// rotation is a warning and not an error, since a correct program may change its scheme at that very step.
void watch_rotations(Checkpoint& checkpoint, const std::function<const Grid&()>& find_grid) {
  KeptMemory& memory = checkpoint.memory_to_add_to();
  const auto rotations = std::make_shared<std::vector<Rotation>>(find_grid().fields().size());
  memory.add("the fields' latest bindings", {std::as_writable_bytes(std::span(*rotations))});
  checkpoint.add_step_observer([find_grid, rotations, &memory](uint64_t step, uint64_t steps_since_restore) {
    if (steps_since_restore == 0) return;  // the fields are still bound as they were before the restore
    const Grid& grid = find_grid();
    for (size_t index = 0; index < rotations->size(); ++index) {
      const Field& field = grid.fields()[index];
      const std::optional<size_t> offset = memory.fixed_offset_of(field.data());
      const uint64_t array = offset ? *offset + 1 : UINT64_MAX;
      Rotation& rotation = (*rotations)[index];
      if (steps_since_restore == 1 && rotation.is_broken_by(array))
        std::fprintf(
            stderr,
            "halyard: warning: after the restore of step %" PRIu64
            ", %s is bound to another time level than its rotation "
            "calls for at rank %d, so the result is probably wrong; a checkpoint does not restore pointers, so "
            "choose the levels by the step's number\n",
            step - 1, field.label().c_str(), grid.group().agent().self().rank);
      rotation.record(array);
    }
  });
}

}  // namespace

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
  watch_rotations(checkpoint, find_grid);
  checkpoint.note_added();
}

std::string describe_block(const Grid& grid) {
  const halyard_block block = grid.block_of(grid.group().members().self());
  return fmt::format("a grid's block of {}x{}x{} cells at {},{},{} (0 bytes)", block.cells[0], block.cells[1],
                     block.cells[2], block.first[0], block.first[1], block.first[2]);
}

}  // namespace halyard::checkpoint
