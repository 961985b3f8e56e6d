// The buffers of C++'s file streams. Each has a FILE in the C library's list, which it uses only for its descriptor.
// Nothing leads back from there, so the buffer is searched for in the program's memory.
#pragma once

#include <cstdio>
#include <span>

namespace halyard::checkpoint {

// No other thread may run meanwhile, since such a buffer has no lock. Returns 0 or an errno.
int flush_buffers_over(std::span<FILE* const> files);

}  // namespace halyard::checkpoint
