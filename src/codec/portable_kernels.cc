// The kernels in plain C++. They define the format, and serve processors that have no vector kernels.
#include <cstring>

#include "codec/kernels.h"

namespace halyard::codec {
namespace {

// The prediction of one value, as an ordered integer. `row` points at the value's place in the first slot.
template <typename Real>
auto predict(const Prediction<Real>& prediction, const Real* row) {
  const auto& [history, row_values, slots, next_slot, coefficients] = prediction;
  Real change = 0;
  for (size_t term = kMaxDepth - 1; term > 0; --term)
    change += coefficients[term] * (row[slots[term - 1]] - row[slots[term]]);
  change += coefficients[0] * row[slots[0]];
  return Arithmetic<Real>::ordered(Arithmetic<Real>::from_history(row[slots[0]] + change));
}

// Calls `code(predicted, index of the value, index of its first residual word)`, which returns the value.
template <typename Real, typename Code>
void for_each_value(const Prediction<Real>& prediction, size_t first, size_t tiles, const Code& code) {
  for (size_t tile = 0; tile < tiles; ++tile) {
    for (size_t lane = 0; lane < kTileValues; ++lane) {
      Real* row = prediction.history + (first + tile) * prediction.row_values + lane;
      const auto value =
          code(predict(prediction, row), tile * kTileValues + lane, tile * kTileValues * (sizeof(Real) / 4) + lane);
      row[prediction.next_slot] = Arithmetic<Real>::to_history(value);
    }
  }
}

template <typename Real>
void subtract(const Prediction<Real>& prediction, size_t first, size_t tiles, const std::byte* values,
              uint32_t* residuals) {
  using Math = Arithmetic<Real>;
  for_each_value(prediction, first, tiles, [&](auto predicted, size_t index, size_t word) {
    typename Math::Bits value = 0;
    std::memcpy(&value, values + index * sizeof value, sizeof value);
    const auto residual = Math::zigzag(Math::ordered(value) - predicted);
    residuals[word] = static_cast<uint32_t>(residual);
    if constexpr (sizeof(Real) == 8) residuals[word + kTileValues] = residual >> 32;
    return value;
  });
}

template <typename Real>
void add(const Prediction<Real>& prediction, size_t first, size_t tiles, const uint32_t* residuals, std::byte* values) {
  using Math = Arithmetic<Real>;
  for_each_value(prediction, first, tiles, [&](auto predicted, size_t index, size_t word) {
    typename Math::Bits residual = residuals[word];
    if constexpr (sizeof(Real) == 8) residual |= uint64_t{residuals[word + kTileValues]} << 32;
    const auto value = Math::ordered(predicted + Math::unzigzag(residual));
    std::memcpy(values + index * sizeof value, &value, sizeof value);
    return value;
  });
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
  static constexpr Kernels kKernels{{subtract<float>, add<float>}, {subtract<double>, add<double>}, pack, unpack};
  return kKernels;
}

}  // namespace halyard::codec
