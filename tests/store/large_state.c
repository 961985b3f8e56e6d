/* large_state MIB SAVES [SLOTS [FATAL]]: saves a state that changes all over, or that is tracked and changes in one of
 * its SLOTS at each step. Rank 0 prints how long each save and restore took, and how long one copy of the state takes.
 * Unless it has been restored, rank 1 is killed during save number FATAL. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static double seconds(void) {
  struct timespec time;
  timespec_get(&time, TIME_UTC);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static uint64_t word(int rank, uint64_t step, size_t index) {
  return (index + 1) * 0x9e3779b97f4a7c15 + (step << 32) + (uint64_t)rank;
}

static uint64_t last_change(uint64_t step, uint64_t slot, uint64_t slots) {
  return step < slot ? 0 : step - (step - slot) % slots;
}

/* It copies one half to the other, twice, and so needs no more memory. */
static double seconds_of_copy(uint64_t* state, size_t words) {
  const size_t half = words / 2;
  const double began = seconds();
  memcpy(state, state + half, half * sizeof *state);
  memcpy(state + half, state, half * sizeof *state);
  return seconds() - began;
}

int main(int count, char** arguments) {
  if (count < 3) return 2;
  const size_t words = strtoull(arguments[1], NULL, 10) * (1 << 17) + 1;
  const uint64_t saves = strtoull(arguments[2], NULL, 10);
  const uint64_t slots = count > 3 ? strtoull(arguments[3], NULL, 10) : 1;
  const uint64_t fatal = count > 4 ? strtoull(arguments[4], NULL, 10) : 0;
  const size_t slot_words = (words + slots - 1) / slots;
  int rank;
  halyard_checkpoint checkpoint;
  setvbuf(stdout, NULL, _IOLBF, 0);
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  uint64_t* state = calloc(words, sizeof *state);
  must(halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", state, words * sizeof *state));
  if (slots > 1) must(halyard_checkpoint_track(checkpoint, "state"));

  uint64_t step = 0;
  double began = seconds();
  const halyard_status restored = halyard_checkpoint_restore(checkpoint, &step);
  if (restored != HALYARD_NO_CHECKPOINT) must(restored);
  if (rank == 0) printf("restored %d in %.4f s\n", (int)step, seconds() - began);
  for (size_t index = 0; index < words; ++index) {
    const uint64_t right = word(rank, slots > 1 ? last_change(step, index / slot_words, slots) : step, index);
    if (restored == HALYARD_OK && state[index] != right) halyard_abort(3);
    state[index] = right;
  }

  while (++step <= saves) {
    const size_t first = step % slots * slot_words;
    const size_t end = first + slot_words < words ? first + slot_words : words;
    for (size_t index = first; index < end; ++index) state[index] = word(rank, step, index);
    if (slots > 1) must(halyard_checkpoint_changed(checkpoint, state + first, (end - first) * sizeof *state));
    must(halyard_barrier(HALYARD_WORLD));
    began = seconds();
    must(halyard_checkpoint_save(checkpoint, step));
    const double pause = seconds() - began;
    if (step == fatal && rank == 1 && restored != HALYARD_OK) raise(SIGKILL);
    const halyard_status saved = halyard_checkpoint_wait(checkpoint);
    if (saved == HALYARD_NO_RESOURCES) {
      printf("not saved: %s\n", halyard_last_error()->message);
      continue;
    }
    must(saved);
    if (rank == 0) printf("saved %d in %.4f s, with a pause of %.4f s\n", (int)step, seconds() - began, pause);
  }
  must(halyard_barrier(HALYARD_WORLD));
  const double copy = seconds_of_copy(state, words);
  if (rank == 0) printf("one copy takes %.4f s\n", copy);
  must(halyard_finalize());
  free(state);
}
