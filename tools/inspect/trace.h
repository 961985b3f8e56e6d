// The ranks' recent operations, in the Trace Event format that Perfetto and Chrome open.
#pragma once

#include "inspect/snapshot.h"

namespace halyard::inspect {

// Returns the number of operations in it.
size_t write_trace(const std::string& path, std::span<const Snapshot> snapshots);

}  // namespace halyard::inspect
