// A strip's checksum, which shows that the two ends' histories have parted. It is taken while the values are in
// registers or the first cache.
//
// Each 32-bit lane of a run of lines is stirred in turn into a state that starts from the run's number. The ends go
// through the runs in opposite orders, so their states are summed. Every stir is a bijection, so one wrong word always
// shows. Several pass by chance once in 2^32 times if they share a lane, and otherwise once in 2^64.
#if defined(HALYARD_CODEC_CHECKSUM) == defined(HWY_TARGET_TOGGLE)  // once for each instruction set
#ifdef HALYARD_CODEC_CHECKSUM
#undef HALYARD_CODEC_CHECKSUM
#else
#define HALYARD_CODEC_CHECKSUM
#endif

#include "codec/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

class Checksum {
  using V = Vectors<float>;

 public:
  class Run {
   public:
    HALYARD_KERNEL explicit Run(size_t number) {
      HALYARD_UNROLLED for (V::Words& part : parts_) part =
          hn::Set(V::kWords, static_cast<uint32_t>((number + 1) * 0x9e3779b9));
    }
    // For the run's vectors, in order.
    HALYARD_KERNEL void add(size_t v, V::Words word) { parts_[v % V::kInLine] = stir(parts_[v % V::kInLine] ^ word); }

   private:
    friend Checksum;
    V::Words parts_[V::kInLine];
  };

  HALYARD_KERNEL explicit Checksum(uint32_t seed) {
    HALYARD_UNROLLED for (V::Words& sum : sums_) sum = hn::Set(V::kWords, seed);
  }

  // Without one more stir, changes to the top bits of two runs' last lines would often cancel.
  HALYARD_KERNEL void add(const Run& run) {
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInLine; ++v) sums_[v] = sums_[v] + stir(run.parts_[v]);
  }

  HALYARD_KERNEL uint64_t value() const {
    std::array<uint32_t, kLineBytes / sizeof(uint32_t)> lanes;
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInLine; ++v) hn::StoreU(sums_[v], V::kWords, &lanes[v * V::kLanes]);
    uint64_t result = 0;
    for (const uint32_t lane : lanes) result = (result + lane) * 0x9e3779b97f4a7c15;
    return result;
  }

 private:
  static HALYARD_KERNEL V::Words stir(V::Words word) {
    const V::Words product = word * all<float, 0x7feb352d>();
    return product ^ hn::ShiftRight<15>(product);
  }

  V::Words sums_[V::kInLine];
};

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
