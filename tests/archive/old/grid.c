/* usage: grid DIRECTORY STEPS
 * Heat in a rod. A number is added after the grid, so that what the library kept for the grid lay between them. */
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCells = 32 };

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

int main(int count, char** arguments) {
  halyard_grid grid;
  halyard_block block;
  uint64_t u[kCells + 2] = {0}, history = 0, step = 0;
  const uint64_t steps = strtoull(arguments[count - 1], NULL, 10);
  must(halyard_init_resilient(NULL));
  const halyard_grid_options rod = {.size = sizeof rod, .dimensions = 1, .cells = {kCells}};
  must(halyard_grid_create(HALYARD_WORLD, &rod, &grid));
  must(halyard_grid_block(grid, &block));
  for (int i = 1; i <= block.cells[0]; ++i) u[i] = (block.first[0] + i) % 7 << 20;
  const halyard_field heat = {
      .size = sizeof heat, .name = "u", .type = HALYARD_FIELD_INT64, .ghost = {{1, 1}}, .data = u};
  must(halyard_grid_add_field(grid, &heat, NULL));
  must(halyard_grid_commit(grid));

  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {
      .size = sizeof options, .directory = arguments[1], .program = "grid", .interval_steps = 5};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add_grid(checkpoint, grid));
  must(halyard_checkpoint_add(checkpoint, "history", &history, sizeof history));
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    const uint64_t first = step;
    uint64_t total = 0;
    for (; step < steps && !status; ++step) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_grid_exchange(grid, NULL, 0);
      uint64_t left = u[0];
      for (int i = 1; i <= block.cells[0]; ++i) {
        const uint64_t old = u[i];
        u[i] = (left + 2 * old + u[i + 1]) / 4;
        history = history * 31 + u[i];
        left = old;
      }
    }
    if (!status) status = halyard_allreduce(HALYARD_WORLD, &history, &total, 1, HALYARD_UINT64, HALYARD_SUM);
    if (!status && block.first[0] == 0) printf("from %" PRIu64 " to %" PRIx64 "\n", first, total);
  }
  must(status);
  must(halyard_finalize());
}
