// What /proc says about a process.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace halyard {

struct KernelStatus {
  std::string name;
  char state = 0;  // of the main thread, as ps gives it
  pid_t parent = 0;
  Duration cpu{};
  uint64_t start_ticks = 0;  // in clock ticks since boot
};

// The start of /proc/PID/NAME. Empty if the process has gone, or /proc will not say.
std::string read_proc_file(pid_t pid, const char* name);

// Nothing in the same cases. One that has exited and has not been reaped still has its facts.
std::optional<KernelStatus> kernel_status_of(pid_t pid);

}  // namespace halyard
