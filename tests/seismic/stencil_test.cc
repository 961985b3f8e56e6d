#include "stencil.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <random>
#include <vector>

namespace seismic {
namespace {

// The scheme as it is written on paper, one cell at a time.
void sweep_plainly(const Sweep& box) {
  const float wy = box.weight_y, wz = box.weight_z;
  Box{{}, box.cells}.for_each_column([&](Point top) {
    for (auto [x, y, z] = top; z < box.cells[2]; ++z) {
      const ptrdiff_t at = x * box.dx + y * box.dy + z;
      const float* u = box.now + at;
      const auto pair = [&](ptrdiff_t away) { return u[away] + u[-away]; };
      float laplacian = (1 + wy + wz) * kStencil[0] * *u;
      for (int k = 1; k <= kReach; ++k)
        laplacian += kStencil[k] * (wz * pair(k) + wy * pair(k * box.dy) + pair(k * box.dx));
      const float courant = box.courant[x * box.courant_dx + y * box.courant_dy + z];
      const float loss = courant * (box.sponge[0][x] + box.sponge[1][y] + box.sponge[2][z]);
      const float after = (2 * *u - (1 - loss) * box.other[at] + courant * courant * laplacian) / (1 + loss);
      box.other[at] = std::abs(after) < kFaintest ? 0 : after;
    }
  });
}

TEST(Stencil, GivesThePlainBitsAndStaysInItsBoxWithEveryVectorAndLengthOfRow) {
  std::mt19937 random(1);
  const auto draw = [&](size_t count, float low, float high) {
    std::vector<float> values(count);
    for (float& value : values) value = std::uniform_real_distribution(low, high)(random);
    return values;
  };
  for (int trial = 0; trial < 1000; ++trial) {
    const Box part{{}, {2, 3, trial % 50}}, padded = part.grown(kReach);
    const float size = random() % 2 ? 1 : 2 * kFaintest;
    const std::vector<float> now = draw(padded.cells(), -size, size), before = draw(padded.cells(), -size, size);
    const std::vector<float> courant = draw(part.cells(), 0.1f, 0.4f);
    std::array<std::vector<float>, 3> sponge;
    for (int axis = 0; axis < 3; ++axis) {
      sponge[axis] = draw(part.length(axis), 0.01f, 0.3f);
      const size_t from = random() % (part.length(axis) / 2 + 1);
      std::fill_n(sponge[axis].begin() + from, random() % (part.length(axis) - from + 1), 0);
    }
    const bool is_cubic = random() % 2;
    const size_t first = padded.index({});
    std::vector<float> wanted = before;
    Sweep box{.cells = part.high,
              .now = &now[first],
              .other = &wanted[first],
              .dx = ptrdiff_t{padded.length(1)} * padded.length(2),
              .dy = padded.length(2),
              .courant = courant.data(),
              .courant_dx = ptrdiff_t{part.length(1)} * part.length(2),
              .courant_dy = part.length(2),
              .sponge = {sponge[0].data(), sponge[1].data(), sponge[2].data()},
              .weight_y = is_cubic ? 1 : 0.7f,
              .weight_z = is_cubic ? 1 : 1.9f};
    sweep_plainly(box);
    for (int lanes = 4; lanes <= widest_lanes(); lanes *= 2) {
      std::vector<float> found = before;
      box.other = &found[first];
      sweep(box, lanes);
      ASSERT_EQ(std::memcmp(found.data(), wanted.data(), found.size() * sizeof(float)), 0) << trial << " " << lanes;
    }
  }
}

}  // namespace
}  // namespace seismic
