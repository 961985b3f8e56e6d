// Waits on a Fortran integer, which is signed. halyard_wait compares words as unsigned.
#define _GNU_SOURCE
#include <halyard.h>
#include <stdbool.h>
#include <time.h>

static bool holds(int64_t word, int compare, int64_t value) {
  return compare == HALYARD_GT   ? word > value
         : compare == HALYARD_GE ? word >= value
         : compare == HALYARD_LT ? word < value
                                 : word <= value;
}

static uint64_t nanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (uint64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}

int halyard_fortran_wait(const uint64_t* signal, int compare, int64_t value, halyard_wait_options options,
                         uint64_t* seen) {
  if (compare == HALYARD_EQ || compare == HALYARD_NE) return halyard_wait(signal, compare, value, &options, seen);
  const halyard_condition condition = {signal, value, compare, HALYARD_WORD_I64};
  if (!seen) return halyard_wait_all(&condition, 1, &options);

  // A wait on a condition does not say what it saw, so the word is read again. If it has moved away, the wait goes on.
  const uint64_t deadline = nanoseconds() + options.timeout_ns;
  for (;;) {
    int met = 0;
    int status = halyard_wait_all(&condition, 1, &options);
    if (!status) status = halyard_test(signal, HALYARD_EQ, 0, &options, &met, seen);
    if (status || holds((int64_t)*seen, compare, value)) return status;
    const uint64_t now = nanoseconds();
    if (options.timeout_ns != 0) options.timeout_ns = now < deadline ? deadline - now : 1;
  }
}
