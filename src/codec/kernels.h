// The codec's inner loops. There is a portable set, and a vector set for each instruction set. All give the same bytes.
#pragma once

#include <array>
#include <type_traits>

#include "codec/format.h"

namespace halyard::codec {

// One strip's prediction. The history is a row for each tile, and each row has a slot for each earlier strip.
template <typename Real>
struct Prediction {
  Real* history = nullptr;
  size_t row_values = 0;
  // Offsets in a row, newest strip first. Terms beyond the order repeat the last slot, so their differences are zero.
  std::array<uint32_t, kMaxDepth> slots{};
  uint32_t next_slot = 0;  // which receives this strip
  std::array<Real, kMaxDepth> coefficients{};
};

// Each handles `tiles` tiles from tile `first`, and stores their values in the history. `values` may be unaligned.
template <typename Real>
struct PredictionKernels {
  void (*subtract)(const Prediction<Real>&, size_t first, size_t tiles, const std::byte* values, uint32_t* residuals);
  void (*add)(const Prediction<Real>&, size_t first, size_t tiles, const uint32_t* residuals, std::byte* values);
};

// `residuals` is always aligned to 64 bytes, and `groups` is even.
struct Kernels {
  PredictionKernels<float> floats;
  PredictionKernels<double> doubles;
  // Both return the end of the planes, and may touch kMaxGroupBytes beyond it. `pack` overwrites the residuals.
  std::byte* (*pack)(uint32_t* residuals, size_t groups, uint8_t* widths, std::byte* planes);
  const std::byte* (*unpack)(const std::byte* planes, const uint8_t* widths, size_t groups, uint32_t* residuals);

  template <typename Real>
  const PredictionKernels<Real>& of() const {
    if constexpr (std::is_same_v<Real, float>)
      return floats;
    else
      return doubles;
  }
};

const Kernels& portable_kernels();
// The best set for this processor.
const Kernels& vector_kernels();
// The name of its instruction set.
const char* vector_target();

}  // namespace halyard::codec
