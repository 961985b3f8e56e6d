/* Heat in a plate, which versions 0.2.0 and later can all run. The environment varies it, so the command never does.
 *   SHAPE      `up` takes steps 0 to 100, `down` counts them down, and `nested` takes them in each of three shots
 *   STOP       it fails at this step, of the second shot if it has shots, unless it is task 0
 *   HOLD       it waits at this step until it is killed
 *   DIRECTORY  a shared one
 *   CODE       if set, the hosts use an erasure code
 *   MODEL      the description of the outermost loop */
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kSteps = 100, kShots = 3, kRows = 96, kColumns = 1024, kWarmColumns = 64 };

static int rank;
static const char *task, *shape;
static halyard_grid grid;
static halyard_block block;
static float u[kRows + 2][kColumns];
static uint64_t history;

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static halyard_checkpoint make_checkpoint(const char* name, uint64_t interval, int is_outermost) {
  const halyard_checkpoint_options options = {
      .size = sizeof options,
      .directory = getenv("DIRECTORY"),
      .name = name,
      .description = is_outermost ? getenv("MODEL") : NULL,
      .program = "work",
      .interval_steps = interval,
      .redundancy = getenv("CODE") ? HALYARD_REDUNDANCY_ERASURE_CODE : HALYARD_REDUNDANCY_COPIES};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "history", &history, sizeof history));
  return checkpoint;
}

/* The values are small whole numbers, so every processor gives the same. The cold columns compress. */
static void advance(uint64_t step) {
  must(halyard_grid_exchange(grid, NULL, 0));
  for (int row = 1; row <= block.cells[0]; ++row) {
    const uint64_t value = (step + (uint64_t)(u[row - 1][0] + 2 * u[row][step % kWarmColumns] + u[row + 1][0])) % 1021;
    history = history * 31 + value;
    for (int column = 0; column < kWarmColumns; ++column) u[row][column] = (float)(value + column);
  }
}

static void take_steps(int may_stop, int is_outermost) {
  const int counts_down = strcmp(shape, "down") == 0;
  const char* const stop = may_stop && strcmp(task, "0") != 0 ? getenv("STOP") : NULL;
  memset(u, 0, sizeof u);
  halyard_checkpoint checkpoint = make_checkpoint("steps", 10, is_outermost);
  must(halyard_checkpoint_add_grid(checkpoint, grid));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (rank == 0 && step > 0) printf("task %s: steps from %" PRIu64 "\n", task, step), fflush(stdout);
    if (counts_down && step == 0) must(halyard_checkpoint_step(checkpoint, 0)), step = kSteps;
    for (; step != (counts_down ? 0 : kSteps); counts_down ? --step : ++step) {
      must(halyard_checkpoint_step(checkpoint, step));
      must(halyard_checkpoint_wait(checkpoint));
      if (stop && step == strtoull(stop, NULL, 10)) must(halyard_barrier(HALYARD_WORLD)), exit(1);
      if (getenv("HOLD") && step == strtoull(getenv("HOLD"), NULL, 10)) puts("holding"), fflush(stdout), pause();
      advance(step);
    }
  }
  must(status);
  must(halyard_checkpoint_destroy(checkpoint));
}

static void take_shots(void) {
  halyard_checkpoint checkpoint = make_checkpoint("shots", 1, 1);
  halyard_status status = HALYARD_OK;
  for (uint64_t shot = 0; halyard_checkpoint_loop(checkpoint, &status, &shot);) {
    if (rank == 0 && shot > 0) printf("task %s: shots from %" PRIu64 "\n", task, shot), fflush(stdout);
    for (; shot < kShots; ++shot) {
      must(halyard_checkpoint_step(checkpoint, shot));
      must(halyard_checkpoint_wait(checkpoint));
      take_steps(shot == 1, 0);
    }
  }
  must(status);
}

int main(void) {
  task = getenv("HALYARD_TASK") ? getenv("HALYARD_TASK") : "none";
  shape = getenv("SHAPE") ? getenv("SHAPE") : "up";
  history = getenv("MODEL") ? strlen(getenv("MODEL")) : 0;
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  const halyard_grid_options rows = {.size = sizeof rows, .dimensions = 1, .cells = {kRows}};
  const halyard_field heat = {.size = sizeof heat,
                              .name = "u",
                              .type = HALYARD_FIELD_FLOAT,
                              .components = kColumns,
                              .ghost = {{1, 1}},
                              .data = u};
  must(halyard_grid_create(HALYARD_WORLD, &rows, &grid));
  must(halyard_grid_block(grid, &block));
  must(halyard_grid_add_field(grid, &heat, NULL));
  must(halyard_grid_commit(grid));
  strcmp(shape, "nested") == 0 ? take_shots() : take_steps(1, 1);
  uint64_t total = 0;
  must(halyard_allreduce(HALYARD_WORLD, &history, &total, 1, HALYARD_UINT64, HALYARD_SUM));
  if (rank == 0) printf("task %s gives %" PRIx64 "\n", task, total);
  must(halyard_finalize());
}
