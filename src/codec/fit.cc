// A residual costs about the logarithm of its size relative to its value. Ordinary least squares would instead attend
// only to the few largest residuals, at a wavefront or a source. So this is one step of iteratively reweighted least
// squares for the Cauchy loss, which starts from the weights that the previous fit left.
#include "codec/fit.h"

#include <algorithm>
#include <cmath>

namespace halyard::codec {
namespace {

// The loss is quadratic for residuals up to this many times the typical one, and logarithmic beyond.
constexpr double kOutlierFactor = 4;
// The normal equations of a signal with few frequencies are singular. Their diagonal is raised by this share of itself
// for the sake of rounding, and by a ridge, which keeps weights on differences far smaller than the residuals
// unchanged. The ridges are in units of the typical residual squared, and are tried in turn until the weights are
// within bounds.
constexpr double kRoundingRidge = 1e-14;
constexpr std::array kRidges{1e-2, 1e1, 1e4};
// Weights below this give coefficients that the format can hold.
constexpr double kLargestWeight = 7;

// How much the earlier fits count beside a new one. In a standing wave all places move in step, so one strip alone
// allows many predictions that are exact for it and wrong for the next.
constexpr double kMemory = 0.5;

using Weights = Fit::Weights;
using Row = Fit::Row;

// Returns false for a sample that is all zeros.
bool make_row(Sample sample, const Weights& weights, size_t order, Row& row) {
  const double magnitude = std::abs(sample[0]) + std::abs(sample[1]) + std::abs(sample[order]);
  if (magnitude == 0) return false;
  const double scale = 1 / magnitude;
  row = {};
  double residual = sample[0];
  for (size_t k = 0; k < order; ++k) {
    row[k] = sample[1] * scale;
    residual -= weights[k] * sample[1];
    for (size_t age = 1; age + k < order; ++age) sample[age] -= sample[age + 1];
  }
  row[kMaxDepth] = residual * scale;
  return true;
}

// The geometric mean of the residuals that are not zero, to within a factor of two.
double typical_residual(std::span<const Row> rows) {
  int sum = 0, count = 0;
  for (const Row& row : rows) {
    const int exponent = std::bit_cast<uint64_t>(row[kMaxDepth]) >> 52 & 0x7ff;
    if (exponent != 0) sum += exponent - 1023, ++count;
  }
  return count == 0 ? 0 : std::ldexp(1, sum / count);
}

// Solves the normal equations, whose right-hand side is the last column, by Gaussian elimination. They are symmetric
// and positive definite, so they need no pivoting.
Weights solve(Fit::Equations equations, size_t order, double ridge) {
  for (size_t k = 0; k < order; ++k) equations[k][k] = equations[k][k] * (1 + kRoundingRidge) + ridge;
  for (size_t pivot = 0; pivot < order; ++pivot) {
    for (size_t other = 0; other < order; ++other) {
      if (other == pivot) continue;
      const double factor = equations[other][pivot] / equations[pivot][pivot];
      for (size_t column = 0; column <= kMaxDepth; ++column)
        equations[other][column] -= factor * equations[pivot][column];
    }
  }
  Weights solution{};
  for (size_t k = 0; k < order; ++k) solution[k] = equations[k][kMaxDepth] / equations[k][k];
  return solution;
}

}  // namespace

void Fit::set_order(size_t order) {
  if (order == 1) weights_ = {1};
  order_ = order;
  earlier_ = {};
}

void Fit::refine(std::span<const Sample> samples) {
  std::array<Row, kMaxSamples> storage;
  size_t count = 0;
  for (const Sample& sample : samples) count += make_row(sample, weights_, order_, storage[count]);
  const std::span<const Row> rows(storage.data(), count);
  const double typical = typical_residual(rows), bound = kOutlierFactor * typical;
  if (count < 2 * order_ || bound == 0) return;

  // The present weights solve the earlier equations, so those have no right-hand side.
  // After a jump in the data they come from far larger residuals, and must count for that much less.
  const double memory = kMemory * std::min(1.0, typical * typical / (earlier_typical_ * earlier_typical_));
  Equations equations{};
  for (size_t k = 0; k < order_; ++k)
    for (size_t column = 0; column < order_; ++column) equations[k][column] = memory * earlier_[k][column];
  for (const Row& row : rows) {
    const double relative = row[kMaxDepth] / bound, importance = 1 / (1 + relative * relative);
    for (size_t k = 0; k < order_; ++k)
      for (size_t column = 0; column <= kMaxDepth; ++column) equations[k][column] += importance * row[k] * row[column];
  }
  for (const double ridge : kRidges) {
    Weights refined = solve(equations, order_, ridge * typical * typical);
    for (size_t k = 0; k < order_; ++k) refined[k] += weights_[k];
    // The comparison is false for a NaN too.
    if (std::ranges::all_of(refined, [](double weight) { return std::abs(weight) < kLargestWeight; })) {
      weights_ = refined;
      earlier_ = equations;
      earlier_typical_ = typical;
      return;
    }
  }
}

// Difference k, for k from 1, is the sum over i of (-1)^i * C(k - 1, i) * (h[i] - h[i + 1]).
std::array<double, kMaxDepth> Fit::coefficients() const {
  std::array<double, kMaxDepth> coefficients{weights_[0] - 1};
  for (size_t k = 1; k < order_; ++k) {
    double binomial = 1;
    for (size_t i = 0; i < k; ++i) {
      coefficients[i + 1] += weights_[k] * binomial;
      binomial *= -static_cast<double>(k - 1 - i) / static_cast<double>(i + 1);
    }
  }
  return coefficients;
}

}  // namespace halyard::codec
