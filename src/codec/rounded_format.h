// How a strip is rounded, and the format of its compressed form.
//
// The finite values become multiples of a quantum, 2^(e - bits), where 2^e is the first power of two above the largest
// of them. The nearest multiple is taken, the even one in a tie, but never one as large as 2^e. The quantum is at least
// the smallest normal number. So the result depends on the strip alone, and each multiple fits in 16 bits.
//
// Those integers travel without loss. Each is predicted by a weighted sum of those at its place in the last few strips.
// As in history.h, half of the tiles are predicted a strip early. Such a prediction is kept as an integer too.
//
//   RoundedHeader | weights | a width for each tile | words | the lanes' last state
//
// A tile is 64 values, and the last is padded with zeros. Its integers are kept in two lines of words, each of which
// has those of two lines of values in its halves. The arithmetic is as reproducible as format.h's, by the same means.
#pragma once

#include "codec/format.h"

namespace halyard::codec {

// Rounding is itself noise, which a longer history would only amplify.
constexpr size_t kMaxRoundedDepth = 8;

constexpr size_t kTileValues = 64, kPackedTileBytes = kTileValues * sizeof(int16_t);
// Each word may travel raw, after an escape of half a word.
constexpr size_t kMaxRoundedTileBytes = kPackedTileBytes * 3 / 2;

// A tile's width, in half a byte, is that of its Rice codes, or one of these: its residuals are words, or all zero.
constexpr unsigned kRawTile = 14, kZeroTile = 15;
// Codes up to this width are joined in fours, and wider ones in twos.
constexpr unsigned kWidestInFours = 4;

// Weights are floats, and smaller than this. So no sum overflows.
constexpr float kLargestRoundedWeight = 4 * (kLargestWeight + 1);

constexpr size_t tiles_in(size_t values) { return (values + kTileValues - 1) / kTileValues; }
constexpr size_t width_bytes(size_t tiles) { return (tiles + 1) / 2; }

struct RoundedHeader {
  uint64_t bytes;      // of the whole message
  uint64_t checksum;   // of the integers and the exponent
  uint32_t position;   // as in MessageHeader
  int16_t exponent;    // of the quantum
  uint8_t weights;     // how many follow, the newest strip's first
  uint8_t next_depth;  // as in MessageHeader
};

}  // namespace halyard::codec
