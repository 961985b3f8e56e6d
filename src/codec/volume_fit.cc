// Given the filters of two axes, that of the third is a small problem of least squares. So the axes are fitted in turn.
// As in fit.cc, each sample counts in units of its own errors.
#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/brick.h"

namespace halyard::codec {
namespace {

constexpr size_t kTaps = kFilterLength + 1;
// A *patch* has all the cells from which so many neighbours in a row are predicted.
constexpr size_t kPatchErrors = 8, kPatchRow = kPatchErrors + kFilterLength;
constexpr size_t kFewestPatches = 32, kMostPatches = 128, kValuesForPatch = 8192;
constexpr int kRoundsOfFit = 3;
// In bits for each value. A reference adds a third to the time, and ties the field's bytes to the other's changes.
constexpr double kLeastGainOfReference = 0.75;

// An error is the sum of these times the cells, of which the last is the one predicted.
using Taps = std::array<double, kTaps>;
using Errors = std::array<double, kPatchErrors>;
using PatchRow = std::array<double, kPatchRow>;
using Patch = std::array<std::array<PatchRow, kTaps>, kTaps>;
using Moments = std::array<Taps, kTaps>;

struct Sample {
  size_t start;  // from the brick's
  double unit;   // the cells have been divided by this, so that no square overflows
  Patch cells;
};

// Returns the largest size of a value, which is NaN if any is.
template <typename Real>
double read_patch(const Brick& brick, Runs runs, size_t start, Patch& patch) {
  std::array<Real, kPatchRow * kMostValuesInCell> row;
  const std::span values(row.data(), (kPatchRow - 1) * brick.values_in_cell + 1);
  typename Format<Real>::Bits largest = 0;
  for (size_t index = 0; index < kTaps * kTaps; ++index) {
    read_runs(runs, start + brick.offset_of(index / kTaps, index % kTaps), std::as_writable_bytes(values));
    for (size_t z = 0; z < kPatchRow; ++z) {
      const Real value = row[z * brick.values_in_cell];
      patch[index / kTaps][index % kTaps][z] = value;
      largest = std::max(largest, std::bit_cast<decltype(largest)>(value) & ~Format<Real>::kSign);
    }
  }
  return std::bit_cast<Real>(largest);
}

void divide(Patch& patch, double unit) {
  const double factor = 1 / unit;
  for (auto& plane : patch)
    for (PatchRow& row : plane)
      for (double& each : row) each *= factor;
}

// They are spread evenly, by the multiples of three numbers whose ratios are far from any fraction.
template <typename Real>
std::vector<Sample> take_samples(const Brick& brick, Runs runs) {
  const size_t cells = brick.row_values / brick.values_in_cell;
  if (brick.planes < kTaps || brick.rows < kTaps || cells < kPatchRow) return {};
  const size_t count = std::clamp(brick.lane_values() * brick.rows / kValuesForPatch, kFewestPatches, kMostPatches);
  std::vector<Sample> samples;
  samples.reserve(count);
  for (uint32_t index = 1; index <= count; ++index) {
    const auto place = [&](uint32_t step, size_t places) { return uint64_t{index * step} * places >> 32; };
    const size_t value = place(0x8cb92ba7, (cells - kPatchRow + 1) * brick.values_in_cell);
    const size_t start = place(0xd1b54a33, brick.planes - kFilterLength) * brick.plane_stride +
                         place(0xabc98389, brick.rows - kFilterLength) * brick.row_stride + value * sizeof(Real);
    Sample& sample = samples.emplace_back();
    sample.start = start;
    sample.unit = read_patch<Real>(brick, runs, start, sample.cells);
    if (sample.unit >= std::numeric_limits<Real>::min() && sample.unit < Format<Real>::kHuge)
      divide(sample.cells, sample.unit);
    else
      samples.pop_back();
  }
  return samples;
}

// The same places in another array, and in the same units.
template <typename Real>
std::vector<Patch> take_patches(const Brick& brick, Runs runs, std::span<const Sample> samples) {
  std::vector<Patch> patches(samples.size());
  for (size_t index = 0; const Sample& sample : samples) {
    Patch& patch = patches[index++];
    if (!(read_patch<Real>(brick, runs, sample.start, patch) < sample.unit * 0x1p30)) patch = {};
    divide(patch, sample.unit);
  }
  return patches;
}

// The sum of the taps times `cells(tap)`, each of which points to so many.
template <size_t kCount>
std::array<double, kCount> filtered(const Taps& taps, auto cells) {
  std::array<double, kCount> sum{};
#pragma GCC unroll 8
  for (size_t tap = 0; tap < kTaps; ++tap) {
    const double* const from = cells(tap);
#pragma GCC unroll 16
    for (size_t at = 0; at < kCount; ++at) sum[at] += taps[tap] * from[at];
  }
  return sum;
}

double dot(const Errors& one, const Errors& other) {
  std::array<double, 2> sums{};
#pragma GCC unroll 8
  for (size_t at = 0; at < kPatchErrors; ++at) sums[at % 2] += one[at] * other[at];
  return sums[0] + sums[1];
}

// Solves for the filter of that length. The equations are positive definite, so they need no pivoting.
std::optional<Taps> solve(Moments moments, size_t length) {
  const size_t first = kFilterLength - length;
  for (size_t pivot = first; pivot < kFilterLength; ++pivot) {
    moments[pivot][pivot] += 1e-14 * moments[kFilterLength][kFilterLength];
    for (size_t row = first; row < kFilterLength; ++row) {
      const double factor = row == pivot ? 0 : moments[row][pivot] / moments[pivot][pivot];
      for (size_t column = pivot; column < kTaps; ++column) moments[row][column] -= factor * moments[pivot][column];
    }
  }
  Taps taps{};
  taps.back() = 1;
  for (size_t tap = first; tap < kFilterLength; ++tap) taps[tap] = -moments[tap][kFilterLength] / moments[tap][tap];
  const auto is_bounded = [](double tap) { return std::abs(tap) <= kLargestFilterWeight; };
  return std::ranges::all_of(taps, is_bounded) ? std::optional(taps) : std::nullopt;
}

class FilterFit {
 public:
  FilterFit(std::vector<Sample> samples, int mantissa_bits, double kept_unit)
      : samples_(std::move(samples)), noise_(std::ldexp(1.0, -2 * mantissa_bits)), kept_unit_(kept_unit) {
    for (Taps& taps : taps_) taps[kFilterLength - 2] = taps[kFilterLength] = 1, taps[kFilterLength - 1] = -2;
  }

