/* The manual's pattern for a grid and a checkpoint loop, and then a restore. As there, `status` and `step` are not set
 * before the loop. */
#include <halyard.h>

int main(void) {
  const halyard_grid_options ring = {.size = sizeof ring, .dimensions = 1, .cells = {8}, .periodic = {1}};
  static double u[10];
  const halyard_field field = {.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = u};
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 3};
  halyard_grid grid;
  halyard_checkpoint checkpoint;
  if (halyard_init_resilient(NULL) || halyard_grid_create(HALYARD_WORLD, &ring, &grid) ||
      halyard_grid_add_field(grid, &field, NULL) || halyard_grid_commit(grid) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) || halyard_checkpoint_add_grid(checkpoint, grid))
    return 1;

  halyard_status status;
  uint64_t step;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    for (; step < 8 && !status; ++step) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_grid_exchange(grid, NULL, 0);
      u[1] = u[0] + 1;
    }
  }
  return status || halyard_checkpoint_restore(checkpoint, &step) || halyard_finalize();
}
