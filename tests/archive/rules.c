/* Small programs for rules_test.py. The first argument names one. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank;
static uint32_t incarnation;

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "error: %s\n", halyard_last_error()->message), exit(1);
}

static halyard_checkpoint create(halyard_group group, const char* name) {
  const halyard_checkpoint_options options = {
      .size = sizeof options, .name = name, .interval_steps = 5, .directory = getenv("DIRECTORY")};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(group, &options, &checkpoint));
  return checkpoint;
}

/* Counts to `end`, with no input of its own. The process is killed once the step `dies_at` has been saved. */
static void count(halyard_group group, const char* name, uint64_t end, uint64_t dies_at) {
  uint64_t step, sum = 0;
  halyard_status status;
  const halyard_checkpoint checkpoint = create(group, name);
  must(halyard_checkpoint_add(checkpoint, "sum", &sum, sizeof sum));
  must(halyard_checkpoint_mark_alike(checkpoint, "sum"));
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    if (rank == 0) printf("@ restored %s %d \n", name ? name : "-", (int)step), fflush(stdout);
    for (; step < end && !status; ++step, ++sum) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (step == dies_at) must(halyard_checkpoint_wait(checkpoint)), raise(SIGKILL);
    }
  }
  must(status);
  must(halyard_checkpoint_destroy(checkpoint));
}

static void count_in_pairs(uint64_t end) {
  halyard_group pair;
  must(halyard_group_create((int[]){rank - rank % 2, rank - rank % 2 + 1}, 2, 1, &pair));
  count(pair, NULL, end, UINT64_MAX);
}

/* Each incarnation skips the shots that those before it have done, and the first three are killed after 20 more. */
static void sweep(void) {
  const int first = incarnation == 0 ? 0 : 280 + 20 * (int)incarnation, last = 300 + 20 * (int)incarnation;
  for (int shot = first; shot <= last; ++shot) {
    char name[40];
    snprintf(name, sizeof name, "shot-%d", shot);
    count(HALYARD_WORLD, name, 6, shot == last && incarnation < 3 ? 5 : UINT64_MAX);
  }
}

static halyard_grid make_grid(size_t* bytes) {
  const halyard_grid_options shape = {.size = sizeof shape, .dimensions = 1, .cells = {100}, .periodic = {1}};
  halyard_grid grid;
  halyard_block block;
  must(halyard_grid_create(HALYARD_WORLD, &shape, &grid));
  must(halyard_grid_block(grid, &block));
  *bytes = (size_t)(block.cells[0] + 2) * sizeof(double);
  return grid;
}

/* The first of nine fields has two levels, which the program swaps. A rank is killed after a save at an odd step. */
static void swap_beside_tracers(void) {
  enum { ARRAYS = 10 };
  static double arrays[ARRAYS][102];
  size_t bytes;
  const halyard_grid grid = make_grid(&bytes);
  const halyard_checkpoint checkpoint = create(HALYARD_WORLD, "u");
  for (int index = 0; index < ARRAYS; ++index) {
    must(halyard_checkpoint_add(checkpoint, (char[]){(char)('a' + index), 0}, arrays[index], bytes));
    const halyard_field field = {
        .size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = arrays[index]};
    if (index != 1) must(halyard_grid_add_field(grid, &field, NULL));
  }
  must(halyard_grid_commit(grid));
  uint64_t step;
  halyard_status status;
  for (int level = 0; halyard_checkpoint_loop(checkpoint, &status, &step);)
    for (; step < 30 && !status; ++step, level = !level) {
      if ((status = halyard_checkpoint_step(checkpoint, step)) || (status = halyard_checkpoint_wait(checkpoint))) break;
      if (step == 18 && rank == 1 && incarnation == 0) raise(SIGKILL);
      if (!(status = halyard_grid_bind(grid, 0, arrays[level], bytes))) status = halyard_grid_exchange(grid, NULL, 0);
    }
  must(status);
}

/* Each cell holds the number of its time level. */
static void save_below_zero(void) {
  static double levels[3][102];
  size_t bytes;
  const halyard_grid grid = make_grid(&bytes);
  const halyard_field u = {
      .size = sizeof u, .name = "u", .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = levels[0]};
  must(halyard_grid_add_field(grid, &u, NULL));
  for (int level = 1; level < 3; ++level) {
    for (int cell = 0; cell < 102; ++cell) levels[level][cell] = level;
    must(halyard_grid_add_level(grid, 0, levels[level], bytes));
  }
  must(halyard_grid_commit(grid));
  const halyard_checkpoint checkpoint = create(HALYARD_WORLD, "u");
  must(halyard_checkpoint_add_grid(checkpoint, grid));
  uint64_t step;
  if (halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT) exit(1);
  must(halyard_checkpoint_save(checkpoint, (uint64_t)-8));
}

/* Each incarnation saves once, and says where to, even if that has failed. The first is then killed. */
static void save_heedlessly(void) {
  uint64_t step = 0, state = 0;
  halyard_checkpoint_info info = {.size = sizeof info};
  const halyard_checkpoint checkpoint = create(HALYARD_WORLD, "state");
  must(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  if (halyard_checkpoint_restore(checkpoint, &step) != (incarnation ? HALYARD_OK : HALYARD_NO_CHECKPOINT)) exit(1);
  const int has_failed = halyard_checkpoint_save(checkpoint, step + 1) + halyard_checkpoint_wait(checkpoint) != 0;
  must(halyard_checkpoint_get_info(checkpoint, &info));
  printf("@ saved state %d %s\n", has_failed, info.in_directory ? "directory" : "hosts"), fflush(stdout);
  if (incarnation == 0) raise(SIGKILL);
}

int main(int words, char** word) {
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_incarnation(&incarnation));
  if (words != 2) return 2;
  const uint64_t end = getenv("END") ? strtoull(getenv("END"), NULL, 10) : 12;
  if (!strcmp(word[1], "count")) count(HALYARD_WORLD, "count", end, UINT64_MAX);
  if (!strcmp(word[1], "pairs")) count_in_pairs(end);
  if (!strcmp(word[1], "sweep")) sweep();
  if (!strcmp(word[1], "tracers")) swap_beside_tracers();
  if (!strcmp(word[1], "below-zero")) save_below_zero();
  if (!strcmp(word[1], "heedless")) save_heedlessly();
  must(halyard_finalize());
}
