// What can be known of the program's other threads, before a save flushes a buffer that they may use with no lock.
// Watching the buffer proves nothing, since a thread may begin to write just after the last look.
#pragma once

namespace halyard::checkpoint {

// There are none but MPI's, or only the caller could wake them. So none writes until it does. They get a moment, as
// OpenMP's need, unless that has lately been in vain. The caller must hold no lock that one may be waiting for.
bool do_other_threads_come_to_rest();

}  // namespace halyard::checkpoint
