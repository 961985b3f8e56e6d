// The format of a compressed array of three dimensions, and the arithmetic that both ends must do alike.
// journal/save-at-size.md has the reasons. Checkpoints store these bytes, so a change here needs a new format of those.
//
// The array is cut into *bricks*, each coded alone. A value passes through a linear filter along each axis in turn:
//
//   a = value - share * reference    the reference is the same cell of another array, such as another time level
//   b = a - (x[0] * a one plane back + x[1] * a two planes back + ...)
//   c = b - (y[0] * b one row back + ...)
//   error = c - (z[0] * c one cell back + ...)
//
// The prediction is the sum of what has been subtracted. The encoder fits the weights. A brick's first few cells along
// an axis have filters of their own, which are shorter. The arithmetic and the residuals are those of format.h.
//
// Each row of a plane has a *lane*, which runs on through that row of every plane. A lane is one value behind the lane
// before it, so the values of one *step* do not depend on each other, and both ends can use vectors.
//
//   BrickHeader | one value                                            (kUniform)
//   BrickHeader | Filters | for each chunk of steps: its length in 4 bytes | words | the lanes' last state
//
// A chunk's codes are on a stack, as in rice-inl.h, but with the first step on top.
#pragma once

#include <array>

#include "codec/format.h"

namespace halyard::codec {

constexpr size_t kFilterLength = 4;
constexpr float kLargestFilterWeight = 16;

// In values. A brick has as many rows as there are values in kRoundBytes, at most.
constexpr size_t kMostBrickPlanes = 128, kLongestBrickRow = 128;
constexpr size_t kMostValuesInCell = 8;
constexpr size_t kChunkSteps = 272;

// The size of an error is kept as a *level*, which is the top of its bits as a number, and so nearly its logarithm.
constexpr int kOctaveBits = 12;
constexpr int32_t kOctave = 1 << kOctaveBits;

struct Filter {
  std::array<float, kFilterLength> weights;
  int16_t excess;  // by how much its errors' level is above that of the axis's longest filter
  int16_t unused;
};

struct Filters {
  std::array<std::array<Filter, kFilterLength + 1>, 3> axes;  // from the slowest, and by the cells that come before
  float share;
  uint32_t reference;  // which of the arrays that both ends are given
  int32_t first_level;
};

struct BrickHeader {
  enum class Kind : uint64_t { kUniform = 1, kFiltered };

  Kind kind;
  uint64_t checksum;  // of its values
};

}  // namespace halyard::codec
