// What the kernel says of a process that is not the launcher's child.
#pragma once

#include <optional>

#include "base/handles.h"

namespace halyard::launcher {

// Nothing while it runs. Before Linux 6.15, nothing either once its parent has reaped it.
std::optional<int> wait_status_of(const Fd& pidfd);
// A copy for the launcher to keep. It is empty where descriptors are short.
Fd kept_copy(const Fd& pidfd);

}  // namespace halyard::launcher
