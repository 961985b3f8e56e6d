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
// Added to the scaled normal equations' diagonal. Without it, a signal of few frequencies makes them singular.
constexpr double kRidge = 1e-11;

// The backward differences of a sample's history, and then the present weights' residual.
using Row = std::array<double, kMaxDepth + 1>;
using Matrix = std::array<Row, kMaxDepth>;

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
Weights solve(Matrix& equations, size_t order) {
  for (size_t k = 0; k < order; ++k) equations[k][k] = equations[k][k] * (1 + kRidge) + 1e-200;
  for (size_t pivot = 0; pivot < order; ++pivot) {
    for (size_t other = 0; other < order; ++other) {
      if (other == pivot) continue;
      const double factor = equations[other][pivot] / equations[pivot][pivot];
      for (size_t column = 0; column <= kMaxDepth; ++column) equations[other][column] -= factor * equations[pivot][column];
    }
  }
  Weights solution{};
  for (size_t k = 0; k < order; ++k) solution[k] = equations[k][kMaxDepth] / equations[k][k];
  return solution;
}

}  // namespace

void refine(Weights& weights, size_t order, std::span<const Sample> samples) {
  std::array<Row, kMaxSamples> storage;
  size_t count = 0;
  for (const Sample& sample : samples) count += make_row(sample, weights, order, storage[count]);
  const std::span<const Row> rows(storage.data(), count);
  const double bound = kOutlierFactor * typical_residual(rows);
  if (count < 2 * order || bound == 0) return;

  Matrix equations{};
  for (const Row& row : rows) {
    const double relative = row[kMaxDepth] / bound, importance = 1 / (1 + relative * relative);
    for (size_t k = 0; k < order; ++k)
      for (size_t column = 0; column <= kMaxDepth; ++column) equations[k][column] += importance * row[k] * row[column];
  }
  Weights refined = solve(equations, order);
  for (size_t k = 0; k < order; ++k) refined[k] += weights[k];
  // The comparison is false for a NaN too. A weight below this bound gives coefficients that the format can hold.
  if (std::ranges::all_of(refined, [](double weight) { return std::abs(weight) < 7; })) weights = refined;
}

// Difference k, for k from 1, is the sum over i of (-1)^i * C(k - 1, i) * (h[i] - h[i + 1]).
std::array<double, kMaxDepth> coefficients_of(const Weights& weights, size_t order) {
  std::array<double, kMaxDepth> coefficients{weights[0] - 1};
  for (size_t k = 1; k < order; ++k) {
    double binomial = 1;
    for (size_t i = 0; i < k; ++i) {
      coefficients[i + 1] += weights[k] * binomial;
      binomial *= -static_cast<double>(k - 1 - i) / static_cast<double>(i + 1);
    }
  }
  return coefficients;
}

}  // namespace halyard::codec
