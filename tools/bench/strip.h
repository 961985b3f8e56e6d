// What the benchmarks send: bytes that do not compress, and that the receiver can check from a seed alone.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

// The choice of a clone is made while the program loads, before a sanitizer is ready for it.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
#define FOR_EACH_VECTOR_UNIT __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_VECTOR_UNIT
#endif

namespace halyard::bench {

// A well-stirred function of its arguments, the same on every rank.
constexpr uint64_t mix(uint64_t x) {
  x = (x + 0x9e3779b97f4a7c15) * 0xd6e8feb86659fd93;
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}
constexpr uint64_t mix(uint64_t first, uint64_t second, auto... rest) { return mix(mix(first) ^ second, rest...); }

inline void shuffle(std::span<int> items, uint64_t seed) {
  for (size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[mix(seed, left) % left]);
}

// A strip may start at any address.
inline void store_word(std::byte* at, uint64_t word) { std::memcpy(at, &word, sizeof word); }
inline uint64_t load_word(const std::byte* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

void fill(std::span<std::byte> strip, uint64_t seed);
// How many bytes differ from what `fill` writes.
uint64_t count_wrong(std::span<const std::byte> strip, uint64_t seed);
// How many bytes differ in a strip that has already been seen to be wrong. It is at least 1.
uint64_t count_wrong_against(std::span<const std::byte> strip, std::span<const std::byte> expected);

// The same for one word in each 4 KiB, which leaves only the cost of moving the strip.
void stamp(std::span<std::byte> strip, uint64_t seed);
uint64_t count_wrong_stamps(std::span<const std::byte> strip, uint64_t seed);

}  // namespace halyard::bench
