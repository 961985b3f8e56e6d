// Ending the process with no exit handlers, since those may wait for ranks that have gone.
#pragma once

#include "base/function_ref.h"

namespace halyard::checkpoint {

// Flushes the C and Fortran streams, and calls `end`, which must not return.
void flush_streams_and_end(FunctionRef<void()> end);

}  // namespace halyard::checkpoint
