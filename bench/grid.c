/* usage: grid STEPS
 * The exchange of six 64 KiB strips, through the grid object. That packs and unpacks every byte, though the program
 * writes and checks only one cell of each face. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kCells = 32, kGhost = 8, kPadded = kCells + 2 * kGhost, kWarmUp = 100 };
static double u[kPadded][kPadded][kPadded];

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

/* A cell on the line through the block's centre along `axis`. */
static double* cell(int axis, int index) {
  int at[] = {kPadded / 2, kPadded / 2, kPadded / 2};
  at[axis] = kGhost + index;
  return &u[at[0]][at[1]][at[2]];
}

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

int main(int count, char** arguments) {
  if (count != 2) return fprintf(stderr, "usage: grid STEPS\n"), 2;
  const int steps = atoi(arguments[1]);
  int rank = 0, ranks = 0, side = 1;
  must(halyard_init(NULL));
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  while (side * side * side < ranks) ++side;
  const halyard_grid_options options = {.size = sizeof options,
                                        .dimensions = 3,
                                        .cells = {side * kCells, side * kCells, side * kCells},
                                        .periodic = {1, 1, 1},
                                        .blocks = {side, side, side}};
  const halyard_field field = {.size = sizeof field,
                               .type = HALYARD_FIELD_DOUBLE,
                               .ghost = {{kGhost, kGhost}, {kGhost, kGhost}, {kGhost, kGhost}},
                               .data = u};
  halyard_grid grid = NULL;
  halyard_block block;
  must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  must(halyard_grid_block(grid, &block));
  must(halyard_grid_add_field(grid, &field, NULL));
  must(halyard_grid_commit(grid));

  double began = 0;
  for (int step = -kWarmUp; step < steps; ++step) {
    if (step == 0) began = seconds();
    const double stamp = (double)step * ranks;
    for (int axis = 0; axis < 3; ++axis) *cell(axis, 0) = *cell(axis, kCells - 1) = stamp + rank;
    must(halyard_grid_exchange(grid, NULL, 0));
    for (int axis = 0; axis < 3; ++axis)
      if (*cell(axis, -1) != stamp + block.neighbour[axis][0] ||
          *cell(axis, kCells) != stamp + block.neighbour[axis][1])
        return fprintf(stderr, "a wrong cell at step %d\n", step), 1;
  }
  if (rank == 0) printf("{\"steps_per_s\":%.1f}\n", steps / (seconds() - began));
  must(halyard_finalize());
}
