// The format of a compressed strip, and the arithmetic that both ends must do alike.
//
// Each value is predicted from the values at its place in the last few strips, h[0] being the newest:
//
//   d[i] = h[i] - h[i + 1]
//   prediction = h[0] + w[0] * h[0] + w[1] * d[0] + w[2] * (d[0] - d[1]) + w[3] * (d[1] - d[2]) + ...
//
// The encoder fits the weights w, and chooses how many strips the history keeps. The residual is the distance from the
// prediction to the value, counted in representable numbers. It travels as a Rice code, whose width both ends work out
// from the prediction's exponent and the recent errors nearby. prediction-inl.h and rice-inl.h have the details.
//
//   MessageHeader | new weights | the strip as it is                       (kStored)
//   MessageHeader | new weights | words | the lanes' last state | flags
//
// The flags are a bit for each tile, set if all its residuals are zero. Such a tile has no codes.
//
// Both ends compute the same bits, on any processor:
//  - They use only IEEE addition, multiplication and fused multiply-add, in a fixed order. The build forbids the
//    compiler to fuse or reorder any.
//  - Each call sets the default rounding, with no flushing of denormals, and then restores the program's settings.
//  - The history holds zero in place of a huge value, an infinity or a NaN, and weights are bounded. So no prediction
//    overflows, and none is a NaN, whose bits would differ between processors.
// Checkpoints store these strips too, so a change here needs a new format of those.
#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard::codec {

// How many strips a history can hold. Two predictions are made at a time, and each takes the place of a strip.
constexpr size_t kMinDepth = 2, kMaxDepth = 12;
constexpr double kLargestWeight = 512;

// A line has one value for each lane of the code. A tile is four lines, and a round is a tile of each of the two teams
// that history.h describes. A strip's last round is padded with zeros.
constexpr size_t kLineBytes = 64, kTileBytes = 4 * kLineBytes, kRoundBytes = 2 * kTileBytes;
// Neighbouring values that share a scale, which is a running estimate of their largest error.
constexpr size_t kGroupBytes = 16;
using Scale = uint16_t;

// Floats have the most lanes. Each has two words, and a byte for its position in them.
constexpr size_t kMaxLaneStateBytes = 2 * kLineBytes + kLineBytes / sizeof(float);
// Each value may fill a word of its lane, and travel raw as well.
constexpr size_t kMaxCodedRoundBytes = 2 * kRoundBytes;

constexpr size_t rounds_in(size_t strip_bytes) { return (strip_bytes + kRoundBytes - 1) / kRoundBytes; }
constexpr size_t tile_flag_bytes(size_t rounds) { return (2 * rounds + 7) / 8; }

// A code holds one value, or two. Pairs are quicker, but travel raw if they are longer than a word.
enum class Method : uint8_t { kStored = 1, kSingles, kPairs };

struct MessageHeader {
  uint64_t bytes;     // of the whole message
  uint64_t checksum;  // the sum of the CRC-64 of each piece of the decoded strip, times 1, 3, 5 and so on
  uint32_t position;  // strips since the history was last emptied, counted up to a limit and then cyclically
  Method method;
  uint8_t weights;     // how many follow, for this strip and later ones; 0 if they stay as they are
  uint8_t next_depth;  // how many strips the history is to keep after this one
  uint8_t has_flags;   // 0 if none is set
};
constexpr size_t kChecksumPieceBytes = 16 * kRoundBytes;

// The history holds each value times kUp, which is exact and keeps slow denormals out of the sums. It holds no value as
// large as kHuge.
template <typename Real>
struct Format;

template <>
struct Format<float> {
  using Bits = uint32_t;
  static constexpr int kMantissaBits = 23;
  static constexpr Bits kSign = 0x80000000, kExponent = 0x7f800000;
  static constexpr float kUp = 0x1p36F, kHuge = 0x1p64F;
};

template <>
struct Format<double> {
  using Bits = uint64_t;
  static constexpr int kMantissaBits = 52;
  static constexpr Bits kSign = 0x8000000000000000, kExponent = 0x7ff0000000000000;
  static constexpr double kUp = 0x1p116, kHuge = 0x1p878;
};

}  // namespace halyard::codec
