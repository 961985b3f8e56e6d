// A rod of 240 cells, whose 24 at each end are dear. Its work is sleep, so that other programs do not change it. It
// checks each cell at each step, and runs until the file `stop` is there.
//
//   rod plain|fussy|unmarked|two-grids
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { CELLS = 240, LAYER = 24, CHEAP_US = 150, DEAR_US = 1800, FUSS_US = 100000 };

static double values[CELLS + 2];

static halyard_status make_steps(halyard_checkpoint checkpoint, halyard_grid grid, int is_fussy, uint64_t* step) {
  halyard_block block;
  halyard_grid_block(grid, &block);
  printf("block %d has %d cells from step %d\n", block.place[0], (int)block.cells[0], (int)*step);
  for (int stops = 0; !stops; ++*step) {
    halyard_status status = halyard_checkpoint_step(checkpoint, *step);
    if (status) return status;
    useconds_t work = is_fussy && block.cells[0] != CELLS / block.blocks[0] ? FUSS_US : 0;
    for (int64_t i = 0, cell = block.first[0]; i < block.cells[0]; i++, cell++) {
      if (values[i + 1] != (double)(cell * *step)) halyard_abort(9);
      values[i + 1] += (double)cell;
      work += cell < LAYER || cell >= CELLS - LAYER ? DEAR_US : CHEAP_US;
    }
    usleep(work);
    stops = access("stop", F_OK) == 0;
    if ((status = halyard_grid_exchange(grid, NULL, 0))) return status;
    if ((status = halyard_broadcast(HALYARD_WORLD, &stops, sizeof stops, 0))) return status;
    if (block.place[0] == 0) printf("step %d\n", (int)*step);
  }
  return HALYARD_OK;
}

static void must(halyard_status status) {
  if (status != HALYARD_OK) printf("%s\n", halyard_last_error()->message), exit(3);
}

int main(int count, char** words) {
  const char* kind = count > 1 ? words[1] : "";
  setvbuf(stdout, NULL, _IOLBF, 0);
  must(halyard_init_resilient(NULL));
  halyard_grid grid = NULL, other = NULL;
  halyard_grid_options options = {.size = sizeof options, .dimensions = 1, .cells = {CELLS}};
  must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  options.cells[0] /= 2;
  if (strcmp(kind, "two-grids") == 0) must(halyard_grid_create(HALYARD_WORLD, &options, &other));
  const halyard_field field = {.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = values};
  must(halyard_grid_add_field(grid, &field, NULL));
  must(halyard_grid_commit(grid));

  halyard_checkpoint checkpoint = NULL;
  static int own;
  must(halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint));
  must(halyard_checkpoint_add_grid(checkpoint, grid));
  if (strcmp(kind, "unmarked") == 0) must(halyard_checkpoint_add(checkpoint, "own", &own, sizeof own));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);)
    status = make_steps(checkpoint, grid, strcmp(kind, "fussy") == 0, &step);
  must(status);
  return halyard_finalize();
}
