// Every tuning constant of the seal layer, with its unit and its reason. Both ends of a stream must agree on them.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace halyard {

// The most that one record carries. A 64 KiB strip fits with the small frames before it, and a record that is being
// sealed or opened stays in a core's own cache.
constexpr size_t kMaxRecordContent = 96 * kKiB;
// A key is replaced once it has sealed this much, which is 2^32 blocks. RFC 7253 allows a key 2^48.
constexpr uint64_t kBytesPerKey = 64 * kGiB;
// Each record counts for this much more than its content, which allows a key 2^28 records at most.
constexpr uint64_t kKeyWearPerRecord = 256;

}  // namespace halyard
