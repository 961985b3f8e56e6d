// The codec's vectors, and the few operations on them that Highway lacks or leaves to the processor.
#if defined(HALYARD_CODEC_VECTORS) == defined(HWY_TARGET_TOGGLE)  // once for each instruction set
#ifdef HALYARD_CODEC_VECTORS
#undef HALYARD_CODEC_VECTORS
#else
#define HALYARD_CODEC_VECTORS
#endif

#include <hwy/highway.h>

#include <bit>
#include <cmath>
#include <cstring>

#include "codec/kernels.h"

// A tile's vectors stay in registers only if its loops are unrolled. With emulated vectors or a sanitizer, that would
// just take minutes to compile.
#undef HALYARD_UNROLLED
#undef HALYARD_KERNEL
#undef HALYARD_LAMBDA
#if HWY_TARGET == HWY_EMU128 || HWY_IS_ASAN || HWY_IS_TSAN || defined(__SANITIZE_ADDRESS__) || \
    defined(__SANITIZE_THREAD__)
#define HALYARD_UNROLLED
#define HALYARD_KERNEL inline
#define HALYARD_LAMBDA HWY_ATTR
#else
#define HALYARD_UNROLLED _Pragma("GCC unroll 16")
#define HALYARD_KERNEL HWY_INLINE
#define HALYARD_LAMBDA HWY_ATTR __attribute__((always_inline))
#endif

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

#if HWY_TARGET == HWY_AVX2
// By mask. `push` moves the chosen lanes to the bottom of a vector, and `pull` brings them back from its top.
struct Permutations {
  alignas(8) uint8_t push[256][8], pull[256][8];
};
inline constexpr Permutations kPermutations = [] {
  Permutations tables{};
  for (unsigned mask = 0; mask < 256; ++mask) {
    for (int lane = 0, rank = 0; lane < 8; ++lane) {
      if ((mask >> lane & 1) == 0) continue;
      tables.push[mask][rank] = lane;
      tables.pull[mask][lane] = 8 - std::popcount(mask) + rank++;
    }
  }
  return tables;
}();
#endif

// A constant. It is not const, so that it is an operand in memory: GCC would otherwise build it afresh at each use.
template <typename Word, Word kWord>
alignas(kLineBytes) inline constinit std::array<Word, kLineBytes / sizeof(Word)> line_of = [] {
  std::array<Word, kLineBytes / sizeof(Word)> line{};
  line.fill(kWord);
  return line;
}();

template <typename Real, typename Format<Real>::Bits kWord>
HALYARD_KERNEL auto all() {
  using Word = typename Format<Real>::Bits;
  if constexpr (kWord == 0) return hn::Zero(hn::ScalableTag<Word>());
  return hn::Load(hn::ScalableTag<Word>(), line_of<Word, kWord>.data());
}

template <typename Real>
struct Vectors {
  using Word = typename Format<Real>::Bits;
  static constexpr hn::ScalableTag<Real> kReals{};
  static constexpr hn::ScalableTag<Word> kWords{};
  static constexpr hn::ScalableTag<hwy::MakeSigned<Word>> kSigned{};
  static constexpr hn::ScalableTag<uint8_t> kBytes{};
  using Reals = hn::Vec<hn::ScalableTag<Real>>;
  using Words = hn::Vec<hn::ScalableTag<Word>>;
  using Mask = hn::Mask<hn::ScalableTag<Word>>;

  static constexpr int kWordBits = 8 * sizeof(Word);
  static constexpr size_t kSize = hn::MaxLanes(kBytes), kLanes = kSize / sizeof(Word);
  static constexpr size_t kInLine = kLineBytes / kSize, kInTile = kTileBytes / kSize;

  template <typename Vector>
  static HALYARD_KERNEL Words words(Vector vector) {
    return hn::BitCast(kWords, vector);
  }
  static HALYARD_KERNEL Reals reals(Words vector) { return hn::BitCast(kReals, vector); }
  static HALYARD_KERNEL Words load(const std::byte* from) {
    return words(hn::LoadU(kBytes, reinterpret_cast<const uint8_t*>(from)));
  }
  template <typename Vector>
  static HALYARD_KERNEL void store(Vector vector, std::byte* to) {
    hn::StoreU(hn::BitCast(kBytes, vector), kBytes, reinterpret_cast<uint8_t*>(to));
  }

  static HALYARD_KERNEL bool any_in_line(const Mask* masks) {
    Mask together = masks[0];
    HALYARD_UNROLLED for (size_t v = 1; v < kInLine; ++v) together = hn::Or(together, masks[v]);
    return !hn::AllFalse(kWords, together);
  }
  // As signed numbers, which AVX2 compares in one instruction.
  static HALYARD_KERNEL Mask above(Words a, Words b) {
    return hn::RebindMask(kWords, hn::Gt(hn::BitCast(kSigned, a), hn::BitCast(kSigned, b)));
  }
  static HALYARD_KERNEL Words signs(Words vector) { return words(hn::BroadcastSignBit(hn::BitCast(kSigned, vector))); }

