/* Preloaded, it slows the reads and writes of files under $SLOW_DISK. The length of the file $SLOW_DISK.pace is the
 * milliseconds that each MiB takes. While $SLOW_DISK.stall exists, none returns, and no lock is given. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define INTERPOSED __attribute__((visibility("default")))

static off_t length_of(const char* disk, const char* knob) {
  char path[PATH_MAX];
  struct stat status;
  snprintf(path, sizeof path, "%s.%s", disk, knob);
  return stat(path, &status) == 0 ? status.st_size : -1;
}

static void delay(int file, size_t bytes) {
  const char* disk = getenv("SLOW_DISK");
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (!disk || readlink(link, path, sizeof path - 1) < 0 || strncmp(path, disk, strlen(disk)) != 0) return;
  while (length_of(disk, "stall") >= 0) usleep(10000);
  const off_t pace = length_of(disk, "pace");
  if (pace > 0) usleep((useconds_t)((size_t)pace * 1000 * bytes >> 20));
}

INTERPOSED ssize_t pread(int file, void* into, size_t bytes, off_t offset) {
  return delay(file, bytes), syscall(SYS_pread64, file, into, bytes, offset);
}

INTERPOSED ssize_t pwrite(int file, const void* from, size_t bytes, off_t offset) {
  return delay(file, bytes), syscall(SYS_pwrite64, file, from, bytes, offset);
}

INTERPOSED int flock(int file, int operation) { return delay(file, 0), (int)syscall(SYS_flock, file, operation); }
