/* usage: nested
 * Each step of a loop has a loop of its own, and only the hosts keep their checkpoints. With STOP set, it fails in the
 * middle of both, unless it is task 0. DESCRIPTION is the outer loop's. */
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank;
static const char* task;

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static uint64_t run_loop(int is_inner, uint64_t sum, int stops) {
  const char* name = is_inner ? "inner" : "outer";
  const halyard_checkpoint_options options = {.size = sizeof options,
                                              .name = name,
                                              .description = is_inner ? NULL : getenv("DESCRIPTION"),
                                              .interval_steps = is_inner ? 2 : 1};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "sum", &sum, sizeof sum));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (rank == 0 && step > 0) printf("task %s: %s from %" PRIu64 "\n", task, name, step);
    for (; step < 6; ++step) {
      must(halyard_checkpoint_step(checkpoint, step));
      must(halyard_checkpoint_wait(checkpoint));
      if (is_inner && stops && step == 5) must(halyard_barrier(HALYARD_WORLD)), exit(1);
      sum = is_inner ? sum * 31 + step : run_loop(1, sum, stops && step == 2);
    }
  }
  must(status);
  if (!is_inner) printf("task %s: rank %d has %" PRIx64 "\n", task, rank, sum);
  must(halyard_checkpoint_destroy(checkpoint));
  return sum;
}

int main(void) {
  const char* number = getenv("HALYARD_TASK");
  task = number ? number : "none";
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  run_loop(0, rank, getenv("STOP") && strcmp(task, "0") != 0);
  must(halyard_finalize());
}
