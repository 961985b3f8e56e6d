/* A field of three time levels, in which each step adds 1 to the cell on its left. Rank 1 is killed at step 8. The
 * argument names a mistake, if any, and STEPS may end the job early. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CELLS = 12 };
static double levels[3][CELLS + 2];
static const char* mistake;

static int is(const char* name) { return strcmp(mistake, name) == 0; }

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static void set_up(halyard_grid* grid, halyard_checkpoint* checkpoint) {
  const halyard_grid_options ring = {.size = sizeof ring, .dimensions = 1, .cells = {CELLS}, .periodic = {1}};
  const halyard_field u = {
      .size = sizeof u, .name = "u", .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = levels[0]};
  const halyard_checkpoint_options options = {
      .size = sizeof options, .directory = "saved", .description = "ring", .interval_steps = 7};
  must(halyard_grid_create(HALYARD_WORLD, &ring, grid));
  must(halyard_grid_add_field(*grid, &u, NULL));
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, checkpoint));
  if (is("no-levels")) must(halyard_grid_bind_step(*grid, 0, 0));
  if (is("added-late")) must(halyard_checkpoint_add_grid(*checkpoint, *grid));
  must(halyard_grid_add_level(*grid, 0, levels[1], sizeof levels[1]));
  must(halyard_grid_add_level(*grid, 0, is("overlap") ? &levels[0][1] : levels[2], is("small") ? 8 : 0));
  must(halyard_grid_commit(*grid));
  if (!is("added-late")) must(halyard_checkpoint_add_grid(*checkpoint, *grid));
}

static halyard_status advance(halyard_grid grid, int64_t step, int64_t cells) {
  if (is("by-address")) must(halyard_grid_bind(grid, 0, levels[step % 3], 0));
  if (!is("ahead")) must(halyard_grid_bind_step(grid, 0, step - 6));
  const halyard_status status = halyard_grid_exchange(grid, NULL, 0);
  for (int64_t cell = 1; cell <= cells; ++cell) levels[(step + 1) % 3][cell] = levels[step % 3][cell - 1] + 1;
  if (is("ahead") && !status) must(halyard_grid_bind_step(grid, 0, step + 1));
  return status;
}

int main(int argc, char** argv) {
  int rank;
  uint32_t incarnation;
  halyard_grid grid;
  halyard_block block;
  halyard_checkpoint checkpoint;
  halyard_status status;
  const uint64_t steps = getenv("STEPS") ? strtoul(getenv("STEPS"), NULL, 10) : 20;
  mistake = argv[argc - 1];
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_incarnation(&incarnation));
  set_up(&grid, &checkpoint);
  must(halyard_grid_block(grid, &block));
  must(halyard_grid_bind_step(grid, 0, 0));
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (rank == 0) printf("from %d\n", (int)step);
    if (is("ahead")) must(halyard_grid_bind_step(grid, 0, 0));
    for (; step < steps && !status; ++step) {
      if (!(status = halyard_checkpoint_step(checkpoint, step))) status = halyard_checkpoint_wait(checkpoint);
      if (rank == 1 && incarnation == 0 && step == 8) raise(SIGKILL);
      if (!status) status = advance(grid, (int64_t)step, block.cells[0]);
    }
    double whole[CELLS];
    if (!is("gather")) must(halyard_grid_bind_step(grid, 0, (int64_t)steps));
    if (!status) status = halyard_grid_gather(grid, 0, whole, sizeof whole, 0);
    if (!status && rank == 0) printf("result %g %g\n", whole[0], whole[CELLS - 1]);
  }
  must(status);
  must(halyard_finalize());
}
