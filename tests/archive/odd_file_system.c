/* Preloaded into a job, it makes the ranks' file system one of those that the variable ODDITY names:
 *   no-locks    as NFS without lockd, or Lustre without flock
 *   no-rename   nor links, as an object store
 *   late-names  a file shows at once to the process that made it, and to others when it is 1.5 s old, as on NFS */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define INTERPOSED __attribute__((visibility("default")))

enum { kMostOwnFiles = 1 << 16 };
static _Atomic unsigned long long own_files[kMostOwnFiles];
static _Atomic int own_count;

static int is_odd(const char* how) {
  const char* oddity = getenv("ODDITY");
  return oddity && strcmp(oddity, how) == 0 && strcmp(program_invocation_short_name, "checkpoint_cases") == 0;
}

static int is_hidden(int folder, const char* name) {
  struct statx status;
  struct timespec now;
  if (!is_odd("late-names") || folder == AT_FDCWD || statx(folder, name, 0, STATX_ALL, &status) != 0) return 0;
  if (!S_ISREG(status.stx_mode) || !(status.stx_mask & STATX_BTIME)) return 0;
  for (int index = 0; index < own_count && index < kMostOwnFiles; ++index)
    if (own_files[index] == status.stx_ino) return 0;
  clock_gettime(CLOCK_REALTIME, &now);
  return (now.tv_sec - status.stx_btime.tv_sec) * 1000 + (now.tv_nsec - status.stx_btime.tv_nsec) / 1000000 < 1500;
}

static int refuse(int error) { return errno = error, -1; }

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name) */
INTERPOSED int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  if (!(flags & O_CREAT) && is_hidden(folder, name)) return refuse(ENOENT);
  const int file = (int)syscall(SYS_openat, folder, name, flags, mode);
  struct stat status;
  if (file >= 0 && (flags & O_CREAT) && fstat(file, &status) == 0)
    own_files[own_count++ % kMostOwnFiles] = status.st_ino;
  return file;
}

INTERPOSED int fstatat(int folder, const char* name, struct stat* status, int flags) {
  return is_hidden(folder, name) ? refuse(ENOENT) : (int)syscall(SYS_newfstatat, folder, name, status, flags);
}

INTERPOSED struct dirent* readdir(DIR* folder) {
  struct dirent* (*next)(DIR*) = dlsym(RTLD_NEXT, "readdir");
  struct dirent* entry;
  while (errno = 0, entry = next(folder), entry && is_hidden(dirfd(folder), entry->d_name)) continue;
  return entry;
}

INTERPOSED int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  const int locks = (command >= F_GETLK && command <= F_SETLKW) || (command >= F_OFD_GETLK && command <= F_OFD_SETLKW);
  return locks && is_odd("no-locks") ? refuse(ENOLCK) : (int)syscall(SYS_fcntl, file, command, argument);
}

#define UNSUPPORTED_IF(oddity, function, parameters, arguments) \
  INTERPOSED int function parameters {                          \
    __typeof__(function)* next = dlsym(RTLD_NEXT, #function);   \
    return is_odd(oddity) ? refuse(ENOSYS) : next arguments;    \
  }
UNSUPPORTED_IF("no-locks", flock, (int file, int how), (file, how))
UNSUPPORTED_IF("no-rename", rename, (const char* from, const char* to), (from, to))
UNSUPPORTED_IF("no-rename", renameat, (int in, const char* from, int into, const char* to), (in, from, into, to))
UNSUPPORTED_IF("no-rename", symlinkat, (const char* from, int into, const char* to), (from, into, to))
UNSUPPORTED_IF("no-rename", linkat, (int in, const char* from, int into, const char* to, int how),
               (in, from, into, to, how))
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */
