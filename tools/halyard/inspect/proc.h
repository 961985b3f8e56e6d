// What /proc says about a process.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace halyard::inspect {

struct ProcessFacts {
  std::string name;
  char state = 0;  // of the main thread, as ps gives it
  pid_t parent = 0;
  Duration cpu{};
};

// Nothing once it has exited.
std::optional<ProcessFacts> read_process(pid_t pid);
// Whether `pid` is `ancestor`, or was started by it through any number of wrappers.
bool descends_from(pid_t pid, pid_t ancestor);
// What the process takes its own id to be, which differs if it is in a container.
pid_t inner_pid(pid_t pid);

std::vector<pid_t> all_processes();

}  // namespace halyard::inspect
