// What the headers of glibc 2.28 and Linux 4.18 lack. Where a system's headers lack any of it, cmake/OlderSystems.cmake
// puts this before every source file. The kernel that runs the program may still refuse each call.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// Calls that came after Linux 5.0 have the same numbers on every processor.
#ifndef SYS_pidfd_send_signal
#define SYS_pidfd_send_signal 424
#endif
#ifndef SYS_pidfd_open
#define SYS_pidfd_open 434
#endif
#ifndef SYS_close_range
#define SYS_close_range 436
#endif
#ifndef SYS_epoll_pwait2
#define SYS_epoll_pwait2 441
#endif

#ifndef CLOSE_RANGE_UNSHARE
#define CLOSE_RANGE_UNSHARE (1U << 1)
#endif
#ifndef F_SEAL_FUTURE_WRITE
#define F_SEAL_FUTURE_WRITE 0x0010
#endif
#ifndef MADV_POPULATE_WRITE
#define MADV_POPULATE_WRITE 23
#endif
#ifndef STATX_MNT_ID
#define STATX_MNT_ID 0x00001000U
#endif

#if !__GLIBC_PREREQ(2, 30)
inline pid_t gettid() noexcept { return static_cast<pid_t>(syscall(SYS_gettid)); }

// Without this call libstdc++ turns a steady deadline into a date, and kNever overflows: the wait spins, with its mutex
// held. A wait that ends early here is a spurious wake-up.
#define _GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT 1
inline int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                  const timespec* deadline) {
  constexpr long kSecond = 1'000'000'000;
  constexpr long kMostSeconds = 3600;
  timespec present{};
  timespec date{};
  clock_gettime(clock, &present);
  clock_gettime(CLOCK_REALTIME, &date);
  const long seconds = deadline->tv_sec - present.tv_sec;
  const long nanoseconds = date.tv_nsec + kSecond + deadline->tv_nsec - present.tv_nsec;
  date = {date.tv_sec +
              (seconds < -1             ? -1
               : seconds > kMostSeconds ? kMostSeconds
                                        : seconds) -
              1 + nanoseconds / kSecond,
          nanoseconds % kSecond};
  return pthread_cond_timedwait(condition, mutex, &date);
}
#endif

#if !__GLIBC_PREREQ(2, 33)
#define mallinfo2 mallinfo  // for the tests, which stay under its 2 GiB
#endif

#if !__GLIBC_PREREQ(2, 34)
inline void closefrom(int first) noexcept {
  if (syscall(SYS_close_range, first, ~0U, 0) == 0) return;
  if (DIR* const folder = opendir("/proc/self/fd")) {  // a container's limit can be 2^30
    while (const dirent* entry = readdir(folder))
      if (const int open = entry->d_name[0] == '.' ? -1 : atoi(entry->d_name); open >= first && open != dirfd(folder))
        close(open);
    closedir(folder);
    return;
  }
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  for (rlim_t descriptor = first; descriptor < limit.rlim_cur; ++descriptor) close(static_cast<int>(descriptor));
}
#endif
