/* Adds 1 to each cell of a grid at each step, until the file "stop" exists. Rank 0 prints the job's size after each
 * restore. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(call)                                                              \
  do {                                                                          \
    if (call) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1; \
  } while (0)
static long option(const char* name, long usual) { return getenv(name) ? atol(getenv(name)) : usual; }
int main(void) {
  int rank, size;
  halyard_grid grid;
  halyard_block block;
  halyard_checkpoint checkpoint;
  const halyard_grid_options shape = {.size = sizeof shape, .dimensions = 2, .cells = {240, 240}};
  const halyard_checkpoint_options keep = {.size = sizeof keep,
                                           .interval_steps = option("INTERVAL", 20),
                                           .directory = getenv("DIRECTORY"),
                                           .description = "counter"};
  MUST(halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_size(&size) ||
       halyard_grid_create(HALYARD_WORLD, &shape, &grid) || halyard_grid_block(grid, &block));
  const size_t cells = block.cells[0] * block.cells[1];
  double* u = calloc(cells, sizeof *u);
  const halyard_field field = {.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .data = u};
  MUST(halyard_grid_add_field(grid, &field, NULL) || halyard_checkpoint_create(HALYARD_WORLD, &keep, &checkpoint) ||
       halyard_checkpoint_add_grid(checkpoint, grid));
  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    for (const uint64_t first = step; !(status = halyard_checkpoint_step(checkpoint, step)); step++) {
      double stops = rank == 0 && !access("stop", F_OK);
      if ((status = halyard_allreduce(HALYARD_WORLD, &stops, &stops, 1, HALYARD_DOUBLE, HALYARD_SUM)) || stops) break;
      for (size_t i = 0; i < cells; i++)
        if (u[i]++ != step) return printf("wrong cell at step %d\n", (int)step), 9;
      if (rank == 0 && step == first + 30)
        printf("stepping on %d ranks from step %d\n", size, (int)first), fflush(stdout);
      usleep(option("PACE_US", 20000));
    }
  }
  MUST(status || halyard_finalize());
}
