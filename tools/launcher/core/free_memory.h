#pragma once

#include <cstdint>

namespace halyard::launcher {

// The bytes that this process and its children could still take before the kernel killed one of them.
uint64_t free_memory();

}  // namespace halyard::launcher
