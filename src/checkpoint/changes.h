// Finds the parts of a shard that differ from the previous checkpoint's, so that only those need be sent. A state often
// has parts that seldom change, such as recorded traces, and the snapshot that a rebuild saves has not changed at all.
#pragma once

#include <vector>

#include "checkpoint/erasure_code.h"

namespace halyard::checkpoint {

struct ByteRange {
  size_t offset;
  size_t bytes;

  bool operator==(const ByteRange&) const = default;
};

// The ranges of shard `index` that may differ between the encodings of two padded states, in ascending order.
std::vector<ByteRange> changed_ranges(const ErasureCode& code, int index, size_t shard_bytes, ByteView before,
                                      ByteView now);

}  // namespace halyard::checkpoint
