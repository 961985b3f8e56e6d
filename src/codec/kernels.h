// The codec's inner loops. There is a portable set, and a vector set for each instruction set. All give the same bytes.
#pragma once

#include <array>
#include <type_traits>
#include <vector>

#include "codec/format.h"

namespace halyard::codec {

// What one strip's prediction is made from.
template <typename Real>
struct Prediction {
  // The earlier strips, newest first. Terms beyond the order repeat the last of them, so their differences are zero.
  std::array<const Real*, kMaxDepth> history{};
  std::array<Real, kMaxDepth> coefficients{};
};

// The part of the history that receives a strip. It may be the oldest strip of the prediction.
template <typename Real>
struct Slots {
  Real* strip;
  // For the first strip of a pair, the part that receives the second, which is the second oldest. Otherwise null.
  Real* second;
  Real gain;  // what the second prediction gains for each unit of error in the first
};

// Each kernel handles the `count` values from index `first`, which are whole tiles. `values` has just those, and may be
// unaligned.
template <typename Real>
struct PredictionKernels {
  // Writes the predictions to the slots, scaled as the history is.
  void (*predict)(const Prediction<Real>&, Slots<Real>, size_t first, size_t count);
  // These two replace the strip's predictions by its values, as the history holds them, and correct the second strip's.
  void (*subtract)(Slots<Real>, size_t first, size_t count, const std::byte* values, uint32_t* residuals);
  void (*add)(Slots<Real>, size_t first, size_t count, const uint32_t* residuals, std::byte* values);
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

struct InstructionSet {
  const char* name;
  const Kernels* kernels;
};
// The vector kernels that this processor can run, the best first. There is always at least one set.
std::vector<InstructionSet> instruction_sets();
// The best of those.
const Kernels& vector_kernels();

}  // namespace halyard::codec
