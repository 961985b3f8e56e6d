/* Steps until the working directory has a file named "stop": operators_walker [CHECKPOINT-DIRECTORY]
 *
 * It saves once, at step 10. While there is a file named "hold", it stands at step 20. */
#define _DEFAULT_SOURCE
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

int main(int count, char** words) {
  setlinebuf(stdout);
  must(halyard_init_resilient(NULL));
  uint64_t step = 0, steps_taken = 0;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {
      .size = sizeof options, .interval_steps = 1000000, .directory = count > 1 ? words[1] : NULL};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "steps", &steps_taken, sizeof steps_taken));
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    printf("resumed at %" PRIu64 "\n", step);
    for (int64_t any_stops = 0; !any_stops && !status; step++, steps_taken++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status && step == 10) status = halyard_checkpoint_save(checkpoint, step);
      if (!status && step == 20 && !(status = halyard_checkpoint_wait(checkpoint))) {
        puts("walking");
        while (access("hold", F_OK) == 0) usleep(10000);
      }
      usleep(10000);
      const int64_t stops = access("stop", F_OK) == 0;
      if (!status) status = halyard_allreduce(HALYARD_WORLD, &stops, &any_stops, 1, HALYARD_INT64, HALYARD_SUM);
    }
  }
  must(status);
  puts(steps_taken == step ? "arrived" : "astray");
  must(halyard_finalize());
}
