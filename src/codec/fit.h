// Chooses the weights of the prediction. Only the encoder does this, so it need not be reproducible.
#pragma once

#include <array>

#include "codec/kernels.h"

namespace halyard::codec {

// Samples come in runs of neighbouring values.
constexpr size_t kRunValues = 4, kBatchValues = 32;
// Row 0 has the values to predict, and the other rows their history, newest first. Samples of zeros count for nothing.
using Batch = std::array<std::array<double, kBatchValues>, kMaxDepth + 1>;

// The fit works with the backward differences of the history, where difference 0 is the newest value. Those are far
// less correlated than the values themselves. With all their weights at 1 it would extrapolate a polynomial.
class Fit {
 public:
  // The size of a value's last place is `precision` times the value, plus `quantum`.
  Fit(double precision, double quantum) : precision_(precision), quantum_(quantum) {}

  // How many strips the prediction uses.
  size_t order() const { return order_; }
  // A higher order keeps the weights, and a lower one refits them.
  void set_order(size_t order);
  // Overwrites the batch. Returns about how many bits of each of its values the two oldest strips save.
  double add(Batch& batch);
  // Improves the weights, so that the residuals need few bits. They stay as they are if the samples say too little.
  void refine();
  // The prediction, in the form that format.h describes.
  Weights weights() const;

  using Vector = std::array<double, kMaxDepth>;
  // The upper triangle of the normal equations, and then their right-hand side.
  using Equations = std::array<std::array<double, kMaxDepth + 1>, kMaxDepth>;

 private:
  std::optional<Vector> solve(size_t order) const;

  double precision_, quantum_;
  size_t order_ = 0;
  Vector weights_{1};
  Vector shorter_{};  // the best weights without the two oldest strips
  Equations equations_{};
};

}  // namespace halyard::codec
