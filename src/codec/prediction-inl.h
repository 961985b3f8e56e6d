// What both ends work out alike for each tile: its predictions, and the widths of its codes.
#if defined(HALYARD_CODEC_PREDICTION) == defined(HWY_TARGET_TOGGLE)  // once for each instruction set
#ifdef HALYARD_CODEC_PREDICTION
#undef HALYARD_CODEC_PREDICTION
#else
#define HALYARD_CODEC_PREDICTION
#endif

#include "codec/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

// Predicts the leader's tile at offset `at`, for this strip and the next. The second prediction takes the first in
// place of this strip. The formula is linear, so it can be corrected once the first's error is known.
template <typename Real, size_t kOrder>
void predict(const Pass& pass, const Real* weights, size_t at) {
  using V = Vectors<Real>;
  using Reals = typename V::Reals;
  std::byte* const present = pass.present[pass.leader];
  std::byte* const future = pass.future;
  const std::byte* past[kOrder];
  HALYARD_UNROLLED for (size_t age = 0; age < kOrder; ++age) past[age] = pass.past[age];
  Reals weight[kOrder + 1];
  HALYARD_UNROLLED for (size_t term = 0; term < kOrder; ++term) weight[term] = hn::Set(V::kReals, weights[term]);
  weight[kOrder] = hn::Zero(V::kReals);

  for (const size_t end = at + kTileBytes; at < end; at += V::kSize) {
    Reals value = V::reals(V::load(past[kOrder - 2] + at));
    Reals slope = value - V::reals(V::load(past[kOrder - 1] + at));
    Reals first = hn::Zero(V::kReals), second = first;
    HALYARD_UNROLLED for (size_t term = kOrder - 1; term >= 2; --term) {
      const Reals newer = V::reals(V::load(past[term - 2] + at));
      const Reals newer_slope = newer - value, bend = newer_slope - slope;
      first = V::fused(bend, weight[term], first);
      if (term + 1 < kOrder) second = V::fused(bend, weight[term + 1], second);
      value = newer, slope = newer_slope;
    }
    first = value + V::fused(value, weight[0], V::fused(slope, weight[1], first));
    const Reals next_slope = first - value;
    second = V::fused(next_slope - slope, weight[2], second);
    V::store(first, present + at);
    V::store(first + V::fused(first, weight[0], V::fused(next_slope, weight[1], second)), future + at);
  }
}

// A scale is the top 16 bits of a number, which are nearly its logarithm. One vector of scales serves four of values.
// Their order in memory depends on the size of a vector, which is each end's own affair.
template <typename Real>
class Scales {
  using V = Vectors<Real>;
  using Words = typename V::Words;
  static constexpr hn::ScalableTag<int32_t> kInts{};
  static constexpr hn::Rebind<Scale, hn::ScalableTag<int32_t>> kStored{};
  using Ints = hn::Vec<hn::ScalableTag<int32_t>>;
  static constexpr int kOctave = 1 << (Format<Real>::kMantissaBits + 16 - V::kWordBits);

 public:
  static constexpr size_t kInVector = V::kSize / kGroupBytes, kInTile = kTileBytes / kGroupBytes;

  // Gives the logarithm of the error to expect in each of four vectors, in units of its prediction's last place.
  static HALYARD_KERNEL void widths(const Scale* scales, const Words* predicted, Words* widths) {
    const Ints four = hn::ShiftLeft<16>(load(scales));
    widths[0] = width(hn::Broadcast<0>(four), predicted[0]);
    widths[1] = width(hn::Broadcast<1>(four), predicted[1]);
    widths[2] = width(hn::Broadcast<2>(four), predicted[2]);
    widths[3] = width(hn::Broadcast<3>(four), predicted[3]);
  }

  // Moves the scales half way to four vectors' errors. Too narrow a code costs more than too wide a one, so they rise
  // nearly at once. They fall slowly, unless the errors are far smaller, as after a jump.
  static HALYARD_KERNEL void update(Scale* scales, const Words* errors) {
    const Ints largest = larger(larger(size(errors[0]), size(errors[2])), larger(size(errors[1]), size(errors[3])));
    const Ints seen = hn::ShiftRight<16>(largest) + eighths<8 * Format<Real>::kMantissaBits + 2>();
    const Ints old = load(scales), gap = seen - old;
    const Ints half = hn::ShiftRight<1>(gap);
    // No error at all may be luck, and so says little.
    const Ints steep = hn::IfThenElse(hn::Eq(largest, eighths<0>()), eighths<-16>(), half + eighths<12>());
    const Ints change = hn::Max(gap - eighths<5>(), hn::Min(hn::Max(half, eighths<-3>()), steep));
    hn::StoreU(hn::DemoteTo(kStored, old + change), kStored, scales);
  }

 private:
  // Eighths of a doubling.
  template <int kCount>
  static HALYARD_KERNEL Ints eighths() {
    return hn::BitCast(kInts, all<float, static_cast<uint32_t>(kOctave / 8 * kCount)>());
  }
  static HALYARD_KERNEL Ints load(const Scale* scales) { return hn::PromoteTo(kInts, hn::LoadU(kStored, scales)); }

  // A prediction of zero gets no width, so that a cell that is always zero costs one bit beside any neighbours.
  static HALYARD_KERNEL Words width(Ints scale, Words predicted) {
    const hn::ScalableTag<uint16_t> halves;
    const auto exponent = hn::BitCast(halves, predicted & all<Real, Format<Real>::kExponent>());
    const auto excess = hn::SaturatedSub(hn::BitCast(halves, scale), exponent);
    return hn::ShiftRight<Format<Real>::kMantissaBits>(V::words(hn::Min(excess, exponent)));
  }

  static HALYARD_KERNEL Ints size(Words error) {
    return hn::BitCast(kInts, error & all<Real, typename V::Word{0x7fff} << (V::kWordBits - 16)>());
  }
  // Halves each group of `a` and of `b`, and interleaves the results.
  static HALYARD_KERNEL Ints larger(Ints a, Ints b) {
    return hn::Max(hn::InterleaveLower(kInts, a, b), hn::InterleaveUpper(kInts, a, b));
  }
};

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
