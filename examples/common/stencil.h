// The innermost loop: one time step of a box of cells. journal/seismic-kernel.md has its roofline.
#pragma once

#include "box.h"

namespace seismic {

constexpr int kReach = 4;  // cells that the stencil reads on each side: 8th order

// The second derivative, by central differences.
constexpr float kStencil[kReach + 1] = {-205.f / 72, 8.f / 5, -1.f / 5, 8.f / 315, -1.f / 560};

// Ahead of the wave the field fades towards denormal numbers, which are very slow on some processors. So a value that
// is nearer to zero than this becomes zero.
constexpr float kFaintest = 1e-20f;

// Each pointer is to the entry of the box's first cell. A row, along z, is contiguous.
struct Sweep {
  Point cells;
  const float* now;
  float* other;                        // the step before, until it is overwritten by the step after
  ptrdiff_t dx, dy;                    // the strides of both; dy is 0 in two dimensions
  const float* courant;                // the part of each cell that a wave crosses along x in a step
  ptrdiff_t courant_dx, courant_dy;    // its strides
  std::array<const float*, 3> sponge;  // along each axis, the damping for each cell crossed
  float weight_y, weight_z;            // of those axes' second derivatives, relative to that along x
};

// A row that is cut in parts is fetched from memory once for each. With parts shorter than this, that costs more than
// computing during the exchange gains.
constexpr int kShortestRow = 64;

// The floats in this processor's widest vectors: 4, 8 or 16.
int widest_lanes();

// Every lane does the same arithmetic, so the bits do not depend on `lanes`, which is at most widest_lanes().
void sweep(const Sweep& box, int lanes = widest_lanes());

}  // namespace seismic
