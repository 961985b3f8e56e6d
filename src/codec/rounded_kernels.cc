// The passes over a rounded strip. Highway compiles this file once for each instruction set.
#include <algorithm>
#include <limits>

#include "codec/kernels.h"
#include "codec/targets.h"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/rounded_kernels.cc"
#include <hwy/foreach_target.h>  // before highway.h

#include "codec/rounded_rice-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {
namespace {

using F = Vectors<float>;

// The largest exponent in the strip, as its bits have it. It is found in 16-bit lanes, whose maximum is the quickest.
template <typename Real, bool kOnlyFinite>
int largest_exponent(ByteView strip) {
  using V = Vectors<Real>;
  const hn::ScalableTag<int16_t> shorts;
  const auto mask = all<Real, Format<Real>::kExponent>();
  const auto of = [&](const std::byte* values) HALYARD_LAMBDA {
    const auto exponent = V::load(values) & mask;
    return hn::BitCast(shorts, kOnlyFinite ? hn::IfThenZeroElse(hn::Eq(exponent, mask), exponent) : exponent);
  };
  const auto of_four = [&](const std::byte* values) HALYARD_LAMBDA {
    return hn::Max(hn::Max(of(values), of(values + V::kSize)),
                   hn::Max(of(values + 2 * V::kSize), of(values + 3 * V::kSize)));
  };
  std::array<std::byte, 4 * V::kSize> padded{};
  const size_t whole = strip.size() - strip.size() % padded.size();
  copy_bytes(strip.subspan(whole), padded);
  auto most = of_four(padded.data());
  for (size_t at = 0; at < whole; at += padded.size()) most = hn::Max(most, of_four(&strip[at]));
  std::array<int16_t, V::kSize / 2> lanes;
  hn::StoreU(most, shorts, lanes.data());
  return std::ranges::max(lanes) >> Format<Real>::kMantissaBits % 16;
}

template <typename Real>
RoundedKernels::Survey survey(ByteView strip, int bits) {
  using Limits = std::numeric_limits<Real>;
  int largest = largest_exponent<Real, false>(strip);
  const bool is_finite = largest != 2 * Limits::max_exponent - 1;
  if (!is_finite) largest = largest_exponent<Real, true>(strip);
  return {{std::max(largest - bits, 0) + Limits::min_exponent - 1, bits}, is_finite};
}

template <typename Real>
void round(Quantum quantum, ByteView from, ByteSpan to) {
  using V = Vectors<Real>;
  const Quanta<Real> quanta(quantum);
  const size_t whole = from.size() - from.size() % V::kSize;
  for (size_t at = 0; at < whole; at += V::kSize) V::store(quanta.round(V::load(&from[at])), &to[at]);
  std::array<std::byte, V::kSize> padded{};
  copy_bytes(from.subspan(whole), padded);
  V::store(quanta.round(V::load(padded.data())), padded.data());
  copy_bytes(ByteView(padded).first(from.size() - whole), to.subspan(whole));
}

// The history's side of a pass. A step is one tile, counted in the order of the pass, and `index` is its place in the
// strip.
class RoundedSweep {
 public:
  HALYARD_KERNEL explicit RoundedSweep(const RoundedPass& pass) : pass_(pass) {
    // The integers are read as multiples of 2^16.
    for (float& weight : pass_.first_weights) weight *= 0x1p-16F;
    for (float& weight : pass_.second_weights) weight *= 0x1p-16F;
    pass_.own_weight *= 0x1p-16F, pass_.follower_weight *= 0x1p-16F;
    HALYARD_UNROLLED for (F::Words& sum : sums_) sum = hn::Set(F::kWords, pass.quantum.exponent);
    for (size_t at = 0; at < kBytesAhead; at += kCacheLine) {
      for (size_t age = 0; age < pass.order; ++age) __builtin_prefetch(pass.past[age] + at);
      __builtin_prefetch(pass.present[1 - pass.leader] + at);
    }
  }

