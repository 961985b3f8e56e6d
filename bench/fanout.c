// Rank 0 sends a word to every other rank, and each answers, several times over. Run it with far fewer descriptors than
// ranks, to see that idle paths are closed and dialled again:
//
//   oshcc fanout.c -o fanout
//   HALYARD_PATHS=tcp halyard run -n 4096 -- prlimit --nofile=1024 ./fanout
#include <shmem.h>
#include <stdint.h>
#include <stdio.h>
#include <time.h>

enum { ROUNDS = 3 };

static double seconds(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}

int main(void) {
  shmem_init();
  const int rank = shmem_my_pe(), ranks = shmem_n_pes();
  uint64_t* words = shmem_calloc(ranks, sizeof *words);
  uint64_t* arrived = shmem_calloc(1, sizeof *arrived);
  long wrong = 0;

  const double began = seconds();
  for (uint64_t round = 1; round <= ROUNDS; round++) {
    if (rank != 0) {
      shmem_signal_wait_until(arrived, SHMEM_CMP_GE, round);
      shmem_putmem_signal(&words[rank], &words[0], sizeof *words, arrived, 1, SHMEM_SIGNAL_ADD, 0);
      continue;
    }
    for (int peer = 1; peer < ranks; peer++) {
      const uint64_t word = round << 32 | peer;
      shmem_putmem_signal(&words[0], &word, sizeof word, arrived, 1, SHMEM_SIGNAL_ADD, peer);
    }
    shmem_signal_wait_until(arrived, SHMEM_CMP_GE, round * (ranks - 1));
    for (int peer = 1; peer < ranks; peer++) wrong += words[peer] != (round << 32 | peer);
  }
  if (rank == 0) printf("{\"seconds_per_round\":%.3f,\"wrong\":%ld}\n", (seconds() - began) / ROUNDS, wrong);
  fflush(stdout);
  shmem_finalize();
  return wrong != 0;
}
