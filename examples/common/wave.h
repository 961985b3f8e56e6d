// The physics: one block of the wavefield. It knows nothing of ranks.
//
// Each cell goes through the same operations in the same order, whichever block it is in. That is why the result is
// the same to the bit on any number of ranks.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "aligned_floats.h"
#include "sources.h"
#include "survey.h"

namespace seismic {

// The scheme is stable while a wave crosses no more than this much of a cubic cell in a step.
constexpr double kCourantLimit = 0.4528;

class Wave {
 public:
  Wave(const Survey& survey, int shot, const Box& block);

  // Computes the field of step + 1 within `part`, from that of `step` within kReach of it.
  void advance(const Box& part, int step);
  // Once the whole block has advanced: fires the sources, and listens.
  void finish(int step);
  // Once the whole block has advanced: fires any other source, if it lies in the block.
  void inject(int step, Point source, double amplitude);

  // The field of `step`: an array in C order of the block's cells, with ghost cells on every side.
  std::span<float> level(int step) { return {field(step, padded_.low), padded_.cells()}; }
  // One cell of it. Those below follow it in memory.
  float* field(int step, Point p) { return &state_[step % 2 * padded_.cells() + padded_.index(p)]; }

  // All that changes from step to step. It is zero at step 0.
  std::span<float> state() { return state_.all(); }
  static size_t state_size(const Survey& survey, const Box& block);

  // All that this block has recorded, with no gaps. Most blocks have nothing.
  std::vector<float> share();
  // Copies any block's share to its places.
  void place_share(const Box& block, std::span<const float> share, Recording& whole) const;

  // These add up over the blocks to the whole.
  Recording recording();
  uint64_t checksum(int step);

 private:
  void compute(const Box& part, int step, std::span<float> other);

  // The state is two fields, taking turns, the block's receivers' samples, and a snapshot column for each x. The
  // samples are in the order of time, so that few blocks of them change between two checkpoints.
  float* samples(size_t step) { return &state_[2 * padded_.cells()] + step * receivers_.size(); }
  float* snapshot(int x) { return samples(survey_.steps) + (x - block_.low[0]) * depth(); }
  size_t depth() const { return survey_.model.size[2]; }

  const Survey& survey_;
  Point source_;
  Box block_;
  Box computed_;  // the block, and the ghost cells that are computed here in a step that has no exchange after it
  Box padded_;    // the block and all its ghost cells
  std::vector<NoiseSource> noise_sources_;
  std::vector<size_t> receivers_;             // the indices of those that lie in the block
  std::array<float, 3> weight_{};             // of each axis's second derivative, relative to that along x
  AlignedFloats courant_;                     // for each cell, the part of it that a wave crosses along x in a step
  std::array<std::vector<float>, 3> sponge_;  // along each axis, the damping for each cell crossed
  AlignedFloats state_;
  AlignedFloats scratch_;  // for the sweeps that only make the sponge dearer
};

}  // namespace seismic