  // `code(v, predicted)` returns word `v` of the tile, which then enters the history.
  template <typename Code>
  HALYARD_KERNEL void take(size_t step, size_t index, const Code& code) {
    const size_t at = step / 2 * kPackedTileBytes;
    HALYARD_UNROLLED for (size_t v = 0; v < PackedTile::kWords; v += kTogether) {
      const auto enter = [&](size_t each, F::Words predicted) HALYARD_LAMBDA {
        const F::Words word = code(v + each, predicted);
        F::store(word, pass_.present[index % 2] + at + (v + each) * F::kSize);
        add_to_checksum(index, v + each, word);
        return word;
      };
      if (index % 2 == pass_.leader)
        lead(at + v * F::kSize, enter);
      else
        follow(at + v * F::kSize, enter);
    }
  }

  HALYARD_KERNEL uint64_t checksum() const {
    std::array<uint32_t, kLineBytes / sizeof(uint32_t)> lanes;
    HALYARD_UNROLLED for (size_t v = 0; v < F::kInLine; ++v) hn::StoreU(sums_[v], F::kWords, &lanes[v * F::kLanes]);
    uint64_t result = 0;
    for (const uint32_t lane : lanes) result = (result + lane) * 0x9e3779b97f4a7c15;
    return result;
  }

 private:
  static constexpr size_t kBytesAhead = 4 * kPackedTileBytes;
  // The sums for so many words fit in the registers.
  static constexpr size_t kTogether = 2;

  struct Sum {
    HALYARD_KERNEL Sum() : low(hn::Zero(F::kReals)), high(low) {}
    HALYARD_KERNEL void add(F::Words word, float weight) {
      low = F::fused(PackedTile::low(word), hn::Set(F::kReals, weight), low);
      high = F::fused(PackedTile::high(word), hn::Set(F::kReals, weight), high);
    }
    HALYARD_KERNEL F::Words rounded() const {
      const F::Reals bias = F::reals(all<float, std::bit_cast<uint32_t>(kIntegerBias<float>)>());
      return PackedTile::pack(F::words(low + bias), F::words(high + bias));
    }

    F::Reals low, high;
  };

  static HWY_INLINE void prefetch(const std::byte* words) {
    HALYARD_UNROLLED for (size_t at = 0; at < kTogether * F::kSize; at += kCacheLine) {
      __builtin_prefetch(words + kBytesAhead + at);
    }
  }

  template <typename Enter>
  HALYARD_KERNEL void lead(size_t at, const Enter& enter) const {
    Sum firsts[kTogether], seconds[kTogether];
    for (size_t age = 0; age < pass_.order; ++age) {
      prefetch(pass_.past[age] + at);
      HALYARD_UNROLLED for (size_t v = 0; v < kTogether; ++v) {
        const F::Words word = F::load(pass_.past[age] + at + v * F::kSize);
        firsts[v].add(word, pass_.first_weights[age]);
        seconds[v].add(word, pass_.second_weights[age]);
      }
    }
    HALYARD_UNROLLED for (size_t v = 0; v < kTogether; ++v) {
      seconds[v].add(enter(v, firsts[v].rounded()), pass_.own_weight);
      F::store(seconds[v].rounded(), pass_.future + at + v * F::kSize);
    }
  }

  template <typename Enter>
  HALYARD_KERNEL void follow(size_t at, const Enter& enter) const {
    const std::byte* const words = pass_.present[1 - pass_.leader] + at;
    prefetch(words);
    HALYARD_UNROLLED for (size_t v = 0; v < kTogether; ++v) {
      F::Words predicted = F::load(words + v * F::kSize);
      if (HWY_UNLIKELY(pass_.follower_weight != 0x1p-16F)) {
        Sum scaled;
        scaled.add(predicted, pass_.follower_weight);
        predicted = scaled.rounded();
      }
      enter(v, predicted);
    }
  }

  // The two ends go through the strip in opposite orders, so the checksum is a sum. Each term is a bijection of one
  // word, which differs from place to place.
  HALYARD_KERNEL void add_to_checksum(size_t index, size_t v, F::Words word) {
    const F::Words keyed =
        word ^ hn::Set(F::kWords, static_cast<uint32_t>((2 * index + v / F::kInLine + 1) * 0x9e3779b9));
    const F::Words stirred = (keyed ^ hn::ShiftRight<16>(keyed)) * all<float, 0x7feb352d>();
    sums_[v % F::kInLine] = sums_[v % F::kInLine] + (stirred ^ hn::ShiftRight<15>(stirred));
  }

