// The standard's calls return no error, so this is where a status ends up.
#pragma once

#include "shmem/define.h"

namespace halyard::shmem {

// Prints one line, and ends the process.
[[noreturn, gnu::cold, gnu::format(printf, 1, 2)]] void fatal(const char* format, ...);

// Deals with the calling thread's latest error. It returns only from a peer's failure that the program handles itself.
[[gnu::cold]] void handle_error();

inline bool ok(halyard_status status) {
  if (status == HALYARD_OK) [[likely]] {
    return true;
  }
  handle_error();
  return false;
}

bool exits_at_a_failure();
bool leaves_sigterm_to_launcher();

}  // namespace halyard::shmem
