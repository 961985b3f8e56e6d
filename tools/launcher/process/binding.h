#pragma once

#include <sched.h>

#include <vector>

namespace halyard::launcher {

// Divides the cores that this process may use among `ranks`, so that consecutive ranks share caches and memory.
std::vector<cpu_set_t> share_cores(int ranks);

}  // namespace halyard::launcher
