// The templates are always inlined, so that they are compiled for the instruction set of the function that calls them.
#include "stencil.h"

#include <bit>
#include <cstdint>

namespace seismic {
namespace {

template <int kLanes>
struct Vector {
  // NOLINTBEGIN(modernize-use-using): GCC drops a dependent vector_size from an alias
  typedef float Floats __attribute__((vector_size(4 * kLanes)));
  typedef int32_t Bits __attribute__((vector_size(4 * kLanes)));
  // NOLINTEND(modernize-use-using)
  struct [[gnu::packed, gnu::may_alias]] Unaligned {
    Floats lanes;
  };
  static const Unaligned& at(const float* cell) { return *reinterpret_cast<const Unaligned*>(cell); }
  static Unaligned& at(float* cell) { return *reinterpret_cast<Unaligned*>(cell); }
};

struct Row {
  const float* now;
  float* other;
  const float* courant;
  float sponge_xy;
  int undamped_from, undamped_to;
};

// Computes kLanes cells of the row, from `z` on. With cubic cells the weights are 1, which saves eight multiplications.
template <int kLanes, bool kIsCubic>
[[gnu::always_inline]] inline void compute(const Sweep& box, const Row& row, ptrdiff_t z, float* result) {
  using V = Vector<kLanes>;
  using Floats = typename V::Floats;
  const float wy = kIsCubic ? 1 : box.weight_y, wz = kIsCubic ? 1 : box.weight_z;
  const float* u = row.now + z;
  const Floats here = V::at(u).lanes, before = V::at(row.other + z).lanes, courant = V::at(row.courant + z).lanes;
  Floats laplacian = (1 + wy + wz) * kStencil[0] * here;
#pragma GCC unroll 4
  for (int k = 1; k <= kReach; ++k)
    laplacian += kStencil[k] * (wz * (V::at(u + k).lanes + V::at(u - k).lanes) +
                                wy * (V::at(u + k * box.dy).lanes + V::at(u - k * box.dy).lanes) +
                                (V::at(u + k * box.dx).lanes + V::at(u - k * box.dx).lanes));
  Floats after = courant * courant * laplacian;
  if (row.undamped_from <= z && z + kLanes <= row.undamped_to) {
    after += 2 * here - before;  // the same bits as below with a loss of 0, and no division
  } else {
    const Floats loss = courant * (row.sponge_xy + V::at(box.sponge[2] + z).lanes);
    after = (2 * here - (1 - loss) * before + after) / (1 + loss);
  }
  // Magnitudes are ordered as their bits are, so the shift gives all ones unless the value is too faint.
  const auto bits = reinterpret_cast<typename V::Bits>(after);
  const auto keep = (std::bit_cast<int32_t>(kFaintest) - 1 - (bits & INT32_MAX)) >> 31;
  V::at(result).lanes = reinterpret_cast<Floats>(bits & keep);
}

// A row ends with one vector of kLastLanes, which may overlap the one before. So it is computed first, while the step
// before is still there, and stored last.
template <int kLanes, int kLastLanes, bool kIsCubic>
[[gnu::always_inline]] inline void sweep_rows(const Sweep& given) {
  const Sweep box = given;  // no store can change a copy, so it stays in registers
  const int last = box.cells[2] - kLastLanes;
  int from = 0;
  while (from < box.cells[2] && box.sponge[2][from] != 0) ++from;
  int to = from;
  while (to < box.cells[2] && box.sponge[2][to] == 0) ++to;

  for (int x = 0; x < box.cells[0]; ++x) {
    for (int y = 0; y < box.cells[1]; ++y) {
      const ptrdiff_t top = x * box.dx + y * box.dy;
      const float sponge_xy = box.sponge[0][x] + box.sponge[1][y];
      const Row row{.now = box.now + top,
                    .other = box.other + top,
                    .courant = box.courant + x * box.courant_dx + y * box.courant_dy,
                    .sponge_xy = sponge_xy,
                    .undamped_from = from,
                    .undamped_to = sponge_xy == 0 ? to : 0};
      float end[kLastLanes];
      compute<kLastLanes, kIsCubic>(box, row, last, end);
      for (ptrdiff_t z = 0; z < last; z += kLanes) compute<kLanes, kIsCubic>(box, row, z, row.other + z);
      Vector<kLastLanes>::at(row.other + last).lanes = Vector<kLastLanes>::at(end).lanes;
    }
  }
}

template <int kLanes, bool kIsCubic>
[[gnu::always_inline]] inline void fit_lanes_to_rows(const Sweep& box) {
  constexpr int kFewer = kLanes > 4 ? kLanes / 2 : 1;
  if constexpr (kLanes > 1) {
    if (box.cells[2] < kLanes) return fit_lanes_to_rows<kFewer, kIsCubic>(box);
    if ((box.cells[2] - 1) % kLanes < kFewer) return sweep_rows<kLanes, kFewer, kIsCubic>(box);
  }
  sweep_rows<kLanes, kLanes, kIsCubic>(box);
}

template <int kLanes>
[[gnu::always_inline]] inline void sweep_with(const Sweep& box) {
  if (box.weight_y == 1 && box.weight_z == 1)
    fit_lanes_to_rows<kLanes, true>(box);
  else
    fit_lanes_to_rows<kLanes, false>(box);
}

#ifdef __x86_64__
[[gnu::target("avx512f")]] void sweep_with_avx512(const Sweep& box) { sweep_with<16>(box); }
[[gnu::target("avx2")]] void sweep_with_avx2(const Sweep& box) { sweep_with<8>(box); }
#endif

}  // namespace

int widest_lanes() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return 16;
  if (__builtin_cpu_supports("avx2")) return 8;
#endif
  return 4;
}

void sweep(const Sweep& box, [[maybe_unused]] int lanes) {
  if (box.cells[2] == 0) return;
#ifdef __x86_64__
  if (lanes == 16) return sweep_with_avx512(box);
  if (lanes == 8) return sweep_with_avx2(box);
#endif
  sweep_with<4>(box);
}

}  // namespace seismic
