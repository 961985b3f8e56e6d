// The processor's own counter of time. Reading it takes less than half as long as `now`.
#pragma once

#include <cstdint>

namespace halyard {

// Whether the kernel derives `now` from that counter, which then runs whenever `now` does, and alike on every core.
bool clock_follows_ticks();

// Call this only if that is so.
inline uint64_t read_ticks() {
#ifdef __x86_64__
  return __builtin_ia32_rdtsc();
#else
  return 0;
#endif
}

}  // namespace halyard
