// C++'s standard streams. One that has a buffer of its own has no lock, so it must not be flushed under a thread that
// is writing to it.
#pragma once

namespace halyard::checkpoint {

// Returns 0 or an errno. A buffer that another thread keeps in use is left to that thread.
int flush_cxx_streams();

}  // namespace halyard::checkpoint
