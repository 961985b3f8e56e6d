/* Each rank prints when it began to act as part of the job, each time that a wait succeeds, and when it is out.
 * The first incarnation's connect to every other rank, or in a larger job to the nearest eight. */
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
  const double began = seconds();
  if (halyard_alloc(sizeof(uint64_t), 0, &word)) return 1;
  for (int distance = -4; distance <= 4 && incarnation == 0; ++distance) {
    const int other = (rank + 4 * size + distance) % size;
    if (other != rank && halyard_connect(&other, 1)) return 1;
  }
  printf("rank %d incarnation %u began at %f\n", rank, incarnation, began);

  const halyard_wait_options alone = {.size = sizeof alone, .ranks = &rank, .rank_count = 1};
  for (double asked = began; halyard_wait(word, HALYARD_EQ, 0, &alone, NULL) == HALYARD_OK; asked = seconds()) {
    printf("rank %d incarnation %u acted at %f\n", rank, incarnation, asked);
    usleep(20000);
  }
  int is_out = 1; /* the wait also fails in a healthy rank, once another's failure has closed the incarnation */
  halyard_is_out(&is_out);
  if (is_out) printf("rank %d incarnation %u is out\n", rank, incarnation);
  return 1;
}
