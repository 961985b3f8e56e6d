/* A ring of blocks whose right contents are known at every step, so that each restore is checked. It can be resized.
 * Its one argument is a step's length in ms. It ends at the first step at which the file "enough" exists. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(call)                                                              \
  do                                                                            \
    if (call) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1; \
  while (0)

int main(int argc, char** argv) {
  int rank, ranks, enough = 0;
  halyard_grid grid;
  halyard_block block;
  halyard_checkpoint checkpoint;
  halyard_status status = HALYARD_OK;
  uint64_t step, saves = 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MUST(halyard_init_resilient(NULL));
  halyard_rank(&rank), halyard_size(&ranks);
  const halyard_grid_options shape = {.size = sizeof shape, .dimensions = 1, .cells = {100000}, .periodic = {1}};
  MUST(halyard_grid_create(HALYARD_WORLD, &shape, &grid));
  MUST(halyard_grid_block(grid, &block));
  int64_t* u = calloc(block.cells[0] + 2, sizeof *u);
  for (int64_t i = 0; i < block.cells[0]; ++i) u[i + 1] = block.first[0] + i;
  const halyard_field field = {.size = sizeof field, .type = HALYARD_FIELD_INT64, .ghost = {{1, 1}}, .data = u};
  MUST(halyard_grid_add_field(grid, &field, NULL));
  MUST(halyard_grid_commit(grid));
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 5};
  halyard_checkpoint_info info = {.size = sizeof info};
  MUST(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  MUST(halyard_checkpoint_add_grid(checkpoint, grid));
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    for (int64_t i = 0; i < block.cells[0]; ++i)
      if (u[i + 1] != block.first[0] + i + 7 * (int64_t)step) return puts("wrong"), 3;
    if (rank == 0) printf("restored step %lu on %d ranks\n", (unsigned long)step, ranks);
    for (; !enough && !status; ++step) {
      if ((status = halyard_checkpoint_step(checkpoint, step)) || (status = halyard_grid_exchange(grid, NULL, 0)))
        break;
      halyard_checkpoint_get_info(checkpoint, &info);
      if (rank == 0 && info.saves != saves)
        printf("saved step %lu on %d ranks\n", (unsigned long)info.saved_step, ranks);
      saves = info.saves;
      for (int64_t i = 0; i < block.cells[0]; ++i) u[i + 1] += 7;
      usleep(1000 * atoi(argv[1]));
      enough = rank == 0 && access("enough", F_OK) == 0;
      status = halyard_broadcast(HALYARD_WORLD, &enough, sizeof enough, 0);
    }
  }
  MUST(status);
  MUST(halyard_finalize());
}
