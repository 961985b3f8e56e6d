// The values that are exchanged. Each follows from its place and its moment, so a receiver knows what was sent.
#pragma once

#include <cfenv>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "../client/message_plan.h"

namespace audit {

// An epoch is one attempt of a group, from a restore to the next failure. A repeated step has other values.
struct Moment {
  uint64_t epoch, step;
};

// The bits of a real of 4 or 8 bytes. Neighbouring places and steps form a wave, which in turn has NaNs, infinities and
// subnormals among it, becomes subnormal or nearly overflows as a whole, or gives way to noise or zeros.
uint64_t real_bits(size_t bytes, uint64_t series, uint64_t place, Moment moment);

inline uint64_t digest_of(const void* memory, size_t bytes, uint64_t start) {
  return mix(digest(memory, bytes), start);
}

// Copies one value. The usual sizes are constants, for speed.
inline void copy_value(void* to, const void* from, size_t bytes) {
  if (bytes == 8) {
    std::memcpy(to, from, 8);
  } else if (bytes == 4) {
    std::memcpy(to, from, 4);
  } else {
    std::memcpy(to, from, bytes);
  }
}

inline void store(void* memory, size_t bytes, uint64_t bits) { copy_value(memory, &bits, bytes); }

inline uint64_t load(const void* memory, size_t bytes) {
  uint64_t bits = 0;
  copy_value(&bits, memory, bytes);
  return bits;
}

// While it lives, the thread has one of the rounding modes, and may flush subnormals or trap on invalid operations.
class OddArithmetic {
 public:
  explicit OddArithmetic(uint64_t choice);
  OddArithmetic(const OddArithmetic&) = delete;
  ~OddArithmetic() { std::fesetenv(&usual_); }

 private:
  std::fenv_t usual_{};
};

}  // namespace audit
