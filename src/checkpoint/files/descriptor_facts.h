#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace halyard::checkpoint {

// These do nothing to a regular file that is open, and so can mark the library's own. Folder::open adds the first.
constexpr int kFlagsOfOwnFile = O_NONBLOCK | O_NOFOLLOW;
inline bool is_own_file(int flags) { return flags >= 0 && (flags & kFlagsOfOwnFile) == kFlagsOfOwnFile; }

// As fstat, for a descriptor that another thread may be opening or closing. The thread sanitizer calls that a race.
inline int stat_any_descriptor(int descriptor, struct stat* facts) {
  return static_cast<int>(syscall(SYS_fstat, descriptor, facts));
}

}  // namespace halyard::checkpoint
