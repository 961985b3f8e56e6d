// How large the parts of a segment are. The defaults shrink to fit the process's resource limits.
#pragma once

#include <cstdint>

#include "base/limits.h"

namespace halyard {

// Each is a whole number of pages.
struct SegmentSizes {
  uint64_t shared_data = 0;  // memory that the program already had, such as its global variables
  uint64_t arena = 0;        // the library's own remotely writable memory
  uint64_t heap = 0;         // the symmetric heap

  uint64_t total() const { return shared_data + arena + heap; }

  // Fills in a heap or arena that `wanted` leaves at zero, and drops shared data for which there is no room. The heap's
  // default depends only on the limits, so it is the same for all ranks that have the same limits. `control_bytes` is
  // the size of the rest of the segment.
  static SegmentSizes choose(SegmentSizes wanted, uint64_t control_bytes, const ResourceLimits& limits);
};

}  // namespace halyard
