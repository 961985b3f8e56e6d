// A descriptor that names one process, and never a later one with the same pid.
//
// It is a pidfd. Linux has none before 5.3, and neither has RHEL 8. There it is the process's stat file in /proc, which
// can be read until the process has been reaped. See journal/other-toolchains.md.
#pragma once

#include <sys/types.h>

#include "base/handles.h"

namespace halyard {

// Empty, with errno set, if that fails. ESRCH means that there is no such process.
Fd open_process(pid_t pid);
// To send to another process, which passes it to `received_process`.
Fd open_this_process();
// `sender` is the pid that the kernel gave with it. Empty if descriptors are short.
Fd received_process(Fd process, pid_t sender);

// Whether it becomes readable at the exit. Otherwise `has_exited` must be asked from time to time.
bool signals_its_exit(const Fd& process);
// With all its threads.
bool has_exited(const Fd& process);
// Not positive if the process has been reaped.
pid_t pid_of(const Fd& process);
// Returns false, with errno set, if that fails.
bool signal_process(const Fd& process, int signal);

}  // namespace halyard
