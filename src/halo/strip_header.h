// The header of a strip, which is the message sent across one halo edge. It is left out if the edge always carries
// one section, of opaque bytes.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "halo/compression_policy.h"

namespace halyard {

struct StripHeader {
  uint64_t selection = 0;         // a digest of the numbers of the sections that follow
  uint64_t compressed_bytes = 0;  // after the header; 0 if the sections follow as they are
  CompressionPolicy::Gossip policy;
  uint8_t restart_histories = 0;     // 1 if the sender could not expand the last strip that it received
  std::array<uint8_t, 19> unused{};  // so that the sections start on a cache line
};
static_assert(sizeof(StripHeader) == kCacheLine);

inline StripHeader& header_of(ByteSpan strip) { return *reinterpret_cast<StripHeader*>(strip.data()); }

}  // namespace halyard
