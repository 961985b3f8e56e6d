// What the kernel says of a process that is not the launcher's child.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/handles.h"

namespace halyard::launcher {

// In the launcher's own namespace. It is not positive once the process has been reaped.
pid_t pid_of(const Fd& pidfd);
// Nothing while it runs. Before Linux 6.15, nothing either once its parent has reaped it.
std::optional<int> wait_status_of(const Fd& pidfd);

}  // namespace halyard::launcher
