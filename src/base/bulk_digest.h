// For the bytes of checkpoints, where the time of a digest counts.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace halyard {

// The same value as `digest`, with wider vectors if the processor has them.
uint64_t bulk_digest(ByteView bytes);

}  // namespace halyard