  // a * b + c, rounded once.
  static HALYARD_KERNEL Reals fused(Reals a, Reals b, Reals c) {
#if HWY_TARGET <= HWY_AVX2 || (HWY_TARGET == HWY_NEON && HWY_ARCH_ARM_A64)
    return hn::MulAdd(a, b, c);
#else
    Real x[kLanes], y[kLanes], z[kLanes];
    hn::StoreU(a, kReals, x), hn::StoreU(b, kReals, y), hn::StoreU(c, kReals, z);
    for (size_t lane = 0; lane < kLanes; ++lane) z[lane] = std::fma(x[lane], y[lane], z[lane]);
    return hn::LoadU(kReals, z);
#endif
  }

  // A shift by a whole word or more gives zero.
#if HWY_TARGET <= HWY_AVX2
  static HALYARD_KERNEL Words left(Words vector, Words by) { return hn::Shl(vector, by); }
  static HALYARD_KERNEL Words right(Words vector, Words by) { return hn::Shr(vector, by); }
#else
  static HALYARD_KERNEL Words left(Words vector, Words by) {
    const Words within = by & all<Real, kWordBits - 1>();
    return hn::IfThenElseZero(hn::Eq(within, by), hn::Shl(vector, within));
  }
  static HALYARD_KERNEL Words right(Words vector, Words by) {
    const Words within = by & all<Real, kWordBits - 1>();
    return hn::IfThenElseZero(hn::Eq(within, by), hn::Shr(vector, within));
  }
#endif

  // A stack of words. `push` adds the chosen lanes, and may write a whole vector above `top`. `pull` takes them back in
  // place of those lanes of `others`, and may read a whole vector on either side of `top`.
#if HWY_TARGET <= HWY_AVX3
  static HALYARD_KERNEL void push(std::byte*& top, Mask chosen, Words vector) {
    if constexpr (sizeof(Word) == 4)
      store(Words{_mm512_mask_compress_epi32(vector.raw, chosen.raw, vector.raw)}, top);
    else
      store(Words{_mm512_mask_compress_epi64(vector.raw, chosen.raw, vector.raw)}, top);
    top += sizeof(Word) * hn::CountTrue(kWords, chosen);
  }
  static HALYARD_KERNEL Words pull(const std::byte*& top, Mask chosen, Words others) {
    top -= sizeof(Word) * hn::CountTrue(kWords, chosen);
    if constexpr (sizeof(Word) == 4)
      return {_mm512_mask_expand_epi32(others.raw, chosen.raw, load(top).raw)};
    else
      return {_mm512_mask_expand_epi64(others.raw, chosen.raw, load(top).raw)};
  }
#elif HWY_TARGET == HWY_AVX2
  static HALYARD_KERNEL size_t bits_of(Mask mask) {
    return static_cast<unsigned>(_mm256_movemask_ps(_mm256_castsi256_ps(mask.raw)));
  }
  static HALYARD_KERNEL Words permute(Words vector, const uint8_t* order) {
    const auto indices = hn::PromoteTo(hn::Full256<uint32_t>(), hn::Load(hn::Full64<uint8_t>(), order));
    return {_mm256_permutevar8x32_epi32(vector.raw, indices.raw)};
  }
  static HALYARD_KERNEL void push(std::byte*& top, Mask chosen, Words vector) {
    const size_t bits = bits_of(chosen);
    store(permute(vector, kPermutations.push[bits]), top);
    top += 4 * hwy::PopCount(bits);
  }
  static HALYARD_KERNEL Words pull(const std::byte*& top, Mask chosen, Words others) {
    const size_t bits = bits_of(chosen);
    const Words pulled = permute(load(top - kSize), kPermutations.pull[bits]);
    top -= 4 * hwy::PopCount(bits);
    return hn::IfThenElse(chosen, pulled, others);
  }
#else
  static HALYARD_KERNEL void push(std::byte*& top, Mask chosen, Words vector) {
    Word lanes[kLanes], sizes[kLanes];
    hn::StoreU(vector, kWords, lanes);
    hn::StoreU(hn::IfThenElseZero(chosen, all<Real, sizeof(Word)>()), kWords, sizes);
    for (size_t lane = 0; lane < kLanes; top += sizes[lane++]) std::memcpy(top, &lanes[lane], sizeof(Word));
  }
  static HALYARD_KERNEL Words pull(const std::byte*& top, Mask chosen, Words others) {
    Word lanes[kLanes], sizes[kLanes];
    hn::StoreU(hn::IfThenElseZero(chosen, all<Real, sizeof(Word)>()), kWords, sizes);
    for (size_t lane = kLanes; lane-- > 0; top -= sizes[lane])
      std::memcpy(&lanes[lane], top - sizeof(Word), sizeof(Word));
    return hn::IfThenElse(chosen, hn::LoadU(kWords, lanes), others);
  }
#endif
};

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
