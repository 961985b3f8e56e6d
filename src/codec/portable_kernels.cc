// The kernels in plain C++. They define the format, and serve processors that have no vector kernels.
#include <algorithm>
#include <cstring>

#include "codec/kernels.h"

namespace halyard::codec {
namespace {

template <typename Real>
using Past = std::array<Real, kMaxDepth>;

template <typename Real>
Real predict_from(const Past<Real>& past, const std::array<Real, kMaxDepth>& coefficients) {
  Real change = 0;
  for (size_t term = kMaxDepth - 1; term > 0; --term) change += coefficients[term] * (past[term - 1] - past[term]);
  return past[0] + (change + coefficients[0] * past[0]);
}

template <typename Real>
void predict(const Prediction<Real>& prediction, Slots<Real> slots, size_t first, size_t count) {
  using Math = Arithmetic<Real>;
  for (size_t at = first; at < first + count; ++at) {
    Past<Real> past;
    for (size_t age = 0; age < kMaxDepth; ++age) past[age] = prediction.history[age][at];
    slots.strip[at] = predict_from(past, prediction.coefficients);
    if (!slots.second) continue;
    std::shift_right(past.begin(), past.end(), 1);
    past[0] = slots.strip[at] = Math::to_history(Math::from_history(slots.strip[at]));
    slots.second[at] = predict_from(past, prediction.coefficients);
  }
}

template <typename Real>
auto predicted(Slots<Real> slots, size_t at) {
  return Arithmetic<Real>::ordered(Arithmetic<Real>::from_history(slots.strip[at]));
}

template <typename Real>
void remember(Slots<Real> slots, size_t at, typename Format<Real>::Bits value) {
  const Real scaled = Arithmetic<Real>::to_history(value);
  if (slots.second) slots.second[at] += slots.gain * (scaled - slots.strip[at]);
  slots.strip[at] = scaled;
}

// Where the residual of a value is, or its low half.
template <typename Real>
size_t word_of(size_t index) {
  return index / kTileValues * kTileValues * (sizeof(Real) / 4) + index % kTileValues;
}

template <typename Real>
void subtract(Slots<Real> slots, size_t first, size_t count, const std::byte* values, uint32_t* residuals) {
  using Math = Arithmetic<Real>;
  for (size_t at = 0; at < count; ++at) {
    typename Math::Bits value = 0;
    std::memcpy(&value, values + at * sizeof value, sizeof value);
    const auto residual = Math::zigzag(Math::ordered(value) - predicted(slots, first + at));
    residuals[word_of<Real>(at)] = static_cast<uint32_t>(residual);
    if constexpr (sizeof(Real) == 8) residuals[word_of<Real>(at) + kTileValues] = residual >> 32;
    remember(slots, first + at, value);
  }
}

template <typename Real>
void add(Slots<Real> slots, size_t first, size_t count, const uint32_t* residuals, std::byte* values) {
  using Math = Arithmetic<Real>;
  for (size_t at = 0; at < count; ++at) {
    typename Math::Bits residual = residuals[word_of<Real>(at)];
    if constexpr (sizeof(Real) == 8) residual |= uint64_t{residuals[word_of<Real>(at) + kTileValues]} << 32;
    const auto value = Math::ordered(predicted(slots, first + at) + Math::unzigzag(residual));
    std::memcpy(values + at * sizeof value, &value, sizeof value);
    remember(slots, first + at, value);
  }
}

// Byte p of a group holds bit p of each of its words, with the first word's in the lowest bit.
std::byte* pack(uint32_t* residuals, size_t groups, uint8_t* widths, std::byte* planes) {
  for (size_t group = 0; group < groups; ++group, residuals += kGroupWords) {
    std::array<uint64_t, 4> bytes{};
    uint32_t all = 0;
    for (size_t word = 0; word < kGroupWords; ++word) {
      all |= residuals[word];
      for (size_t byte = 0; byte < 4; ++byte) bytes[byte] |= uint64_t{residuals[word] >> 8 * byte & 0xff} << 8 * word;
    }
    for (uint64_t& rows : bytes) rows = transpose_bits(rows);
    std::memcpy(planes, bytes.data(), kMaxGroupBytes);
    widths[group] = width_for(std::bit_width(all));
    planes += widths[group];
  }
  return planes;
}

const std::byte* unpack(const std::byte* planes, const uint8_t* widths, size_t groups, uint32_t* residuals) {
  for (size_t group = 0; group < groups; ++group, residuals += kGroupWords) {
    std::array<uint64_t, 4> bytes{};
    std::memcpy(bytes.data(), planes, widths[group]);
    planes += widths[group];
    for (uint64_t& rows : bytes) rows = transpose_bits(rows);
    for (size_t word = 0; word < kGroupWords; ++word) {
      residuals[word] = 0;
      for (size_t byte = 0; byte < 4; ++byte) residuals[word] |= (bytes[byte] >> 8 * word & 0xff) << 8 * byte;
    }
  }
  return planes;
}

}  // namespace

const Kernels& portable_kernels() {
  static constexpr Kernels kKernels{
      {predict<float>, subtract<float>, add<float>}, {predict<double>, subtract<double>, add<double>}, pack, unpack};
  return kKernels;
}

}  // namespace halyard::codec
