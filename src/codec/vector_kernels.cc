// The kernels in Highway's vector operations. Highway compiles this file once for each instruction set.
// portable_kernels.cc says in plain C++ what each one does.
//
// Only Highway's headers are used, and the instruction set is chosen at the end of this file. Loading its library would
// cost every process a timing loop of 3 ms.
#include <cstring>

#include "codec/kernels.h"

#if !defined(__x86_64__) && !defined(__i386__)
#define HWY_COMPILE_ONLY_STATIC  // elsewhere the compiler's own target is used, which on Arm has NEON
#endif
// The kernels need vectors whose size is known at compile time, so Arm processors with SVE use NEON.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV | HWY_SSSE3)
// The kernels use none of these extensions, so the choice need not look for them.
#define HWY_DISABLE_PCLMUL_AES
#define HWY_DISABLE_F16C
#define HWY_IS_DEBUG_BUILD 0  // its assertions call the library
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/vector_kernels.cc"
#include <hwy/foreach_target.h>  // before highway.h
// clang-format off: this must stay second
#include <hwy/highway.h>
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

#if HWY_TARGET == HWY_SCALAR
const Kernels* kernels() { return &portable_kernels(); }
#else

namespace hn = hwy::HWY_NAMESPACE;

// Arithmetic<Real>, for a vector of at most one tile.
template <typename Real>
struct Vectors {
  using Math = Arithmetic<Real>;
  using Bits = typename Math::Bits;
  using RealTag = hn::CappedTag<Real, kTileValues>;
  using BitsTag = hn::RebindToUnsigned<RealTag>;
  using SignedTag = hn::RebindToSigned<RealTag>;
  using WordTag = hn::Rebind<uint32_t, RealTag>;
  using ByteTag = hn::Repartition<uint8_t, RealTag>;
  using Vector = hn::Vec<BitsTag>;
  using Reals = hn::Vec<RealTag>;
  static constexpr size_t kLanes = hn::MaxLanes(RealTag());

  static HWY_INLINE Vector all(Bits bits) { return hn::Set(BitsTag(), bits); }
  static HWY_INLINE Vector sign_mask(Vector bits) {
    return hn::BitCast(BitsTag(), hn::BroadcastSignBit(hn::BitCast(SignedTag(), bits)));
  }
  static HWY_INLINE auto is_greater(Vector left, Bits right) {
    return hn::RebindMask(BitsTag(), hn::Gt(hn::BitCast(SignedTag(), left), hn::BitCast(SignedTag(), all(right))));
  }
  static HWY_INLINE Vector ordered(Vector bits) { return hn::Xor(bits, hn::ShiftRight<1>(sign_mask(bits))); }

  static HWY_INLINE Reals to_history(Vector value) {
    // The offset makes every exponent that is too large overflow into the sign bit, so one comparison tests both ends.
    constexpr Bits kOffset = Math::kExponentMask - Math::kLargestBits;
    const auto in_range = is_greater(hn::Add(hn::And(value, all(Math::kExponentMask)), all(kOffset)), kOffset);
    return hn::BitCast(RealTag(), hn::IfThenElseZero(in_range, hn::Add(value, all(Math::kScaleBits))));
  }
  static HWY_INLINE Vector from_history(Reals scaled) {
    const Vector bits = hn::BitCast(BitsTag(), scaled);
    const auto is_normal = is_greater(hn::And(bits, all(Math::kExponentMask)), Math::kScaleBits);
    return hn::IfThenElseZero(is_normal, hn::Sub(bits, all(Math::kScaleBits)));
  }

  static HWY_INLINE void store_residuals(Vector residuals, uint32_t* words) {
    if constexpr (sizeof(Real) == 4) {
      hn::Store(residuals, BitsTag(), words);
    } else {
      hn::Store(hn::TruncateTo(WordTag(), residuals), WordTag(), words);
      hn::Store(hn::TruncateTo(WordTag(), hn::ShiftRight<32>(residuals)), WordTag(), words + kTileValues);
    }
  }
  static HWY_INLINE Vector load_residuals(const uint32_t* words) {
    if constexpr (sizeof(Real) == 4) {
      return hn::Load(BitsTag(), words);
    } else {
      return hn::Or(hn::PromoteTo(BitsTag(), hn::Load(WordTag(), words)),
                    hn::ShiftLeft<32>(hn::PromoteTo(BitsTag(), hn::Load(WordTag(), words + kTileValues))));
    }
  }

