#include "bench/wavefield.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "bench/strip.h"

namespace halyard::bench {
namespace {

constexpr size_t kRowCells = 128;
// The two periods, in steps, are primes, so a strip recurs only after their product.
constexpr std::array<size_t, 2> kPeriods{251, 257};
// Repeated moving sums turn white noise into a Gaussian pulse, and its second difference is a Ricker wavelet. These
// give a peak period of about 90 steps, and a wavelength of about 20 cells.
constexpr size_t kStepsSummed = 24, kPassesInTime = 8;
constexpr size_t kCellsSummed = 5, kPassesInSpace = 4;
// A solver's rounding errors build up into noise at all frequencies. This is its size, relative to the largest value.
constexpr double kNoise = 1e-7;

// Each value becomes the sum of `count` values that are `stride` apart, around a ring. Integers keep it exact.
void moving_sum(std::vector<int64_t>& values, size_t stride, size_t count) {
  const size_t size = values.size();
  std::vector<int64_t> ring = values;
  ring.insert(ring.end(), values.begin(), values.begin() + count * stride);
  for (size_t at = 0; at < stride; ++at)
    for (size_t each = 1; each < count; ++each) values[at] += ring[at + each * stride];
  for (size_t at = stride; at < size; ++at)
    values[at] = values[at - stride] - ring[at - stride] + ring[at + (count - 1) * stride];
}

std::vector<float> make_wave(size_t period) {
  const size_t size = period * kRowCells;
  const auto random = [&](size_t at, int use) {
    return static_cast<int64_t>(mix(period, at % size, use) % 2001) - 1000;
  };
  std::vector<int64_t> field(size);
  for (size_t at = 0; at < size; ++at)
    field[at] = random(at, 0) - 2 * random(at + kRowCells, 0) + random(at + 2 * kRowCells, 0);
  for (size_t pass = 0; pass < kPassesInTime; ++pass) moving_sum(field, kRowCells, kStepsSummed);
  for (size_t pass = 0; pass < kPassesInSpace; ++pass) moving_sum(field, 1, kCellsSummed);

  const auto largest = static_cast<double>(std::ranges::max(field));
  const auto noise_unit = static_cast<int64_t>(largest * kNoise / 1000);
  std::vector<float> wave(size);
  for (size_t at = 0; at < size; ++at)
    wave[at] = static_cast<float>(static_cast<double>(field[at] + noise_unit * random(at, 1)) / largest);
  return wave;
}

// A sum and then a product, which no compiler can fuse, so every processor rounds it alike.
struct Run {
  const float* forward;
  const float* backward;
  float amplitude;
  size_t values;

  float operator[](size_t at) const { return (forward[at] + backward[at]) * amplitude; }
};

FOR_EACH_VECTOR_UNIT void write_run(Run run, float* strip) {
#pragma omp simd
  for (size_t at = 0; at < run.values; ++at) strip[at] = run[at];
}

FOR_EACH_VECTOR_UNIT bool holds_run(Run run, const float* strip) {
  uint32_t differences = 0;
#pragma omp simd reduction(| : differences)
  for (size_t at = 0; at < run.values; ++at)
    differences |= std::bit_cast<uint32_t>(strip[at]) ^ std::bit_cast<uint32_t>(run[at]);
  return differences == 0;
}

// As bits, which are in the order of magnitudes, and greatest for a NaN.
struct Extremes {
  int32_t value = 0, error = 0;
};

FOR_EACH_VECTOR_UNIT Extremes with_run(Extremes so_far, Run run, const float* strip) {
  int32_t value = so_far.value, error = so_far.error;
#pragma omp simd reduction(max : value, error)
  for (size_t at = 0; at < run.values; ++at) {
    const int32_t own_value = std::bit_cast<int32_t>(run[at]) & INT32_MAX;
    const int32_t own_error = std::bit_cast<int32_t>(strip[at] - run[at]) & INT32_MAX;
    value = own_value > value ? own_value : value;
    error = own_error > error ? own_error : error;
  }
  return {value, error};
}

}  // namespace

float Wavefield::amplitude(uint64_t stream) { return 1e-3F * static_cast<float>(1 + mix(stream, 2) % 1'000'000); }

Wavefield::Wavefield() : waves_{make_wave(kPeriods[0]), make_wave(kPeriods[1])} {}

// Calls `visit(index of the first value, run)` for stretches of the strip in which neither wave wraps around.
template <typename Visit>
void Wavefield::for_each_run(size_t values, uint64_t stream, uint64_t step, const Visit& visit) const {
  const auto& [forward, backward] = waves_;
  size_t ahead = (mix(stream, 0) % kPeriods[0] + step) % kPeriods[0] * kRowCells;
  size_t behind = (mix(stream, 1) % kPeriods[1] + kPeriods[1] - step % kPeriods[1]) % kPeriods[1] * kRowCells;
  for (size_t done = 0; done < values;) {
    const size_t count = std::min({values - done, forward.size() - ahead, backward.size() - behind});
    visit(done, Run{&forward[ahead], &backward[behind], amplitude(stream), count});
    done += count;
    ahead = (ahead + count) % forward.size();
    behind = (behind + count) % backward.size();
  }
}

void Wavefield::fill(std::span<std::byte> strip, uint64_t stream, uint64_t step) const {
  auto* values = reinterpret_cast<float*>(strip.data());
  for_each_run(strip.size() / sizeof(float), stream, step,
               [&](size_t first, Run run) { write_run(run, values + first); });
}

uint64_t Wavefield::count_wrong(std::span<const std::byte> strip, uint64_t stream, uint64_t step) const {
  const auto* values = reinterpret_cast<const float*>(strip.data());
  bool right = true;
  for_each_run(strip.size() / sizeof(float), stream, step,
               [&](size_t first, Run run) { right &= holds_run(run, values + first); });
  if (right) return 0;
  std::vector<std::byte> expected(strip.size());
  fill(expected, stream, step);
  return count_wrong_against(strip, expected);
}

// The rest of the strip may hold the amplitude, which then counts towards the largest value.
uint64_t Wavefield::count_too_far(std::span<const std::byte> strip, uint64_t stream, uint64_t step, int bits) const {
  const auto* values = reinterpret_cast<const float*>(strip.data());
  const size_t count = strip.size() / sizeof(float);
  Extremes most{std::bit_cast<int32_t>(amplitude(stream))};
  for_each_run(count, stream, step, [&](size_t first, Run run) { most = with_run(most, run, values + first); });
  const float bound = std::ldexp(std::bit_cast<float>(most.value), -bits);
  if (std::bit_cast<float>(most.error) <= bound) return 0;
  uint64_t wrong = 0;
  for_each_run(count, stream, step, [&](size_t first, Run run) {
    for (size_t at = 0; at < run.values; ++at) wrong += !(std::abs(values[first + at] - run[at]) <= bound);
  });
  return std::max<uint64_t>(wrong, 1) * sizeof(float);
}

}  // namespace halyard::bench
