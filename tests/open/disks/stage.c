#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char** argv) { /* NAME INPUT OUTPUT */
  unsigned long sum = 0;
  uint64_t step;
  int rank;
  halyard_checkpoint checkpoint;
  halyard_status status;
  halyard_checkpoint_options options = {
      .size = sizeof options, .name = argv[1], .directory = getenv("DIRECTORY"), .interval_steps = 10};
  FILE* file = fopen(argv[2], "r");
  if (!file || fscanf(file, "%lu", &sum) != 1 || fclose(file)) return 2;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "sum", &sum, sizeof sum))
    return 2;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    if (rank == 0) printf("%s begins at step %lu\n", argv[1], (unsigned long)step), fflush(stdout);
    for (; step < 55 && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      sum += 1 + 1000 * (getenv("MISTAKE") && step == 45 && !strcmp(argv[1], "forward"));
    }
  }
  if (status) return fprintf(stderr, "%s\n", halyard_last_error()->message), 1;
  if (rank == 0 && (!(file = fopen(argv[3], "w")) || fprintf(file, "%lu\n", sum) < 0 || fclose(file))) return 2;
  return halyard_finalize();
}
