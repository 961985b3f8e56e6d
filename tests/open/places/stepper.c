/* usage: stepper MIB STEPS MILLISECONDS [CRASH_AT [COMMAND]]
 * Keeps MIB of state on each rank, and saves every tenth step. The last rank is killed once at step CRASH_AT, unless
 * that is -1. Rank 0 runs $SET_UP before the steps and COMMAND after them, and fails if either does. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "stepper: %s\n", halyard_last_error()->message), exit(1);
}

int main(int count, char** words) {
  const size_t cells = 1 + (size_t)atoi(words[1]) * (1 << 17);
  const uint64_t steps = atoi(words[2]);
  const long crash_at = count > 4 ? atol(words[4]) : -1;
  int rank, size;
  uint32_t incarnation;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_size(&size));
  must(halyard_incarnation(&incarnation));
  uint64_t* state = malloc(cells * sizeof *state);
  for (size_t cell = 0; cell < cells; cell++) state[cell] = cell * 0x9e3779b97f4a7c15u + rank;
  if (rank == 0 && getenv("SET_UP") && system(getenv("SET_UP")) != 0)
    fprintf(stderr, "stepper: the set-up failed\n"), exit(3);
  must(halyard_barrier(HALYARD_WORLD));
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", state, cells * sizeof *state));
  halyard_status status = HALYARD_OK;
  uint64_t step = 0;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    if (rank == 0) printf("incarnation %u begins at step %d\n", incarnation, (int)step);
    for (; step < steps && !status; step++) {
      if (rank == size - 1 && incarnation == 0 && (long)step == crash_at) raise(SIGKILL);
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_barrier(HALYARD_WORLD);
      state[0] = state[0] * 31 + step;
      if (rank == 0 && step % 10 == 5) printf("at step %d\n", (int)step);
      usleep(1000 * atoi(words[3]));
    }
    if (!status && rank == 0 && count > 5 && system(words[5]) != 0)
      fprintf(stderr, "stepper: the command failed\n"), exit(3);
    if (!status && rank == 0) printf("result %llx\n", (unsigned long long)state[0]);
  }
  must(status);
  must(halyard_finalize());
}
