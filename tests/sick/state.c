/* sick_state FOLDER KIB: saves step N once FOLDER/save-N exists, and ends once FOLDER/stop does. It checks every word
 * that it restores. Each rank prints "restored STEP" and "saved STEP". Rank 0 does not finalize while FOLDER/linger
 * exists. */
#define _DEFAULT_SOURCE
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void must(halyard_status status) {
  if (status != HALYARD_OK) printf("failed: %s\n", halyard_last_error()->message), exit(1);
}

static uint64_t word(int rank, uint64_t step, size_t index) {
  return (index + 1) * 0x9e3779b97f4a7c15 + (step << 32) + (uint64_t)rank;
}

int main(int count, char** arguments) {
  if (count != 3 || chdir(arguments[1]) != 0) return 2;
  const size_t words = strtoull(arguments[2], NULL, 10) * 128;
  int rank;
  uint64_t step = 0;
  halyard_checkpoint checkpoint;
  setvbuf(stdout, NULL, _IOLBF, 0);
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  uint64_t* state = calloc(words, sizeof *state);
  must(halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", state, words * sizeof *state));
  const halyard_status restored = halyard_checkpoint_restore(checkpoint, &step);
  if (restored != HALYARD_NO_CHECKPOINT) must(restored);
  for (size_t index = 0; step > 0 && index < words; ++index)
    if (state[index] != word(rank, step, index)) halyard_abort(3);
  printf("restored %d\n", (int)step);

  for (char next[32]; access("stop", F_OK) != 0; usleep(20000)) {
    snprintf(next, sizeof next, "save-%d", (int)step + 1);
    if (access(next, F_OK) != 0) continue;
    ++step;
    for (size_t index = 0; index < words; ++index) state[index] = word(rank, step, index);
    must(halyard_checkpoint_save(checkpoint, step));
    must(halyard_checkpoint_wait(checkpoint));
    printf("saved %d\n", (int)step);
  }
  printf("stopped\n");
  while (rank == 0 && access("linger", F_OK) == 0) usleep(20000);
  must(halyard_finalize());
  free(state);
}
