/* Preloaded into a job, it fails the reads of a file with EIO while the folder FAILING_DISKS has an entry named after
 * the number of that file's device. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define INTERPOSED __attribute__((visibility("default")))

static int fails(int file) {
  struct stat status;
  char mark[PATH_MAX];
  const char* folder = getenv("FAILING_DISKS");
  if (!folder || fstat(file, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  snprintf(mark, sizeof mark, "%s/%lu", folder, (unsigned long)status.st_dev);
  if (access(mark, F_OK) != 0) return 0;
  errno = EIO;
  return 1;
}

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name) */
INTERPOSED ssize_t read(int file, void* into, size_t bytes) {
  return fails(file) ? -1 : syscall(SYS_read, file, into, bytes);
}

INTERPOSED ssize_t pread(int file, void* into, size_t bytes, off_t offset) {
  return fails(file) ? -1 : syscall(SYS_pread64, file, into, bytes, offset);
}
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */
