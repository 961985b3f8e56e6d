// What the headers of glibc 2.28 and Linux 4.18 lack. Where a system's headers lack any of it, cmake/OlderSystems.cmake
// puts this before every source file. The kernel that runs the program may still refuse each call.
#pragma once

#include <dirent.h>
#include <fcntl.h>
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
