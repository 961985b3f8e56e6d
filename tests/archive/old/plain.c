/* usage: plain DIRECTORY STEPS
 * Two arrays of one size, of which the first is added by its pointer, and so is packed last. */
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kWords = 40 };

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

int main(int count, char** arguments) {
  int rank;
  uint64_t level[kWords], sums[kWords] = {0}, *pointer = level, step = 0;
  const uint64_t steps = strtoull(arguments[count - 1], NULL, 10);
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  for (int i = 0; i < kWords; ++i) level[i] = 1000 * rank + i;

  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options,
                                              .directory = arguments[1],
                                              .description = "a model",
                                              .program = "plain",
                                              .interval_steps = 5};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add_pointer(checkpoint, "level", &pointer, sizeof level));
  must(halyard_checkpoint_add(checkpoint, "sums (of all, so far)", sums, sizeof sums));
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    const uint64_t first = step;
    uint64_t total = 0;
    for (; step < steps && !status; ++step) {
      status = halyard_checkpoint_step(checkpoint, step);
      for (int i = 0; i < kWords; ++i) sums[i] += level[i] = level[i] * 6364136223846793005U + step;
    }
    for (int i = 0; i < kWords; ++i) total = total * (31 + rank) + sums[i];
    if (!status) status = halyard_allreduce(HALYARD_WORLD, &total, &total, 1, HALYARD_UINT64, HALYARD_SUM);
    if (!status && rank == 0) printf("from %" PRIu64 " to %" PRIx64 "\n", first, total);
  }
  must(status);
  must(halyard_finalize());
}