  // The histories of a host's ranks seldom fit in its caches, and hardware prefetchers stop at the end of each page.
  static constexpr size_t kLineValues = 64 / sizeof(Real), kPrefetchValues = 1024 / sizeof(Real);

  static HWY_INLINE void predict_at(const Prediction<Real>& prediction, Slots<Real> slots, size_t at) {
    const RealTag tag;
    const auto times = [&](size_t term, Reals reals)
                           HWY_ATTR { return hn::Mul(hn::Set(tag, prediction.coefficients[term]), reals); };
    Reals change = hn::Zero(tag), second_change = change;
    Reals older = hn::Load(tag, prediction.history[kMaxDepth - 1] + at);
#pragma GCC unroll 8
    for (size_t term = kMaxDepth - 1; term > 0; --term) {
      const Reals newer = hn::Load(tag, prediction.history[term - 1] + at), difference = hn::Sub(newer, older);
      change = hn::Add(change, times(term, difference));
      if (term + 1 < kMaxDepth) second_change = hn::Add(second_change, times(term + 1, difference));
      older = newer;
    }
    Reals first = hn::Add(older, hn::Add(change, times(0, older)));
    if (slots.second) {
      first = to_history(from_history(first));
      second_change = hn::Add(second_change, times(1, hn::Sub(first, older)));
      hn::Store(hn::Add(first, hn::Add(second_change, times(0, first))), tag, slots.second + at);
    }
    hn::Store(first, tag, slots.strip + at);
  }

  static void predict(const Prediction<Real>& shared, Slots<Real> slots, size_t first, size_t count) {
    const Prediction<Real> prediction = shared;  // a copy, which the stores below cannot change
    for (size_t line = first; line < first + count; line += kLineValues) {
#pragma GCC unroll 8
      for (const Real* strip : prediction.history) __builtin_prefetch(strip + line + kPrefetchValues);
      for (size_t at = line; at < line + kLineValues; at += kLanes) predict_at(prediction, slots, at);
    }
  }

  static HWY_INLINE Vector predicted(Slots<Real> slots, size_t at) {
    __builtin_prefetch(slots.strip + at + 2 * kPrefetchValues);
    return ordered(from_history(hn::Load(RealTag(), slots.strip + at)));
  }

  static HWY_INLINE void remember(Slots<Real> slots, size_t at, Vector value) {
    const RealTag tag;
    const Reals scaled = to_history(value);
    if (slots.second) {
      __builtin_prefetch(slots.second + at + 2 * kPrefetchValues);
      const Reals correction = hn::Mul(hn::Set(tag, slots.gain), hn::Sub(scaled, hn::Load(tag, slots.strip + at)));
      hn::Store(hn::Add(hn::Load(tag, slots.second + at), correction), tag, slots.second + at);
    }
    hn::Store(scaled, tag, slots.strip + at);
  }

  static void subtract(Slots<Real> slots, size_t first, size_t count, const std::byte* values, uint32_t* residuals) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(values);
    for (size_t tile = first; tile < first + count; tile += kTileValues, residuals += kTileValues * sizeof(Real) / 4) {
      for (size_t lane = 0; lane < kTileValues; lane += kLanes, bytes += kLanes * sizeof(Real)) {
        const Vector value = hn::BitCast(BitsTag(), hn::LoadU(ByteTag(), bytes));
        const Vector difference = hn::Sub(ordered(value), predicted(slots, tile + lane));
        store_residuals(hn::Xor(hn::Add(difference, difference), sign_mask(difference)), residuals + lane);
        remember(slots, tile + lane, value);
      }
    }
  }

  static void add(Slots<Real> slots, size_t first, size_t count, const uint32_t* residuals, std::byte* values) {
    auto* bytes = reinterpret_cast<uint8_t*>(values);
    for (size_t tile = first; tile < first + count; tile += kTileValues, residuals += kTileValues * sizeof(Real) / 4) {
      for (size_t lane = 0; lane < kTileValues; lane += kLanes, bytes += kLanes * sizeof(Real)) {
        const Vector word = load_residuals(residuals + lane);
        const Vector difference = hn::Xor(hn::ShiftRight<1>(word), hn::Sub(all(0), hn::And(word, all(1))));
        const Vector value = ordered(hn::Add(predicted(slots, tile + lane), difference));
        __builtin_prefetch(bytes + 2 * kPrefetchValues * sizeof(Real), 1);
        hn::StoreU(hn::BitCast(ByteTag(), value), ByteTag(), bytes);
        remember(slots, tile + lane, value);
      }
    }
  }
};

