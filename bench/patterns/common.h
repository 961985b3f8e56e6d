/* What the programs in this folder share. Each prints lines of "NAME VALUE UNIT", and checks every value that it moves.
 */
#pragma once

#include <shmem.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static inline double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec * 1e-9;
}

static inline void require(int condition, const char* what) {
  if (condition) return;
  fprintf(stderr, "PE %d: %s\n", shmem_my_pe(), what);
  shmem_global_exit(1);
}

static inline void report(const char* name, const char* variant, double value, const char* unit) {
  if (shmem_my_pe() == 0) printf("%s/%s %.4g %s\n", name, variant, value, unit);
}

/* Xorshift. The state must not be zero. */
static inline uint64_t next_random(uint64_t* state) {
  *state ^= *state << 13;
  *state ^= *state >> 7;
  return *state ^= *state << 17;
}
