// Flushing Fortran's units. Its runtime cannot try a unit's lock, which even the calling thread may hold. So another
// thread does it, and is left behind if it stays blocked.
#pragma once

#include <span>

#include "checkpoint/files/flush.h"

namespace halyard::checkpoint {

// Flushes the unit that has this descriptor's file open. Returns a Flushed, or a negated errno.
using UnitFlusher = int(int descriptor, bool is_only_thread);
// The module's, which reaches the program's own runtime even if that is static. It may be null.
void set_unit_flusher(UnitFlusher* flusher);

// For the standard output, and for those that no other runtime has claimed.
void flush_units(std::span<Output> outputs);

}  // namespace halyard::checkpoint
