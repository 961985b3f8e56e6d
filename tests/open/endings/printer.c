/* Rank 0 prints a line for each of $STEPS steps, $PAUSE microseconds apart, saving at every tenth. With $ABORT it ends
 * by halyard_abort(0), as shmem_global_exit(0) does. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int setting(const char* name) { return getenv(name) ? atoi(getenv(name)) : 0; }

int main(void) {
  int rank;
  uint64_t step, state = 0;
  halyard_checkpoint checkpoint;
  halyard_status status;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 1;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < setting("STEPS") && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status && rank == 0) printf("step %d\n", (int)step), fflush(stdout);
      if (!status && getenv("MARK") && step == setting("MARK")) fclose(fopen("marked", "w"));
      usleep(setting("PAUSE"));
    }
  if (!status && getenv("ABORT")) halyard_abort(0);
  return status || halyard_finalize();
}
