// The pass that predicts a strip, codes it, enters it into the history and takes its checksum. Highway compiles this
// file once for each instruction set.
#include "codec/kernels.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "codec/targets.h"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/kernels.cc"
#include <hwy/foreach_target.h>  // before highway.h

#include "codec/prediction-inl.h"
#include "codec/rice-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {
namespace {

// The checksum's term for the piece that holds `offset`.
uint64_t checksum_term(ByteView strip, size_t offset) {
  const size_t index = offset / kChecksumPieceBytes;
  const ByteView rest = strip.subspan(index * kChecksumPieceBytes);
  return (2 * index + 1) *
         crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(rest.data()), std::min(rest.size(), kChecksumPieceBytes));
}

// The history's side of a pass. A step is one round, counted in the order of the pass.
template <typename Real>
class Sweep {
  using V = Vectors<Real>;

 public:
  HALYARD_KERNEL Sweep(const Pass& pass, size_t steps)
      : pass_(pass), steps_(steps), order_(round_up(pass.weights.count, 2)) {
    std::copy_n(pass.weights.values.data(), kMaxDepth, weights_);
    gain_ = 1 + weights_[0] + weights_[1] + weights_[2];
    std::copy_n(pass.past.begin(), order_, reads_.begin());
    reads_[order_] = pass.present[1 - pass.leader];
    for (size_t step = 0; step < kStepsAhead; ++step)
      for (size_t quarter = 0; quarter < 4; ++quarter) prefetch(step, quarter);
  }

  template <typename Coder, typename Byte>
  HALYARD_KERNEL void code_round(Coder& coder, size_t step, size_t round, bool backwards, Byte* values) const {
    static constexpr std::array kPredict{predict<Real, 2>, predict<Real, 4>,  predict<Real, 6>,
                                         predict<Real, 8>, predict<Real, 10>, predict<Real, 12>};
    static_assert(2 * kPredict.size() == kMaxDepth);
    kPredict[order_ / 2 - 1](pass_, weights_, step * kTileBytes);
    for (size_t turn = 0; turn < 2; ++turn) {
      const size_t team = backwards ? 1 - turn : turn;
      std::byte* const present = pass_.present[team] + step * kTileBytes;
      Scale* const scales = pass_.scales + (2 * step + team) * Scales<Real>::kInTile;
      Tile<Real> tile;
      prefetch(step + kStepsAhead, 2 * turn);
      HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; ++v) tile.predicted[v] = V::load(present + v * V::kSize);
      HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; v += 4) {
        Scales<Real>::widths(scales + v * Scales<Real>::kInVector, tile.predicted + v, tile.widths + v);
      }
      coder.code(2 * round + team, values + team * kTileBytes, tile);
      remember(tile, present, team == pass_.leader ? pass_.future + step * kTileBytes : nullptr, scales);
      prefetch(step + kStepsAhead, 2 * turn + 1);
    }
  }

 private:
  static constexpr size_t kStepsAhead = 3;

  // A quarter of the tiles that a step reads. Asking for more at once would stall the processor.
  HWY_INLINE void prefetch(size_t step, size_t quarter) const {
    if (step >= steps_) return;
    for (size_t read = quarter * (order_ + 1) / 4; read < (quarter + 1) * (order_ + 1) / 4; ++read) {
      const std::byte* const tile = reads_[read] + step * kTileBytes;
      HALYARD_UNROLLED for (size_t line = 0; line < kTileBytes; line += kCacheLine) __builtin_prefetch(tile + line);
    }
    if (quarter == 0) __builtin_prefetch(pass_.scales + 2 * step * Scales<Real>::kInTile);
  }

  HALYARD_KERNEL void remember(const Tile<Real>& tile, std::byte* present, std::byte* future, Scale* scales) const {
    typename V::Words errors[V::kInTile];
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; ++v) {
      errors[v] = V::words(V::reals(tile.kept[v]) - V::reals(V::load(present + v * V::kSize)));
      V::store(tile.kept[v], present + v * V::kSize);
    }
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; v += 4) {
      Scales<Real>::update(scales + v * Scales<Real>::kInVector, errors + v);
    }
    if (!future) return;
    const auto gain = hn::Set(V::kReals, gain_);
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; ++v, future += V::kSize) {
      V::store(V::fused(V::reals(errors[v]), gain, V::reals(V::load(future))), future);
    }
  }

  const Pass& pass_;
  size_t steps_, order_;
  std::array<const std::byte*, kMaxDepth + 1> reads_;
  Real weights_[kMaxDepth];
  Real gain_;  // what the second prediction gains for each unit of error in the first
};

