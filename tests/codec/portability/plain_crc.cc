// The one function of ISA-L that the codec calls, for builds that cannot link that library.
#include <isa-l/crc64.h>

uint64_t crc64_ecma_refl(uint64_t seed, const unsigned char* bytes, uint64_t count) {
  constexpr uint64_t kReflectedPolynomial = 0xc96c5795d7870f42;
  uint64_t crc = ~seed;
  for (uint64_t at = 0; at < count; ++at) {
    crc ^= bytes[at];
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * kReflectedPolynomial;
  }
  return ~crc;
}