  std::span<const Sample> samples() const { return samples_; }

  // Returns the best share of that reference, and the bits that it saves for each value.
  std::pair<double, double> weigh(std::span<const Patch> reference) const {
    std::vector<std::array<double, 3>> sums;
    for (const Sample& sample : samples_) {
      const Errors own = errors_of(sample.cells), other = errors_of(reference[sums.size()]);
      sums.push_back({dot(own, own) + noise_, dot(own, other), dot(other, other)});
    }
    double share = 0, gain = 0;
    const auto left = [&](const auto& sum) {
      return std::abs(sum[0] - share * (2 * sum[1] - share * sum[2])) + noise_;
    };
    for (int round = 0; round < kRoundsOfFit; ++round) {
      double above = 0, below = noise_;
      for (const auto& sum : sums) above += sum[1] / left(sum), below += sum[2] / left(sum);
      share = above / below;
    }
    for (const auto& sum : sums) gain += std::log2(sum[0] / left(sum)) / 2;
    return {share, gain / static_cast<double>(sums.size())};
  }

  void subtract(double share, std::span<const Patch> reference) {
    for (size_t index = 0; index < samples_.size(); ++index)
      for (size_t x = 0; x < kTaps; ++x)
        for (size_t y = 0; y < kTaps; ++y)
          for (size_t z = 0; z < kPatchRow; ++z) samples_[index].cells[x][y][z] -= share * reference[index][x][y][z];
  }

  void fit_axis(size_t axis) {
    Moments& moments = moments_[axis] = {};
    for (const Sample& sample : samples_) {
      const std::array<Errors, kTaps> terms = filter_other_axes(sample.cells, axis);
      const Errors errors = filtered<kPatchErrors>(taps_[axis], [&](size_t tap) { return terms[tap].data(); });
      const double weight = 1 / (dot(errors, errors) + noise_);
      for (size_t row = 0; row < kTaps; ++row)
        for (size_t column = 0; column <= row; ++column)
          moments[column][row] = moments[row][column] += weight * dot(terms[row], terms[column]);
    }
    taps_[axis] = solve(moments, kFilterLength).value_or(taps_[axis]);
  }

