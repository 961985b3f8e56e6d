#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) { /* machine 2 has a wrong date */
  const int result = syscall(SYS_clock_gettime, clock, time);
  const char* machine = getenv("MACHINE");
  if (clock == CLOCK_REALTIME && machine && *machine == '2') time->tv_sec += 3600;
  return result;
}
