// How a PE's process ends.
#pragma once

#include <cstdint>

namespace halyard::shmem {

// A program may initialize again after its last shmem_finalize, but a launcher may let a process join only once. So the
// process stays in the job until it exits, unless the program owns the job.
void handle_exit();
// The library's threads would then keep alive a process whose own have all ended. So once the calling thread has ended,
// the process exits with its last.
void exit_with_last_thread();
// Stops this thread for good if another is leaving the job at exit, which may be why its call has failed.
void stand_aside_at_exit();

// Whether this process is a child that a PE has forked. It inherits the exit handlers, but is not in the job.
bool is_forked_child();

// Exits if the failure that this thread has just seen is a PE's call to shmem_global_exit. Returns true if this thread
// is exiting for that reason already, and has called from one of the program's exit handlers.
bool follow_global_exit();
bool is_exiting_globally();
// Tells the PE that has sent this notice of a global exit that this one's streams are flushed, if it waits for that.
void confirm_flush(uint64_t notice);

}  // namespace halyard::shmem
