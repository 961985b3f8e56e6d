// What this process can know for certain about the program's threads, which are all but the library's and the kernel's.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/proc.h"

namespace halyard {

// All that there were at one instant. Nothing if threads came or went meanwhile, or /proc does not show this process.
std::optional<std::vector<pid_t>> program_threads();
bool has_one_program_thread();
bool has_no_program_thread();

// If the thread sleeps until another of this process wakes it, as an idle worker or one in pthread_join does, how often
// it has stopped running. While that number stays the same, it has not run.
std::optional<uint64_t> switches_if_parked(pid_t thread);

// Whether the program handles a signal that is not a fault's. A handler can store to a word, or wake a thread.
bool handles_signals();
// Makes SIGTERM do nothing in this process, unless the program has chosen what it does. That counts as no handler.
void disregard_sigterm();

}  // namespace halyard
