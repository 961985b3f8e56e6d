/* Preloaded into a launcher. Once the file NO_MEMORY_FILE exists, malloc fails in every thread whose name starts with
 * NO_MEMORY_THREAD. The ranks are spared. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

void* __libc_malloc(size_t bytes); /* NOLINT */

static const char* file;
static const char* thread;

__attribute__((constructor)) static void read_settings(void) {
  file = getenv("NO_MEMORY_FILE");
  thread = getenv("NO_MEMORY_THREAD");
  unsetenv("LD_PRELOAD");
}

__attribute__((visibility("default"))) void* malloc(size_t bytes) {
  const int before = errno;
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  const int fails = file && thread && strncmp(name, thread, strlen(thread)) == 0 && access(file, F_OK) == 0;
  errno = fails ? ENOMEM : before;
  return fails ? NULL : __libc_malloc(bytes);
}
