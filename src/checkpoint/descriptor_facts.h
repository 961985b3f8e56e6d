#pragma once

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace halyard::checkpoint {

// As fstat, for a descriptor that another thread may be opening or closing. The thread sanitizer calls that a race.
inline int stat_any_descriptor(int descriptor, struct stat* facts) {
  return static_cast<int>(syscall(SYS_fstat, descriptor, facts));
}

}  // namespace halyard::checkpoint
