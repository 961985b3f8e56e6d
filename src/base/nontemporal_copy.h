// A copy with non-temporal stores, for data that this core will probably never read. It neither fetches the cache lines
// that it overwrites nor evicts the program's. On processors other than x86 it is an ordinary copy.
#pragma once

#include <cstring>

#include "base/bytes.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace halyard {

// `to` is the start of a cache line. Later stores are ordered after the copy, but earlier ones are not ordered before
// it.
inline void nontemporal_copy(std::byte* to, ByteView from) {
  size_t done = 0;
#ifdef __SSE2__
  constexpr size_t kAhead = 2 * kKiB;  // the processor's own prefetching stops at the end of each page
  for (; from.size() - done >= kCacheLine; done += kCacheLine) {
    if (from.size() - done > kAhead) __builtin_prefetch(&from[done + kAhead]);
    const auto* source = reinterpret_cast<const __m128i*>(&from[done]);
    auto* line = reinterpret_cast<__m128i*>(to + done);
#pragma GCC unroll 4
    for (size_t part = 0; part < kCacheLine / sizeof *line; ++part)
      _mm_stream_si128(line + part, _mm_loadu_si128(source + part));
  }
  _mm_sfence();
#endif
  if (done < from.size()) std::memcpy(to + done, &from[done], from.size() - done);
}

}  // namespace halyard
