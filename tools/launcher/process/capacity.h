// How much room this host has for the ranks of a lost one.
#pragma once

#include <sys/types.h>

#include <span>

#include "base/settings.h"

namespace halyard::launcher {

// How many ranks it could run in all, if none is larger than the largest of those that it is `running`. The result
// allows for the memory, the ports and the launcher's descriptors.
size_t room_for_ranks(std::span<const pid_t> running, PortRange ports);
// How many ranks those ports serve.
size_t ranks_for_ports(PortRange ports);

}  // namespace halyard::launcher
