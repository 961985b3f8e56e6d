/* A ring of ranks with one cell each, two time levels and a running sum. Each argument changes it in one way. */
#define _POSIX_C_SOURCE 200809L
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { STEPS = 12, CELLS = 3, BYTES = CELLS * sizeof(uint64_t) };

static char** arguments;
static int rank, ranks, steps_done;
static halyard_grid grid;
static uint64_t *levels[2], *now, *next, sum;

static int is(const char* word) {
  for (char** each = arguments; *each; ++each)
    if (strcmp(*each, word) == 0) return 1;
  return 0;
}

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static double seconds(void) {
  struct timespec clock;
  clock_gettime(CLOCK_MONOTONIC, &clock);
  return (double)clock.tv_sec + (double)clock.tv_nsec / 1e9;
}

/* A rank that is ahead writes its put while its neighbour is still in halyard_checkpoint_step. */
static halyard_status fill_left_ghost(void) {
  if (!is("symmetric")) return must(halyard_grid_bind(grid, 0, now, 0)), halyard_grid_exchange(grid, NULL, 0);
  halyard_status status = halyard_put(HALYARD_DEFAULT_CONTEXT, &now[0], &now[1], sizeof *now, (rank + 1) % ranks);
  if (!status) status = halyard_quiet(HALYARD_DEFAULT_CONTEXT);
  return status ? status : halyard_barrier(HALYARD_WORLD);
}

/* The file is never open at a save, so only a rehearsal can see it. */
static void write_trace(uint64_t step) {
  if (rank != 0) return;
  FILE* const file = fopen("traces", step == 0 && !is("appends") ? "w" : "a");
  fprintf(file, "%" PRIu64 " %f\n", step, is("dated") ? seconds() : 0);
  fclose(file);
}

static halyard_status advance(uint64_t step) {
  if (!is("swapped")) now = levels[step % 2], next = levels[1 - step % 2];
  const halyard_status status = fill_left_ghost();
  next[1] = (is("scratch") ? 0 : next[1]) + now[0] + 3 * now[1];
  sum += next[1];
  if (is("announces") && steps_done == 0 && step > 0) puts("going on");
  if (is("announces") && step >= STEPS - 2) fputs(step == STEPS - 2 ? "nearly " : "done\n", stdout);
  if (is("traces") || (is("sparse-traces") && step % 4 == 3)) write_trace(step);
  ++steps_done;
  uint64_t* const spare = now;
  now = next, next = spare;
  return status;
}

static halyard_checkpoint make_checkpoint(int loop) {
  char name[32];
  snprintf(name, sizeof name, "shot-%d", loop);
  const halyard_checkpoint_options options = {.size = sizeof options,
                                              .name = name,
                                              .directory = is("directory") ? "saved" : NULL,
                                              .interval_steps = is("always-saves") ? 1 : 4};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  if (is("scratch")) return must(halyard_checkpoint_add_pointer(checkpoint, "now", &now, BYTES)), checkpoint;
  must(halyard_checkpoint_add(checkpoint, "even", levels[0], BYTES));
  if (!is("no-odd")) must(halyard_checkpoint_add(checkpoint, "odd", levels[1], BYTES));
  if (!is("no-sum")) must(halyard_checkpoint_add(checkpoint, "sum", &sum, sizeof sum));
  if (is("followed")) {
    must(halyard_checkpoint_add_pointer(checkpoint, "now", &now, BYTES));
    must(halyard_checkpoint_add_pointer(checkpoint, "next", &next, BYTES));
  }
  return checkpoint;
}

static void step_by_hand(halyard_checkpoint checkpoint) {
  uint64_t step = 0;
  const halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  if (status != HALYARD_NO_CHECKPOINT) must(status);
  const uint64_t interval = is("one-save") ? STEPS : is("two-saves") ? STEPS / 2 : is("three-saves") ? STEPS / 3 : 1;
  while (step < STEPS) {
    must(advance(step++));
    if (step % interval == 0) must(halyard_checkpoint_save(checkpoint, step));
  }
  must(halyard_checkpoint_wait(checkpoint));
}

static void run_loop(halyard_checkpoint checkpoint) {
  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    for (; step < STEPS && !status; ++step)
      if (!(status = halyard_checkpoint_step(checkpoint, step))) status = advance(step);
    if (!status && is("complains") && steps_done < STEPS) puts("too few samples");
    if (!status && is("skips")) fclose(fopen("finished", "w"));
  }
  must(status);
}

static void write_sum(void) {
  FILE* const file = fopen("out/sum", is("appends") ? "a" : "w");
  fprintf(file, "%" PRIu64 "\n", sum);
  fclose(file);
}

int main(int argc, char** argv) {
  arguments = argv + (argc > 0);
  const time_t began = time(NULL);
  uint32_t incarnation;
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank)), must(halyard_size(&ranks)), must(halyard_incarnation(&incarnation));
  const double joined = seconds();
  if (is("cold") && rank == 0 && access("warm", F_OK) != 0) sleep(1), fclose(fopen("warm", "w"));
  if (is("empties") && rank == 0) fclose(fopen("traces", "w"));
  if (is("runs-once") && incarnation > 0) halyard_abort(7);

  static uint64_t own[2 * CELLS];
  void* memory = own;
  if (is("symmetric")) must(halyard_alloc(sizeof own, 0, &memory));
  now = levels[0] = memset(memory, 0, sizeof own), next = levels[1] = now + CELLS;
  now[1] = (uint64_t)(is("random") && rank == 1 ? getpid() : rank + 1);
  if (is("reads") && rank == 0 && scanf("%" SCNu64, &now[1]) != 1) halyard_abort(8);

  const halyard_grid_options ring = {.size = sizeof ring, .dimensions = 1, .cells = {ranks}, .periodic = {1}};
  const halyard_field field = {.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = now};
  must(halyard_grid_create(HALYARD_WORLD, &ring, &grid));
  must(halyard_grid_add_field(grid, &field, NULL));
  must(halyard_grid_commit(grid));

  const int loops = is("no-loop") ? 0 : is("many-loops") ? 17 : is("two-loops") ? 2 : 1;
  for (int loop = incarnation > 0 && access("finished", F_OK) == 0; loop < loops; ++loop)
    (is("by-hand") ? step_by_hand : run_loop)(make_checkpoint(loop));
  if (rank == 0 && !is("sum-in-a-file") && !is("quiet")) printf("sum %" PRIu64 "\n", sum);
  if (is("summary")) printf("sum %" PRIu64 " after %d steps in %f s\n", sum, steps_done, seconds() - joined);
  if (is("rate")) printf("sum %" PRIu64 " min 1, %d cells in %f s\n", sum, 1000 * steps_done, seconds() - joined);
  if (is("units")) printf("%f %s\n", seconds() - joined, incarnation > 0 ? "ms" : "s");
  if (is("sum-in-a-file") && rank == 0) write_sum();
  if (is("timed")) printf("%.0f s\n", difftime(time(NULL), began));
  if (is("cold")) printf("%d s\n", (int)(seconds() - joined));
  must(halyard_finalize());
  if (is("skips")) remove("finished");
}