  RoundedPass pass_;
  F::Words sums_[F::kInLine];
};

// Residuals wrap around at 16 bits, and are folded so that small ones of either sign are small.
HALYARD_KERNEL F::Words to_residual(F::Words value, F::Words predicted) {
  const hn::ScalableTag<int16_t> shorts;
  const auto difference = PackedTile::halves(value) - PackedTile::halves(predicted);
  return F::words(difference + difference) ^ F::words(hn::ShiftRight<15>(hn::BitCast(shorts, difference)));
}

HALYARD_KERNEL F::Words from_residual(F::Words residual, F::Words predicted) {
  const auto sign = hn::Zero(PackedTile::kHalves) - PackedTile::halves(residual & all<float, 0x10001>());
  return F::words(PackedTile::halves(predicted) + (hn::ShiftRight<1>(PackedTile::halves(residual)) ^ sign));
}

// It goes backwards through the strip, which the survey has brought into the cache, so that the decoder goes forwards.
template <typename Real>
ElementKernels::Encoded encode(const RoundedPass& pass, ByteView strip, std::byte* body) {
  constexpr size_t kBytes = kTileValues * sizeof(Real);
  const size_t tiles = tiles_in(strip.size() / sizeof(Real));
  std::array<std::byte, kBytes> padded{};
  copy_bytes(strip.subspan((tiles - 1) * kBytes), padded);
  const Quanta<Real> quanta(pass.quantum);
  RoundedSweep sweep(pass);
  RoundedWriter writer(body + width_bytes(tiles));
  // The codes are written in batches, so that the branches on their widths need not wait for those.
  constexpr size_t kBatchTiles = 4;
  unsigned widths = 0;
  for (size_t first = 0; first < tiles; first += kBatchTiles) {
    const size_t count = std::min(kBatchTiles, tiles - first);
    PackedTile residuals[kBatchTiles];
    for (size_t each = 0; each < count; ++each) {
      const size_t index = tiles - 1 - first - each;
      const std::byte* const values = index + 1 == tiles ? padded.data() : &strip[index * kBytes];
      sweep.take(first + each, index, [&](size_t v, F::Words predicted) HALYARD_LAMBDA {
        const F::Words word = quanta.read(values, v);
        residuals[each].words[v] = to_residual(word, predicted);
        return word;
      });
      widths = widths << 4 | RoundedWriter::width_for(residuals[each]);
      body[index / 2] = static_cast<std::byte>(widths);
    }
    for (size_t each = 0; each < count; ++each) writer.write(residuals[each], widths >> 4 * (count - 1 - each) & 15);
  }
  return {sweep.checksum(), writer.finish()};
}

template <typename Real>
std::optional<uint64_t> decode(const RoundedPass& pass, ByteView body, ByteSpan strip) {
  constexpr size_t kBytes = kTileValues * sizeof(Real);
  const size_t tiles = tiles_in(strip.size() / sizeof(Real));
  if (body.size() < width_bytes(tiles) + Lanes<float>::kStateBytes) return std::nullopt;
  std::array<std::byte, kBytes> padded;
  StackBottom spare{};
  const Quanta<Real> quanta(pass.quantum);
  RoundedSweep sweep(pass);
  RoundedReader reader(body.subspan(width_bytes(tiles)), spare);
  for (size_t index = 0; index < tiles; ++index) {
    if (index % 2 == 0 && !reader.begin_round()) return std::nullopt;
    PackedTile residuals;
    reader.read(residuals, std::to_integer<unsigned>(body[index / 2]) >> index % 2 * 4 & 15);
    std::byte* const values = index + 1 == tiles ? padded.data() : &strip[index * kBytes];
    sweep.take(index, index, [&](size_t v, F::Words predicted) HALYARD_LAMBDA {
      const F::Words word = from_residual(residuals.words[v], predicted);
      quanta.write(word, values, v);
      return word;
    });
  }
  const ByteSpan last = strip.subspan((tiles - 1) * kBytes);
  copy_bytes(ByteView(padded).first(last.size()), last);
  return reader.is_finished() ? std::optional(sweep.checksum()) : std::nullopt;
}

}  // namespace

const RoundedKernels& rounded_kernels(Element element) {
  static constexpr RoundedKernels kFloats{survey<float>, round<float>, encode<float>, decode<float>};
  static constexpr RoundedKernels kDoubles{survey<double>, round<double>, encode<double>, decode<double>};
  return element == Element::kFloat32 ? kFloats : kDoubles;
}

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
