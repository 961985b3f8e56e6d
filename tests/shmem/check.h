/* What the OpenSHMEM tests share. They are C, since the type-generic names and most users' programs are. */
#pragma once

#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define CHECK(condition)                                                                                          \
  do {                                                                                                            \
    if (!(condition)) {                                                                                           \
      fprintf(stderr, "%s:%d: PE %d: %s: not so: %s\n", __FILE__, __LINE__, shmem_my_pe(), __func__, #condition); \
      shmem_global_exit(9);                                                                                       \
    }                                                                                                             \
  } while (0)

static inline double seconds_now(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static inline void sleep_ms(long ms) {
  const struct timespec time = {ms / 1000, ms % 1000 * 1000000};
  nanosleep(&time, NULL);
}
