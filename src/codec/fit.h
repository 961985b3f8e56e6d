// Chooses the coefficients of the prediction. Only the encoder does this, so it need not be reproducible.
#pragma once

#include <array>
#include <span>

#include "codec/format.h"

namespace halyard::codec {

// The values at one place of a strip: the value to predict, and then its history, newest first.
using Sample = std::array<double, kMaxDepth + 1>;
constexpr size_t kMaxSamples = 128;

// A prediction in terms of the backward differences of the history: the sum of weight k times difference k, where
// difference 0 is the newest value. With all the weights at 1 it extrapolates a polynomial.
using Weights = std::array<double, kMaxDepth>;

// Improves the first `order` weights, so that the residuals need few bits. They stay as they are if the samples say too
// little.
void refine(Weights& weights, size_t order, std::span<const Sample> samples);

// The same prediction as the coefficients that format.h describes.
std::array<double, kMaxDepth> coefficients_of(const Weights& weights, size_t order);

}  // namespace halyard::codec
