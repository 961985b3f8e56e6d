// The processes of this machine.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/proc.h"

namespace halyard::inspect {

// Nothing once it has exited.
std::optional<KernelStatus> read_process(pid_t pid);
// Whether `pid` is `ancestor`, or was started by it through any number of wrappers.
bool descends_from(pid_t pid, pid_t ancestor);
bool is_launcher(pid_t pid);
// The nearest `halyard` among its ancestors, or 0.
pid_t launcher_above(pid_t pid);
// What the process takes its own id to be, which differs if it is in a container.
pid_t inner_pid(pid_t pid);
// Whether its real, effective and saved users are all `user`, unlike those of a set-user-id program.
bool runs_only_as(pid_t pid, uid_t user);

std::vector<pid_t> all_processes();

}  // namespace halyard::inspect
