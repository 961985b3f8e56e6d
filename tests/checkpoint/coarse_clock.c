/* Preloaded, it rounds the time of day down to the hour, so that two processes read the same. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) *time = (struct timespec){.tv_sec = time->tv_sec / 3600 * 3600};
  return result;
}
