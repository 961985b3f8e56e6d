/* usage: late_caller MILLISECONDS
 * Each rank tests a word, depending on everyone, and exits at its first error. Rank 0 computes for that long between
 * two tests, so the others have usually gone before it is told. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  int rank, met;
  void* word;
  if (count != 2 || halyard_init(NULL) || halyard_rank(&rank) || halyard_alloc(sizeof(uint64_t), 0, &word)) return 1;
  printf("started %d\n", rank);
  while (halyard_test(word, HALYARD_NE, 0, NULL, &met, NULL) == HALYARD_OK)
    usleep(1000 * (rank == 0 ? atoi(arguments[1]) : 1));
  printf("rank %d is told: %s\n", rank, halyard_last_error()->message);
  _exit(1);
}
