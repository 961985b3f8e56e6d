// How a process ended that is not the caller's child.
#pragma once

#include "base/handles.h"

namespace halyard::launcher {

// Whether the kernel says that the process has exited with status 0. Before Linux 6.15 it forgets that as soon as the
// process's parent has reaped it.
bool has_exited_with_0(const Fd& pidfd);

}  // namespace halyard::launcher
