#include "bench/strip.h"

#include <algorithm>
#include <cstring>
#include <vector>

namespace halyard::bench {
namespace {

using Vector [[gnu::vector_size(32)]] = uint64_t;

constexpr size_t kStampEvery = 4096;
constexpr size_t kVectors = 6;
constexpr size_t kRow = kVectors * sizeof(Vector);

// Xorshift generators side by side: two shifts a word and no multiply, which every vector unit has. There are enough to
// hide the shifts' latency, and few enough to stay in registers. `visit(at, vector)` gets each whole row, and `rest` is
// left with what follows them. Returns where that is.
[[gnu::always_inline]] inline size_t generate(uint64_t seed, size_t bytes, Vector* rest, auto visit) {
  for (size_t lane = 0; lane < 4 * kVectors; ++lane) rest[lane / 4][lane % 4] = mix(seed + lane);
  Vector state[kVectors];
#pragma GCC unroll 6
  for (size_t v = 0; v < kVectors; ++v) state[v] = rest[v];
  size_t at = 0;
  for (; at + kRow <= bytes; at += kRow) {
#pragma GCC unroll 6
    for (size_t v = 0; v < kVectors; ++v) {
      visit(at + v * sizeof(Vector), state[v]);
      state[v] ^= state[v] << 7;
      state[v] ^= state[v] >> 9;
    }
  }
#pragma GCC unroll 6
  for (size_t v = 0; v < kVectors; ++v) rest[v] = state[v];
  return at;
}

FOR_EACH_VECTOR_UNIT void write_pattern(std::byte* strip, size_t bytes, uint64_t seed) {
  Vector rest[kVectors];
  const size_t done = generate(seed, bytes, rest, [&](size_t at, const Vector& expected) {
    const Vector copy = expected;
    std::memcpy(strip + at, &copy, sizeof copy);
  });
  std::memcpy(strip + done, rest, bytes - done);
}

FOR_EACH_VECTOR_UNIT bool holds_pattern(const std::byte* strip, size_t bytes, uint64_t seed) {
  Vector rest[kVectors], differences{};
  const size_t done = generate(seed, bytes, rest, [&](size_t at, const Vector& expected) {
    Vector found;
    std::memcpy(&found, strip + at, sizeof found);
    differences |= found ^ expected;
  });
  return !(differences[0] | differences[1] | differences[2] | differences[3]) &&
         std::memcmp(strip + done, rest, bytes - done) == 0;
}

uint64_t count_differences(std::span<const std::byte> found, std::span<const std::byte> expected) {
  uint64_t wrong = 0;
  for (size_t i = 0; i < found.size(); ++i) wrong += found[i] != expected[i];
  return wrong;
}

}  // namespace

void fill(std::span<std::byte> strip, uint64_t seed) { write_pattern(strip.data(), strip.size(), seed); }

uint64_t count_wrong(std::span<const std::byte> strip, uint64_t seed) {
  if (holds_pattern(strip.data(), strip.size(), seed)) return 0;
  std::vector<std::byte> expected(strip.size());
  fill(expected, seed);
  return count_wrong_against(strip, expected);
}

uint64_t count_wrong_against(std::span<const std::byte> strip, std::span<const std::byte> expected) {
  // Bytes that were wrong a moment ago, and are right now, had not arrived when the signal said so.
  return std::max<uint64_t>(count_differences(strip, expected), 1);
}

void stamp(std::span<std::byte> strip, uint64_t seed) {
  for (size_t at = 0; at + sizeof seed <= strip.size(); at += kStampEvery) store_word(&strip[at], seed + at);
}

uint64_t count_wrong_stamps(std::span<const std::byte> strip, uint64_t seed) {
  uint64_t wrong = 0;
  for (size_t at = 0; at + sizeof seed <= strip.size(); at += kStampEvery) {
    const uint64_t found = load_word(&strip[at]), expected = seed + at;
    if (found != expected)
      wrong += count_differences(std::as_bytes(std::span(&found, 1)), std::as_bytes(std::span(&expected, 1)));
  }
  return wrong;
}

}  // namespace halyard::bench
