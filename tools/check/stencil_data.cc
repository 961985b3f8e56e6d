#include "check/stencil_data.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "check/batch.h"

namespace halyard::check {
namespace {

// An edge keeps one kind of values for this many steps, which is long enough for a predictor to settle.
constexpr uint64_t kStepsOfOneKind = 24;

void fill_noise(uint64_t key, ByteSpan bytes) {
  Random random{key};
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
    const uint64_t word = random.next();
    std::memcpy(&bytes[at], &word, std::min(sizeof word, bytes.size() - at));
  }
}

// Two parabolas that approximate a sine with a period of 2^16. The result fits in a float's 24 bits.
int32_t wave(uint32_t phase) {
  const auto x = static_cast<int32_t>(phase % (1 << 15));
  const int32_t height = x * ((1 << 15) - x) >> 5;
  return phase & (1 << 15) ? -height : height;
}

template <typename Real, typename Bits>
Bits special_value(Random& random) {
  const auto infinity = std::bit_cast<Bits>(std::numeric_limits<Real>::infinity());
  const auto sign = static_cast<Bits>(random.below(2) << (8 * sizeof(Bits) - 1));
  const Bits mantissa = static_cast<Bits>(random.next() << 1) & ~infinity & (~Bits{0} >> 1);
  const std::array<Bits, 5> choices{0, infinity, infinity | mantissa, mantissa, infinity - 1};
  return sign | choices[random.below(choices.size())];  // zero, infinity, a NaN, a subnormal, the largest number
}

template <typename Real, typename Bits>
void fill_reals(uint64_t edge_key, uint64_t step, ByteSpan strip) {
  const uint64_t kind = Random{edge_key, step / kStepsOfOneKind}.below(8);
  if (kind == 0) return fill_noise(edge_key ^ step, strip);
  if (kind == 1) return void(std::ranges::fill(strip, std::byte{0}));

  Random random{edge_key};
  const auto speed = static_cast<uint32_t>(random.between(50, 500));
  const auto slope = static_cast<uint32_t>(random.between(5, 50));
  // The smaller scale makes the differences between steps subnormal, which flush-to-zero would change.
  const Real scale = kind == 2 ? std::numeric_limits<Real>::min() : Real{1} / (1 << 20);
  const size_t count = strip.size() / sizeof(Real);
  auto phase = static_cast<uint32_t>(random.next() + step * speed);
  for (size_t index = 0; index < count; ++index, phase += slope) {
    const Real value = static_cast<Real>(wave(phase)) * scale;
    std::memcpy(&strip[index * sizeof value], &value, sizeof value);
  }
  if (kind > 4) return;
  Random scatter{edge_key, step, 1};
  for (size_t left = count / 64 + 1; left > 0; --left) {
    const Bits bits = special_value<Real, Bits>(scatter);
    std::memcpy(&strip[scatter.below(count) * sizeof bits], &bits, sizeof bits);
  }
}

}  // namespace

void fill_strip(const StripName& name, halyard_strip_type type, ByteSpan strip) {
  if (strip.empty()) return;
  const uint64_t key =
      Random{name.seed, name.epoch, static_cast<uint64_t>(name.sender), static_cast<uint64_t>(name.edge)}.next();
  if (type == HALYARD_STRIP_FLOAT) return fill_reals<float, uint32_t>(key, name.step, strip);
  if (type == HALYARD_STRIP_DOUBLE) return fill_reals<double, uint64_t>(key, name.step, strip);
  fill_noise(key ^ name.step, strip);
}

uint64_t count_differing(ByteView one, ByteView other) {
  if (one.empty() || std::memcmp(one.data(), other.data(), one.size()) == 0) return 0;
  uint64_t count = 0;
  for (size_t at = 0; at < one.size(); ++at) count += one[at] != other[at];
  return count;
}

// The ranks' states differ in size, and none is a whole number of words.
StencilState::StencilState(uint64_t seed, int rank, size_t bytes)
    : key_(Random{seed, static_cast<uint64_t>(rank)}.next()),
      level_bytes_((bytes / 2 - key_ % (bytes / 8)) | 1),
      memory_(2 * level_bytes_),
      levels_{memory_.data(), memory_.data() + level_bytes_} {
  for (size_t index = 0; index < header_.slice_keys.size(); ++index) {
    header_.slice_keys[index] = index;
    fill_noise(key_ ^ index, slice(index, 0));
  }
}

ByteSpan StencilState::slice(size_t index, uint64_t step) const {
  const size_t per_level = header_.slice_keys.size() / 2;
  const size_t begin = index / 2 * level_bytes_ / per_level;
  const size_t end = (index / 2 + 1) * level_bytes_ / per_level;
  return {levels_[(index + step) % 2] + begin, end - begin};
}

void StencilState::advance(uint64_t epoch) {
  const size_t index = header_.step % header_.slice_keys.size();
  header_.history = Random{header_.history, epoch}.next();
  header_.slice_keys[index] = header_.history;
  fill_noise(key_ ^ header_.history, slice(index, header_.step));
  std::swap(levels_[0], levels_[1]);
  ++header_.step;
}

uint64_t StencilState::count_wrong(uint64_t step) const {
  uint64_t wrong = header_.step == step ? 0 : sizeof header_.step;
  Bytes expected;
  for (size_t index = 0; index < header_.slice_keys.size(); ++index) {
    const ByteView found = slice(index, step);
    expected.resize(found.size());
    fill_noise(key_ ^ header_.slice_keys[index], expected);
    wrong += count_differing(found, expected);
  }
  return wrong;
}

}  // namespace halyard::check
