/* Preloaded, it holds up every write to a file in the folder SLOW_FOLDER, for as long as the file STALL_FILE exists.
 * With SPIN set, the writer stays runnable meanwhile, as a starved one does. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_slow(int descriptor) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const char* folder = getenv("SLOW_FOLDER");
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, folder, strlen(folder)) == 0;
}

ssize_t write(int descriptor, const void* data, size_t bytes) {
  while (access(getenv("STALL_FILE"), F_OK) == 0 && is_slow(descriptor))
    if (!getenv("SPIN")) usleep(10000);
  return syscall(SYS_write, descriptor, data, bytes);
}
