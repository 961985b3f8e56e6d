// What comes before the sections of a strip, on an edge that has several sections or a type.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace halyard {

struct alignas(kCacheLine) StripHeader {
  uint64_t selection = 0;  // a digest of the numbers of the sections that follow
};
static_assert(sizeof(StripHeader) == kCacheLine);

inline StripHeader& header_of(ByteSpan strip) { return *reinterpret_cast<StripHeader*>(strip.data()); }

}  // namespace halyard
