/* Each rank prints when it began to act as part of the job, and, once it is out, when a wait of its last succeeded.
 * The first incarnations connect to every other rank, or in a larger job to the nearest eight. */
#include <halyard.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank, size;
  uint32_t incarnation;
  void* word;
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_size(&size) || halyard_incarnation(&incarnation))
    return 1;
  double acted = seconds();
  if (halyard_alloc(sizeof(uint64_t), 0, &word)) return 1;
  for (int distance = -4; distance <= 4 && incarnation == 0; ++distance) {
    const int other = (rank + 4 * size + distance) % size;
    if (other != rank && halyard_connect(&other, 1)) return 1;
  }
  printf("rank %d incarnation %u began at %f\n", rank, incarnation, acted);

  const halyard_wait_options alone = {.size = sizeof alone, .ranks = &rank, .rank_count = 1};
  for (double asked = acted; halyard_wait(word, HALYARD_EQ, 0, &alone, NULL) == HALYARD_OK; asked = seconds()) {
    acted = asked;
    usleep(20000);
  }
  printf("rank %d incarnation %u last acted at %f\n", rank, incarnation, acted);
  return 1;
}