// Takes a strip through `coder` and into the history. Returns its checksum, or nothing if the coder gives up. A decoder
// goes backwards through the strip, but forwards through its history, since cold memory is slow backwards.
template <typename Real, typename Coder, typename Byte>
HALYARD_KERNEL std::optional<uint64_t> run(const Pass& pass, Coder& coder, std::span<Byte> strip, bool backwards) {
  const size_t rounds = rounds_in(strip.size());
  const Sweep<Real> sweep(pass, rounds);
  std::array<std::byte, kRoundBytes> padded{};
  uint64_t checksum = 0;
  for (size_t step = 0; step < rounds; ++step) {
    const size_t round = backwards ? rounds - 1 - step : step;
    const size_t offset = round * kRoundBytes, left = strip.size() - offset;
    const bool is_padded = left < kRoundBytes;
    if (!coder.begin_round()) return std::nullopt;
    if constexpr (std::is_const_v<Byte>) {
      if (HWY_UNLIKELY(is_padded)) std::memcpy(padded.data(), &strip[offset], left);
    }
    sweep.code_round(coder, step, round, backwards, is_padded ? padded.data() : &strip[offset]);
    if constexpr (!std::is_const_v<Byte>) {
      if (HWY_UNLIKELY(is_padded)) std::memcpy(&strip[offset], padded.data(), left);
    }
    const bool ends_piece = (backwards ? offset : offset + kRoundBytes) % kChecksumPieceBytes == 0;
    if (HWY_UNLIKELY(ends_piece || step + 1 == rounds)) checksum += checksum_term(strip, offset);
  }
  return checksum;
}

template <typename Real, size_t kJoined>
ElementKernels::Encoded encode_as(const Pass& pass, ByteView strip, std::byte* flags, std::byte* body) {
  Writer<Real, kJoined> writer(flags, body);
  const uint64_t checksum = *run<Real>(pass, writer, strip, false);
  return {checksum, writer.finish()};
}

template <typename Real>
ElementKernels::Encoded encode(const Pass& pass, Method method, ByteView strip, std::byte* flags, std::byte* body) {
  return (method == Method::kPairs ? encode_as<Real, 2> : encode_as<Real, 1>)(pass, strip, flags, body);
}

template <typename Real, size_t kJoined>
std::optional<uint64_t> decode_as(const Pass& pass, const std::byte* flags, ByteView body, ByteSpan strip) {
  if (body.size() < Lanes<Real>::kStateBytes) return std::nullopt;
  StackBottom spare{};
  Reader<Real, kJoined> reader(flags, body, spare);
  const std::optional<uint64_t> checksum = run<Real>(pass, reader, strip, true);
  return reader.is_finished() ? checksum : std::nullopt;
}

template <typename Real>
std::optional<uint64_t> decode(const Pass& pass, Method method, const std::byte* flags, ByteView body, ByteSpan strip) {
  return (method == Method::kPairs ? decode_as<Real, 2> : decode_as<Real, 1>)(pass, flags, body, strip);
}

// The coder of a strip that travels as it is.
template <typename Real>
struct NoCode {
  using V = Vectors<Real>;

  static bool begin_round() { return true; }
  static HALYARD_KERNEL void code(size_t /*index*/, const std::byte* values, Tile<Real>& tile) {
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; ++v) {
      tile.kept[v] = Values<Real>::to_kept(V::load(values + v * V::kSize));
    }
  }
};

template <typename Real>
uint64_t store(const Pass& pass, ByteView strip, bool as_decoder) {
  NoCode<Real> coder;
  return *run<Real>(pass, coder, strip, as_decoder);
}

}  // namespace

const RoundedKernels& rounded_kernels(Element element);  // in rounded_kernels.cc
const VolumeKernels& volume_kernels(Element element);    // in volume_kernels.cc

const Kernels* kernels() {
  static constexpr Kernels kKernels{{encode<float>, decode<float>, store<float>},
                                    {encode<double>, decode<double>, store<double>},
                                    rounded_kernels,
                                    volume_kernels,
                                    HWY_TARGET == HWY_EMU128};
  return &kKernels;
}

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
  const bool avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi") &&
                    __builtin_cpu_supports("bmi2");
  const bool avx512 = avx2 && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") &&
                      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
  add(HWY_AVX3, HWY_CHOOSE_AVX3(kernels), avx512);
  add(HWY_AVX2, HWY_CHOOSE_AVX2(kernels), avx2);
#endif
  add(HWY_STATIC_TARGET, &HWY_STATIC_DISPATCH(kernels), true);  // what the compiler's own target has
  return sets;
}

const Kernels& best_kernels() {
  static const Kernels& best = *instruction_sets().front().kernels;
  return best;
}

}  // namespace halyard::codec
#endif
