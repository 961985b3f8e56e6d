// Data that says where it belongs: no two seeds, and no two offsets, give the same bytes for long.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace halyard::test {

inline std::vector<uint8_t> pattern(uint64_t seed, size_t bytes) {
  std::vector<uint8_t> made(bytes);
  for (size_t at = 0; at < bytes; at += 8) {
    uint64_t word = (at + 1 + (seed << 32)) * 0x9e3779b97f4a7c15;
    word = (word ^ word >> 29) * 0xbf58476d1ce4e5b9 | 0x0101'0101'0101'0101;
    std::memcpy(&made[at], &word, std::min<size_t>(8, bytes - at));
  }
  return made;
}

inline bool holds_pattern(std::span<const uint8_t> memory, uint64_t seed) {
  return std::ranges::equal(memory, pattern(seed, memory.size()));
}

inline bool is_zero(std::span<const uint8_t> memory) {
  return memory.empty() || (memory[0] == 0 && std::memcmp(memory.data(), memory.data() + 1, memory.size() - 1) == 0);
}

}  // namespace halyard::test
