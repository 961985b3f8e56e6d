// Between a strip's values and their multiples of the quantum.
#if defined(HALYARD_CODEC_QUANTA) == defined(HWY_TARGET_TOGGLE)  // once for each instruction set
#ifdef HALYARD_CODEC_QUANTA
#undef HALYARD_CODEC_QUANTA
#else
#define HALYARD_CODEC_QUANTA
#endif

#include "codec/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

// Adding this to a small number rounds it to an integer, which is then the low bits of the sum.
template <typename Real>
constexpr Real kIntegerBias = Real{3} * (uint64_t{1} << (Format<Real>::kMantissaBits - 1));

// A tile of 16-bit integers. Word `v` has those of two lines: see rounded_format.h.
struct PackedTile {
  using V = Vectors<float>;
  static constexpr size_t kWords = 2 * V::kInLine;
  static constexpr hn::ScalableTag<uint16_t> kHalves{};

  HALYARD_KERNEL PackedTile() {}  // an implicit one would not be compiled for the instruction set

  // The index of the first value in the low halves of word `v`. Those in the high halves are a line further.
  static constexpr size_t first_value(size_t v) { return v / V::kInLine * 32 + v % V::kInLine * V::kLanes; }
  static HALYARD_KERNEL auto halves(V::Words word) { return hn::BitCast(kHalves, word); }
  // From the low halves of both.
  static HALYARD_KERNEL V::Words pack(V::Words low, V::Words high) {
    return hn::OrAnd(hn::ShiftLeft<16>(high), low, all<float, 0xffff>());
  }
  // These two give the integers times 2^16.
  static HALYARD_KERNEL V::Reals low(V::Words word) { return to_reals(hn::ShiftLeft<16>(word)); }
  static HALYARD_KERNEL V::Reals high(V::Words word) { return to_reals(word & all<float, 0xffff0000>()); }
  static HALYARD_KERNEL V::Reals to_reals(V::Words word) {
    return hn::ConvertTo(V::kReals, hn::BitCast(V::kSigned, word));
  }

  V::Words words[kWords];
};

template <typename Real>
class Quanta {
  using V = Vectors<Real>;
  using F = Vectors<float>;
  using Reals = typename V::Reals;
  static constexpr hn::Half<hn::ScalableTag<float>> kHalf{};

 public:
  HALYARD_KERNEL explicit Quanta(Quantum quantum)
      : up_(hn::Set(V::kReals, std::ldexp(Real{1}, -quantum.exponent))),
        down_(hn::Set(V::kReals, std::ldexp(Real{1}, quantum.exponent))),
        most_(hn::Set(V::kReals, static_cast<Real>((1 << quantum.bits) - 1))),
        least_(hn::Neg(most_)) {}

  HALYARD_KERNEL typename V::Words round(typename V::Words raw) const {
    const auto exponent = all<Real, Format<Real>::kExponent>();
    return hn::IfThenElse(hn::Eq(raw & exponent, exponent), raw, V::words((biased(raw) - bias()) * down_));
  }

  // These two are for word `v` of the tile at `values`, which are finite.
  HALYARD_KERNEL F::Words read(const std::byte* values, size_t v) const {
    const std::byte* const first = values + PackedTile::first_value(v) * sizeof(Real);
    return PackedTile::pack(integers(first), integers(first + 16 * sizeof(Real)));
  }
  HALYARD_KERNEL void write(F::Words word, std::byte* values, size_t v) const {
    std::byte* const first = values + PackedTile::first_value(v) * sizeof(Real);
    write(hn::ShiftRight<16>(hn::ShiftLeft<16>(hn::BitCast(F::kSigned, word))), first);
    write(hn::ShiftRight<16>(hn::BitCast(F::kSigned, word)), first + 16 * sizeof(Real));
  }

 private:
  static HALYARD_KERNEL Reals bias() {
    return V::reals(all<Real, std::bit_cast<typename V::Word>(kIntegerBias<Real>)>());
  }
  HALYARD_KERNEL Reals biased(typename V::Words raw) const {
    return hn::Min(hn::Max(V::reals(raw) * up_, least_), most_) + bias();
  }

  // In the low halves of a vector of 32-bit words.
  HALYARD_KERNEL F::Words integers(const std::byte* values) const {
    if constexpr (std::is_same_v<Real, float>) {
      return F::words(biased(V::load(values)));
    } else {
      const auto first = hn::DemoteTo(kHalf, biased(V::load(values)) - bias());
      const auto second = hn::DemoteTo(kHalf, biased(V::load(values + V::kSize)) - bias());
      return F::words(hn::Combine(F::kReals, second, first) + hn::Set(F::kReals, kIntegerBias<float>));
    }
  }
  HALYARD_KERNEL void write(hn::Vec<hn::ScalableTag<int32_t>> integers, std::byte* values) const {
    const F::Reals floats = hn::ConvertTo(F::kReals, integers);
    if constexpr (std::is_same_v<Real, float>) {
      V::store(floats * down_, values);
    } else {
      V::store(hn::PromoteTo(V::kReals, hn::LowerHalf(kHalf, floats)) * down_, values);
      V::store(hn::PromoteTo(V::kReals, hn::UpperHalf(kHalf, floats)) * down_, values + V::kSize);
    }
  }

  Reals up_, down_, most_, least_;
};

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
