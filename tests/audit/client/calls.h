// How the clients make their calls, and what becomes of one that fails.
#pragma once

#include <halyard.h>

#include "recorder.h"

namespace audit {

// Thrown when a call fails. halyard_last_error has the rest.
struct CallFailed {};

// When this thread last had a call succeed, and fail. The call that failed ran between the two.
inline thread_local double last_success = 0, last_failure = 0;

inline void must(halyard_status status) {
  (status == HALYARD_OK ? last_success : last_failure) = now();
  if (status != HALYARD_OK) throw CallFailed{};
}

inline bool is_out() {
  int out = 0;
  return halyard_is_out(&out) == HALYARD_OK && out != 0;
}

// Records the calling thread's last error as `event`, and returns its status.
halyard_status note_error(const Recorder& recorder, const char* event);
// The same, and ends the process.
[[noreturn]] void give_up(const Recorder& recorder);
// Records the last error as what the process was told, and gives up unless that is a peer's failure.
halyard_status note_failure(const Recorder& recorder);

bool one_in(uint64_t times);

// Says that a call of the set-up is next, and lets the members come to it at different times.
void stagger(const Recorder& recorder, const char* call);

}  // namespace audit
