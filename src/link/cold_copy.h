// A copy that this core will probably never read. It goes round the cache, so it neither fetches the lines that it
// overwrites nor pushes out the program's.
#pragma once

#include <cstring>

#include "base/bytes.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace halyard {

// `to` is the start of a cache line.
inline void cold_copy(std::byte* to, ByteView from) {
  size_t done = 0;
#ifdef __SSE2__
  for (const size_t lines = from.size() - from.size() % kCacheLine; done < lines; done += sizeof(__m128i))
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + done),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from.data() + done)));
  _mm_sfence();  // another thread may be the one to send it again
#endif
  std::memcpy(to + done, from.data() + done, from.size() - done);
}

}  // namespace halyard
