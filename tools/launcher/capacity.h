// How much room this host has for the ranks of a lost one.
#pragma once

#include <sys/types.h>

#include "base/settings.h"
#include "launcher/placement/messages.h"

namespace halyard::launcher {

// `ranks` has the process of each rank that is placed here, or zero for one that is not running yet. The result allows
// for the memory, the ports and the launcher's descriptors, and for no more than `most_guests`.
placement::Capacity measure_capacity(std::span<const pid_t> ranks, size_t most_guests, PortRange ports);

}  // namespace halyard::launcher