// Turns whole groups of words into bit planes, and back. A vector holds half a group, one group or two.
struct Planes {
  using WordTag = hn::CappedTag<uint32_t, 2 * kGroupWords>;
  using ByteTag = hn::Repartition<uint8_t, WordTag>;
  using RowsTag = hn::Repartition<uint64_t, WordTag>;
  using Words = hn::Vec<WordTag>;
  static constexpr size_t kLanes = hn::MaxLanes(WordTag());
  static constexpr size_t kStride = HWY_MAX(kLanes, kGroupWords);

  // Within each four words, gathers their first bytes, then their second bytes, and so on. It is its own inverse.
  static HWY_INLINE Words transpose_bytes(Words words) {
    alignas(16) static constexpr uint8_t kOrder[16] = {0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15};
    return hn::BitCast(WordTag(),
                       hn::TableLookupBytes(hn::BitCast(ByteTag(), words), hn::LoadDup128(ByteTag(), kOrder)));
  }

  template <int kShift>
  static HWY_INLINE auto swap_blocks(hn::Vec<RowsTag> rows, uint64_t mask) {
    const auto differing = hn::And(hn::Xor(rows, hn::ShiftRight<kShift>(rows)), hn::Set(RowsTag(), mask));
    return hn::Xor(rows, hn::Xor(differing, hn::ShiftLeft<kShift>(differing)));
  }
  static HWY_INLINE Words transpose_bits(Words words) {
    auto rows = swap_blocks<7>(hn::BitCast(RowsTag(), words), 0x00aa00aa00aa00aa);
    rows = swap_blocks<14>(rows, 0x0000cccc0000cccc);
    return hn::BitCast(WordTag(), swap_blocks<28>(rows, 0x00000000f0f0f0f0));
  }

  // Also sets a bit in `used` for each plane that is not zero.
  static HWY_INLINE void store_planes(Words bytes, uint32_t* to, uint8_t* used) {
    const Words planes = transpose_bits(bytes);
    hn::Store(planes, WordTag(), to);
    hn::StoreMaskBits(ByteTag(), hn::Ne(hn::BitCast(ByteTag(), planes), hn::Zero(ByteTag())), used);
  }

  // Converts kStride words in place.
  static HWY_INLINE void from_words(uint32_t* words, uint8_t* used) {
    const WordTag tag;
    const Words first = transpose_bytes(hn::Load(tag, words));
    if constexpr (kLanes < kGroupWords) {
      const Words second = transpose_bytes(hn::Load(tag, words + kLanes));
      store_planes(hn::InterleaveLower(tag, first, second), words, used);
      store_planes(hn::InterleaveUpper(tag, first, second), words + kLanes, used + 2);
    } else {
      static constexpr int32_t kZip[16] = {0, 4, 1, 5, 2, 6, 3, 7, 8, 12, 9, 13, 10, 14, 11, 15};
      store_planes(hn::TableLookupLanes(first, hn::SetTableIndices(tag, kZip)), words, used);
    }
  }

  static HWY_INLINE void to_words(uint32_t* planes) {
    const WordTag tag;
    const Words first = transpose_bits(hn::Load(tag, planes));
    if constexpr (kLanes < kGroupWords) {
      const Words second = transpose_bits(hn::Load(tag, planes + kLanes));
      hn::Store(transpose_bytes(hn::ConcatEven(tag, second, first)), tag, planes);
      hn::Store(transpose_bytes(hn::ConcatOdd(tag, second, first)), tag, planes + kLanes);
    } else {
      static constexpr int32_t kUnzip[16] = {0, 2, 4, 6, 1, 3, 5, 7, 8, 10, 12, 14, 9, 11, 13, 15};
      hn::Store(transpose_bytes(hn::TableLookupLanes(first, hn::SetTableIndices(tag, kUnzip))), tag, planes);
    }
  }

