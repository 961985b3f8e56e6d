// C++'s standard streams. One that has a buffer of its own has no lock, so it must not be flushed under a thread that
// is writing to it.
#pragma once

namespace halyard::checkpoint {

// Returns false if output may be left. Beside other threads, a buffer is left to its next writer.
bool flush_cxx_streams();

}  // namespace halyard::checkpoint
