// A residual costs about the logarithm of its size. Ordinary least squares would instead attend only to the few largest
// residuals, at a wavefront or a source. So each sample counts in units of the residuals around it, and each fit is one
// step of iteratively reweighted least squares. It solves for the change in the weights, which keeps it accurate for
// doubles too.
#include "codec/fit.h"

#include <algorithm>
#include <cmath>

namespace halyard::codec {
namespace {

// The normal equations of a signal with few frequencies are singular. Their diagonal is raised by this share of itself
// for the sake of rounding, and by a ridge, which keeps weights on differences far smaller than the residuals
// unchanged. The ridges are tried in turn until the weights are within bounds.
constexpr double kRoundingRidge = 1e-14;
constexpr std::array kRidges{1e-2, 1e1, 1e4};

// How much the earlier fits count beside a new one. More suits standing waves, and less suits a first arrival.
constexpr double kMemory = 0.125;

using Row = Batch::value_type;

// In separate sums, which the compiler may keep in vectors.
double dot(const Row& a, const Row& b) {
  std::array<double, 8> sums{};
#pragma GCC unroll 32
  for (size_t at = 0; at < kBatchValues; ++at) sums[at % 8] += a[at] * b[at];
  return ((sums[0] + sums[2]) + (sums[4] + sums[6])) + ((sums[1] + sums[3]) + (sums[5] + sums[7]));
}

// Gaussian elimination. The equations are symmetric and positive definite, so they need no pivoting.
Fit::Equations eliminate(Fit::Equations equations, size_t order, double ridge) {
  for (size_t k = 0; k < order; ++k) equations[k][k] = equations[k][k] * (1 + kRoundingRidge) + ridge;
  for (size_t pivot = 0; pivot < order; ++pivot) {
    for (size_t row = pivot + 1; row < order; ++row) {
      const double factor = equations[pivot][row] / equations[pivot][pivot];
      for (size_t column = row; column <= order; ++column) equations[row][column] -= factor * equations[pivot][column];
    }
  }
  return equations;
}

// Difference k, for k from 2, is the sum over i of (-1)^i * C(k - 2, i) * (d[i] - d[i + 1]).
Weights to_format(const Fit::Vector& weights, size_t order) {
  Weights result{{weights[0] - 1, weights[1]}, order};
  for (size_t k = 2; k < order; ++k) {
    double binomial = 1;
    for (size_t i = 0; i + 2 <= k; ++i) {
      result.values[i + 2] += weights[k] * binomial;
      binomial = -binomial * static_cast<double>(k - 2 - i) / static_cast<double>(i + 1);
    }
  }
  return result;
}

}  // namespace

void Fit::set_order(size_t order) {
  if (order < order_) {
    weights_ = solve(order).value_or(Vector{1});
    std::fill(equations_.begin() + order, equations_.end(), Equations::value_type{});
  }
  for (auto& row : equations_) std::fill(row.begin() + std::min(order, order_), row.end(), 0);
  order_ = order;
}

double Fit::add(Batch& batch) {
  Row residuals = batch[0], shorter_residuals = batch[0];
  std::array<Row, kMaxDepth + 1> rows;
  for (size_t k = 0; k < order_; ++k) {
    rows[k] = batch[1];
    for (size_t at = 0; at < kBatchValues; ++at) residuals[at] -= weights_[k] * rows[k][at];
    for (size_t at = 0; at < kBatchValues; ++at) shorter_residuals[at] -= shorter_[k] * rows[k][at];
    for (size_t age = 1; age + k < order_; ++age)
      for (size_t at = 0; at < kBatchValues; ++at) batch[age][at] -= batch[age + 1][at];
  }
  rows[order_] = residuals;

  Row importance;
  double bits_saved = 0;
  for (size_t run = 0; run < kBatchValues; run += kRunValues) {
    double nearby = 0, shorter_nearby = 0;
    for (size_t at = run; at < run + kRunValues; ++at) {
      const double rounding = quantum_ + precision_ * (std::abs(batch[0][at]) + std::abs(rows[order_ - 1][at]));
      nearby += rounding + std::abs(residuals[at]);
      shorter_nearby += rounding + std::abs(shorter_residuals[at]);
    }
    if (const double bits = std::log2(shorter_nearby / nearby); std::isfinite(bits)) bits_saved += bits;
    for (size_t at = run; at < run + kRunValues; ++at)
      importance[at] = nearby > 1e-300 ? 1 / (nearby / kRunValues + std::abs(residuals[at]) / 2) : 0;
  }
  for (size_t k = 0; k <= order_; ++k)
    for (size_t at = 0; at < kBatchValues; ++at) rows[k][at] *= importance[at];
  for (size_t k = 0; k < order_; ++k)
    for (size_t column = k; column <= order_; ++column) equations_[k][column] += dot(rows[k], rows[column]);
  return bits_saved * kRunValues / kBatchValues;
}

void Fit::refine() {
  const std::optional<Vector> refined = solve(order_);
  shorter_ = solve(order_ - std::min<size_t>(order_, 2)).value_or(Vector{});
  weights_ = refined.value_or(weights_);
  if (!refined) equations_ = {};
  for (auto& row : equations_) {
    row[order_] = 0;  // the new weights solve these equations
    for (double& sum : row) sum *= kMemory;
  }
}

// Fits the first `order` weights, with the others at zero.
std::optional<Fit::Vector> Fit::solve(size_t order) const {
  for (const double ridge : kRidges) {
    const Equations upper = eliminate(equations_, order_, ridge);
    Vector refined{};
    for (size_t k = order; k-- > 0;) {
      double change = upper[k][order_];
      for (size_t column = k + 1; column < order_; ++column)
        change -= upper[k][column] * (refined[column] - weights_[column]);
      refined[k] = weights_[k] + change / upper[k][k];
    }
    // The comparison is false for a NaN too.
    const auto is_bounded = [](double weight) { return std::abs(weight) < kLargestWeight; };
    if (std::ranges::all_of(to_format(refined, order).values, is_bounded)) return refined;
  }
  return std::nullopt;
}

Weights Fit::weights() const { return to_format(weights_, order_); }

}  // namespace halyard::codec
