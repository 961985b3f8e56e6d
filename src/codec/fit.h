// Chooses the coefficients of the prediction. Only the encoder does this, so it need not be reproducible.
#pragma once

#include <array>
#include <span>

#include "codec/format.h"

namespace halyard::codec {

// The values at one place of a strip: the value to predict, and then its history, newest first.
using Sample = std::array<double, kMaxDepth + 1>;
constexpr size_t kMaxSamples = 128;

// The fit works with weights on the backward differences of the history, where difference 0 is the newest value. Those
// are far less correlated than the values themselves. With all the weights at 1 it would extrapolate a polynomial.
class Fit {
 public:
  // Lets the prediction use the last `order` strips. An order of 1 starts afresh. Any other must be one more than
  // before, and keeps the present weights.
  void set_order(size_t order);
  // Improves the weights, so that the residuals need few bits. They stay as they are if the samples say too little.
  void refine(std::span<const Sample> samples);
  // The prediction, as the coefficients that format.h describes.
  std::array<double, kMaxDepth> coefficients() const;

  using Weights = std::array<double, kMaxDepth>;
  // The backward differences of a sample's history, and then its residual. Or one of the normal equations.
  using Row = std::array<double, kMaxDepth + 1>;
  using Equations = std::array<Row, kMaxDepth>;

 private:
  size_t order_ = 0;
  Weights weights_{};
  Equations earlier_{};         // the normal equations of earlier fits, which still count at a lower weight
  double earlier_typical_ = 1;  // the typical residual just before the latest of those fits
};

}  // namespace halyard::codec