  using GroupTag = hn::CappedTag<uint8_t, kMaxGroupBytes>;

  static std::byte* pack(uint32_t* residuals, size_t groups, uint8_t* widths, std::byte* planes) {
    auto* out = reinterpret_cast<uint8_t*>(planes);
    for (size_t group = 0; group < groups; group += kStride / kGroupWords) {
      uint32_t used[4];  // the last two are spare, since a mask's store may write eight bytes
      from_words(residuals + group * kGroupWords, reinterpret_cast<uint8_t*>(used));
      for (size_t each = 0; each < kStride / kGroupWords; ++each) {
        const auto* from = reinterpret_cast<const uint8_t*>(residuals + (group + each) * kGroupWords);
        for (size_t at = 0; at < kMaxGroupBytes; at += hn::MaxLanes(GroupTag()))
          hn::StoreU(hn::Load(GroupTag(), from + at), GroupTag(), out + at);
        // The low bit keeps the count of leading zeros defined, and free of a branch.
        const uint8_t width = width_for(63 - __builtin_clzll(uint64_t{used[each]} << 1 | 1));
        widths[group + each] = width;
        out += width;
      }
    }
    return reinterpret_cast<std::byte*>(out);
  }

  static const std::byte* unpack(const std::byte* planes, const uint8_t* widths, size_t groups, uint32_t* residuals) {
    // Read from `kMaxGroupBytes - width`, this is a mask of the first `width` bytes.
    static constexpr uint64_t kMasks[8] = {UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX};
    const auto* in = reinterpret_cast<const uint8_t*>(planes);
    for (size_t group = 0; group < groups; ++group) {
      const size_t width = widths[group];
      const auto* mask = reinterpret_cast<const uint8_t*>(kMasks) + kMaxGroupBytes - width;
      auto* to = reinterpret_cast<uint8_t*>(residuals + group * kGroupWords);
      for (size_t at = 0; at < kMaxGroupBytes; at += hn::MaxLanes(GroupTag()))
        hn::Store(hn::And(hn::LoadU(GroupTag(), in + at), hn::LoadU(GroupTag(), mask + at)), GroupTag(), to + at);
      in += width;
    }
    for (size_t word = 0; word < groups * kGroupWords; word += kStride) to_words(residuals + word);
    return reinterpret_cast<const std::byte*>(in);
  }
};

const Kernels* kernels() {
  static constexpr Kernels kKernels{{Vectors<float>::predict, Vectors<float>::subtract, Vectors<float>::add},
                                    {Vectors<double>::predict, Vectors<double>::subtract, Vectors<double>::add},
                                    Planes::pack,
                                    Planes::unpack};
  return &kKernels;
}

#endif

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halyard::codec {

std::vector<InstructionSet> instruction_sets() {
  std::vector<InstructionSet> sets;
  // `kernels` is null for a set that was not compiled, and must not be called unless the processor has the set.
  const auto add = [&](int64_t target, const Kernels* (*kernels)(), bool supported) {
    if (kernels && supported) sets.push_back({hwy::TargetName(target), kernels()});
  };
#if HWY_ARCH_X86
  // These also check that the operating system saves the wider registers.
  __builtin_cpu_init();
  const bool sse4 = __builtin_cpu_supports("sse4.2");
  const bool avx2 = sse4 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
                    __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2");
  const bool avx512 = avx2 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") &&
                      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
  add(HWY_AVX3, HWY_CHOOSE_AVX3(kernels), avx512);
  add(HWY_AVX2, HWY_CHOOSE_AVX2(kernels), avx2);
  add(HWY_SSE4, HWY_CHOOSE_SSE4(kernels), sse4);
#endif
  add(HWY_STATIC_TARGET, &HWY_STATIC_DISPATCH(kernels), true);  // what the compiler's own target has
  return sets;
}

const Kernels& vector_kernels() {
  static const Kernels& best = *instruction_sets().front().kernels;
  return best;
}

}  // namespace halyard::codec
#endif
