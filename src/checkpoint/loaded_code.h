// What the loader and the C library can tell of the code in this process.
#pragma once

#include <sys/types.h>

#include <string>

namespace halyard::checkpoint {

// Whether the program or a library of its calls putc_unlocked or the like. If none does, a C stream's lock keeps every
// writer out.
bool can_bypass_stream_locks();

// The name of the file, without its folder, that has the function which pthread_create was given. Empty if unknown.
std::string library_in_which_began(pid_t thread);

}  // namespace halyard::checkpoint
