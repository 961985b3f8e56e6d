// Streams of strips for the codec's tests. They are made with integers and exact conversions alone, so they are the
// same under every compiler, processor and rounding mode.
#pragma once

#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <memory>
#include <utility>

#include "base/split_mix.h"
#include "codec/codec.h"
#include "codec/rounded.h"

namespace halyard::codec::test {

enum class Kind {
  kWave,      // oscillations of several frequencies
  kTiny,      // the same, around the smallest normal number, with denormals at each zero crossing
  kHuge,      // the same, on both sides of the largest value that the history holds
  kSpecials,  // a wave, sprinkled with NaNs that have payloads, infinities, denormals and signed zeros
  kNoise,
  kZeros,
  kMasked,  // a wave, but with zeros of its sign at three places in every seven
};
constexpr std::array kKinds{Kind::kWave,  Kind::kTiny,  Kind::kHuge,  Kind::kSpecials,
                            Kind::kNoise, Kind::kZeros, Kind::kMasked};

// The sum of three oscillators that follow x[t + 1] = (2 - k) x[t] - x[t - 1]. They start again every 64 steps.
inline int64_t oscillation(size_t place, int step) {
  int64_t sum = 0;
  for (const int64_t divisor : {37, 110, 300}) {
    uint64_t seed = place / 8 * 1000 + divisor;
    int64_t present = static_cast<int64_t>(split_mix(seed) >> 16) + (static_cast<int64_t>(place % 8) << 43),
            last = present;
    for (int each = 0; each < step % 64; ++each) last = std::exchange(present, 2 * present - present / divisor - last);
    sum += present;
  }
  return sum;
}

// `number` times a power of two, rounded towards zero, such that 2^48 gets the biased exponent `exponent`.
template <typename Real>
typename Format<Real>::Bits to_bits(int64_t number, int exponent) {
  using Bits = typename Format<Real>::Bits;
  constexpr int kMantissa = Format<Real>::kMantissaBits;
  const uint64_t magnitude = number < 0 ? -number : number;
  if (magnitude == 0) return 0;
  const int top = std::bit_width(magnitude) - 1, biased = exponent + top - 48;
  const uint64_t significand = magnitude << (63 - top) >> (63 - kMantissa);
  const uint64_t bits = biased > 0 ? (uint64_t(biased - 1) << kMantissa) + significand : significand >> (1 - biased);
  return static_cast<Bits>(bits) | (number < 0 ? Format<Real>::kSign : 0);
}

template <typename Real>
typename Format<Real>::Bits value_of(Kind kind, size_t place, int step) {
  using Math = Format<Real>;
  using Bits = typename Math::Bits;
  uint64_t seed = place * 1'000'003 + step;
  const auto random = static_cast<Bits>(split_mix(seed));
  const Bits sign = Math::kSign;
  if (kind == Kind::kZeros) return 0;
  if (kind == Kind::kMasked && place % 7 < 3) return oscillation(place, step) < 0 ? sign : 0;
  if (kind == Kind::kNoise) return random;
  if (kind == Kind::kSpecials && split_mix(seed) % 50 == 0) {
    const std::array<Bits, 5> specials{random | Math::kExponent, (random & sign) | Math::kExponent,
                                       random & ~Math::kExponent, random & sign, Math::kExponent - 1};
    return specials[split_mix(seed) % specials.size()];
  }
  const int largest = (std::bit_cast<Bits>(Math::kHuge) >> Math::kMantissaBits) - 1;
  const int exponent = kind == Kind::kTiny ? 2 : kind == Kind::kHuge ? largest : 100;
  return to_bits<Real>(oscillation(place, step), exponent);
}

inline Bytes make_strip(const StreamShape& shape, Kind kind, int step) {
  Bytes strip(shape.strip_bytes);
  for (size_t place = 0; place < shape.values(); ++place) {
    const uint64_t bits =
        shape.element == Element::kFloat32 ? value_of<float>(kind, place, step) : value_of<double>(kind, place, step);
    std::memcpy(&strip[place * size_of(shape.element)], &bits, size_of(shape.element));
  }
  return strip;
}

// What rounded_format.h says, in steps that are all exact, and so the same in every rounding mode.
template <typename Real>
void round_plainly(std::span<Real> values, int bits) {
  Real largest = std::numeric_limits<Real>::denorm_min();
  for (const Real value : values)
    if (std::isfinite(value)) largest = std::max(largest, std::abs(value));
  const int exponent = std::max(std::ilogb(largest) + 1 - bits, std::numeric_limits<Real>::min_exponent - 1);
  for (Real& value : values) {
    if (!std::isfinite(value)) continue;
    const Real quanta = std::ldexp(std::abs(value), -exponent), fraction = quanta - std::floor(quanta);
    int whole = static_cast<int>(quanta);
    whole = std::min(whole + (fraction > 0.5 || (fraction == 0.5 && whole % 2 == 1)), (1 << bits) - 1);
    value = std::ldexp(static_cast<Real>(value < 0 ? -whole : whole), exponent);
  }
}

// What the receiver of a strip must get.
inline Bytes as_received(const StreamShape& shape, Bytes strip) {
  if (shape.bits != 0 && shape.element == Element::kFloat32)
    round_plainly(std::span(reinterpret_cast<float*>(strip.data()), shape.values()), shape.bits);
  if (shape.bits != 0 && shape.element == Element::kFloat64)
    round_plainly(std::span(reinterpret_cast<double*>(strip.data()), shape.values()), shape.bits);
  return strip;
}

// An encoder or a decoder with its memory, which starts as garbage and has no bytes to spare.
template <typename Coder>
struct End {
  struct alignas(kCacheLine) Line {
    std::array<uint64_t, 8> words{~uint64_t{0}, 0x7ff8dead7fc0beef, 1, 2, 3, 4, 5, 6};
  };

  explicit End(const StreamShape& shape, const Kernels& kernels = best_kernels())
      : shape(shape),
        memory((shape.bits != 0 ? RoundedHistory::bytes_for(shape) : shape.history_bytes()) / kCacheLine),
        coder(shape, history().data(), kernels) {}
  ByteSpan history() { return std::as_writable_bytes(std::span(memory)); }

  StreamShape shape;
  std::vector<Line> memory;
  Coder coder;
};

template <typename Coder>
Bytes encode(End<Coder>& end, ByteView strip) {
  Bytes output(Coder::output_space(end.shape));
  const size_t length = end.coder.encode(strip, output);
  return {output.begin(), output.begin() + length};
}

template <typename Coder>
std::optional<Bytes> decode(End<Coder>& end, ByteView message) {
  Bytes strip(end.shape.strip_bytes);
  if (end.coder.decode(message, strip) != message.size()) return std::nullopt;
  return strip;
}

}  // namespace halyard::codec::test