  std::array<Filter, kTaps> filters_of(size_t axis) const {
    std::array<Filter, kTaps> filters{};
    Taps taps{};
    for (size_t length = 0; length < kTaps; ++length) {
      taps = length == kFilterLength ? taps_[axis] : solve(moments_[axis], length).value_or(taps);
      for (size_t back = 0; back < length; ++back)
        filters[length].weights[back] = static_cast<float>(-taps[kFilterLength - 1 - back]);
      const double octaves = std::log2(mean_square(axis, taps) / mean_square(axis, taps_[axis])) / 2;
      filters[length].excess = static_cast<int16_t>(octaves > 0 ? kOctave * std::min(octaves, 7.0) : 0);
    }
    return filters;
  }

  // That of the median sample.
  int32_t level(int bias) const {
    std::vector<double> sizes;
    for (const Sample& sample : samples_) {
      const Errors errors = errors_of(sample.cells);
      sizes.push_back(std::log2((dot(errors, errors) + noise_) / kPatchErrors) / 2 + std::log2(sample.unit));
    }
    std::ranges::sort(sizes);
    const double octaves = sizes.empty() ? 0 : sizes[sizes.size() / 2] + std::log2(kept_unit_) + bias;
    return static_cast<int32_t>(kOctave * std::max(octaves, 0.0));
  }

 private:
  std::array<Errors, kTaps> filter_other_axes(const Patch& patch, size_t axis) const {
    std::array<PatchRow, kTaps> rows;
    for (size_t at = 0; at < kTaps; ++at)
      rows[at] = axis == 0 ? filtered<kPatchRow>(taps_[1], [&](size_t y) { return patch[at][y].data(); })
                           : filtered<kPatchRow>(taps_[0], [&](size_t x) { return patch[x][at].data(); });
    std::array<Errors, kTaps> terms;
    if (axis == 2) {
      const PatchRow row = filtered<kPatchRow>(taps_[1], [&](size_t y) { return rows[y].data(); });
      for (size_t z = 0; z < kTaps; ++z) std::copy_n(&row[z], kPatchErrors, terms[z].begin());
    } else {
      for (size_t at = 0; at < kTaps; ++at)
        terms[at] = filtered<kPatchErrors>(taps_[2], [&](size_t z) { return &rows[at][z]; });
    }
    return terms;
  }

  Errors errors_of(const Patch& patch) const {
    const std::array<Errors, kTaps> terms = filter_other_axes(patch, 2);
    return filtered<kPatchErrors>(taps_[2], [&](size_t z) { return terms[z].data(); });
  }

  double mean_square(size_t axis, const Taps& taps) const {
    double sum = 0;
    for (size_t row = 0; row < kTaps; ++row)
      for (size_t column = 0; column < kTaps; ++column) sum += taps[row] * moments_[axis][row][column] * taps[column];
    return sum;
  }

  std::vector<Sample> samples_;
  double noise_, kept_unit_;
  std::array<Taps, 3> taps_{};
  std::array<Moments, 3> moments_{};
};

template <typename Real>
Filters fit_filters_of(const Brick& brick, Runs runs, std::span<const Runs> references) {
  FilterFit fit(take_samples<Real>(brick, runs), Format<Real>::kMantissaBits, Format<Real>::kUp);
  Filters filters{};
  std::vector<Patch> best;
  double best_gain = kLeastGainOfReference;
  for (uint32_t index = 0; index < references.size(); ++index) {
    if (references[index].empty()) continue;
    std::vector<Patch> patches = take_patches<Real>(brick, references[index], fit.samples());
    if (const auto [share, gain] = fit.weigh(patches); gain > best_gain && std::abs(share) <= kLargestFilterWeight)
      filters.share = static_cast<float>(share), filters.reference = index, best_gain = gain, best = std::move(patches);
  }
  if (!best.empty()) fit.subtract(filters.share, best);
  for (size_t turn = 0; turn < size_t{3} * kRoundsOfFit; ++turn) fit.fit_axis(turn % 3);
  filters.axes = {fit.filters_of(0), fit.filters_of(1), fit.filters_of(2)};
  filters.first_level = fit.level(std::numeric_limits<Real>::max_exponent - 1);
  return filters;
}

}  // namespace

Filters fit_filters(const Brick& brick, Runs runs, std::span<const Runs> references) {
  return (brick.element == Element::kFloat32 ? fit_filters_of<float> : fit_filters_of<double>)(brick, runs, references);
}

}  // namespace halyard::codec
