// The format of a compressed strip, and the arithmetic that both ends must do alike.
//
// Each value is predicted from the values at its place in the last few strips, newest first:
//
//   prediction = h[0] + c[0] * h[0] + c[1] * (h[0] - h[1]) + c[2] * (h[1] - h[2]) + ...
//
// The encoder fits the coefficients c, and sends them with the strip before the first that uses them. So both ends can
// make a prediction before its strip exists, while they would otherwise be waiting.
//
// Reading the history from memory is most of the cost. So once it is full, strips are predicted in pairs, from one
// reading. The second strip's prediction takes the first's prediction in place of the first strip. The formula is
// linear, so it is corrected when that strip is known:
//
//   second prediction += (1 + c[0] + c[1]) * (first strip - first prediction)
//
// Both strips of a pair use the same coefficients. New ones wait until the pair has ended, and are first used for a
// single strip, so that an encoder whose fit is still converging can send new ones with every strip.
//
// The residual is the distance from the prediction to the value, counted in representable numbers, so every bit pattern
// can be sent. Residuals travel as 32-bit words in groups of eight, each group as its bit planes up to the highest that
// is not zero.
//
//   MessageHeader | `next_order` coefficients | the strip as it is                            (kStored)
//   MessageHeader | `next_order` coefficients | a 5-bit width for each group | bit planes     (kPredicted)
//
// The prediction is the same on every processor, because it never meets a case that processors treat differently:
//  - The history holds each value times 2^kScale. It holds zero in place of a denormal, a huge value, an infinity or a
//    NaN. Coefficients are bounded multiples of 2^-kFractionBits. So every intermediate result is zero or a normal
//    number, and flush-to-zero settings have no effect.
//  - Only addition, subtraction and multiplication are used, in a fixed order. The build forbids fusing them.
//  - The rounding mode is set for the duration of each call.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace halyard::codec {

// The most strips that a prediction uses. An eighth gains a solver 2%, and costs a seventh more memory traffic.
constexpr size_t kMaxDepth = 7;
// Values are processed in tiles of this many. A strip's last tile is padded with zeros.
constexpr size_t kTileValues = 16;
// Residual words that share a width. A tile of doubles gives the low halves of its residuals, then the high halves.
constexpr size_t kGroupWords = 8;
constexpr size_t kMaxGroupBytes = 32;

enum class Method : uint8_t { kStored = 1, kPredicted };

struct MessageHeader {
  uint64_t bytes;     // of the whole message
  uint64_t checksum;  // the CRC-64 of the decoded strip
  uint32_t position;  // strips since the history was last emptied, counted up to a limit and then cyclically
  Method method;
  uint8_t next_order;  // how many strips later predictions use; 0 if that and the coefficients stay as they are
  uint16_t unused;
};

template <typename Real>
struct Format;

template <>
struct Format<float> {
  using Bits = uint32_t;
  using Signed = int32_t;
  static constexpr int kMantissaBits = 23;
  static constexpr int kFractionBits = 22;  // of a coefficient, whose magnitude is then at most 2^9
  static constexpr Bits kScale = 48;
  static constexpr Bits kLargestExponent = 190;  // biased; larger values could overflow once they are scaled
};

template <>
struct Format<double> {
  using Bits = uint64_t;
  using Signed = int64_t;
  static constexpr int kMantissaBits = 52;
  static constexpr int kFractionBits = 54;
  static constexpr Bits kScale = 128;
  static constexpr Bits kLargestExponent = 1900;
};

// The conversions of one value. The vector kernels do the same to whole vectors.
template <typename Real>
struct Arithmetic : Format<Real> {
  using Bits = typename Format<Real>::Bits;
  using Signed = typename Format<Real>::Signed;
  static constexpr int kSignBit = 8 * sizeof(Real) - 1;
  static constexpr Bits kOneExponent = Bits{1} << Format<Real>::kMantissaBits;
  static constexpr Bits kExponentMask = (Bits{1} << kSignBit) - kOneExponent;
  static constexpr Bits kScaleBits = Format<Real>::kScale * kOneExponent;
  static constexpr Bits kLargestBits = Format<Real>::kLargestExponent * kOneExponent;

  static Real to_history(Bits value) {
    const Bits exponent = value & kExponentMask;
    return std::bit_cast<Real>(exponent != 0 && exponent <= kLargestBits ? value + kScaleBits : Bits{0});
  }
  static Bits from_history(Real scaled) {
    const auto bits = std::bit_cast<Bits>(scaled);
    return (bits & kExponentMask) > kScaleBits ? bits - kScaleBits : 0;
  }

  // Maps bit patterns to integers that rise with the numbers. It is its own inverse.
  static Bits ordered(Bits bits) { return bits ^ sign_mask(bits) >> 1; }
  // Maps small integers of either sign to small unsigned ones, and back.
  static Bits zigzag(Bits difference) { return difference << 1 ^ sign_mask(difference); }
  static Bits unzigzag(Bits word) { return word >> 1 ^ (Bits{0} - (word & 1)); }

 private:
  static Bits sign_mask(Bits bits) { return static_cast<Bits>(static_cast<Signed>(bits) >> kSignBit); }
};

// Transposes a matrix of 8 by 8 bits, whose rows are the bytes of `rows`.
constexpr uint64_t transpose_bits(uint64_t rows) {
  const auto swap_blocks = [&](int shift, uint64_t mask) {
    const uint64_t differing = (rows ^ rows >> shift) & mask;
    rows ^= differing ^ differing << shift;
  };
  swap_blocks(7, 0x00aa00aa00aa00aa);
  swap_blocks(14, 0x0000cccc0000cccc);
  swap_blocks(28, 0x00000000f0f0f0f0);
  return rows;
}

// A group's width is its count of bit planes. Five bits must hold it, so a group of 31 planes sends 32.
constexpr uint8_t width_for(int planes) { return planes == 31 ? 32 : planes; }

}  // namespace halyard::codec
