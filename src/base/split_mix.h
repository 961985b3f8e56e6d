#pragma once

#include <cstdint>

namespace halyard {

// The next word of SplitMix64. A seed draws the same words on every machine, and with every standard library.
constexpr uint64_t split_mix(uint64_t& state) {
  uint64_t word = state += 0x9e3779b97f4a7c15;
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

}  // namespace halyard
