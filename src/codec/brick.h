// One brick of an array that volume.h compresses, and where the kernels stand in it.
#pragma once

#include "codec/volume.h"
#include "codec/volume_format.h"

namespace halyard::codec {

// Lengths and offsets are in bytes, unless they are of cells or values.
struct Brick {
  Element element;
  size_t planes, rows, row_values, values_in_cell;
  size_t start, plane_stride, row_stride;

  size_t offset_of(size_t plane, size_t row) const { return start + plane * plane_stride + row * row_stride; }
  size_t lane_values() const { return planes * row_values; }
  size_t steps() const { return lane_values() + rows - 1; }
  // A step has whole lines.
  size_t step_bytes() const { return round_up(rows * size_of(element), kLineBytes); }
};

// Chooses the filters by a few samples. The share is zero unless one of the references that are not empty gains.
Filters fit_filters(const Brick& brick, Runs runs, std::span<const Runs> references);

struct alignas(kLineBytes) Line {
  std::byte bytes[kLineBytes];
};

// A chunk of steps. Each array has room for kChunkSteps values of each lane.
struct Chunk {
  size_t first_step, steps;
  std::byte* by_lane;     // the values, lane after lane; the encoder overwrites them
  std::byte* by_step;     // the kernels' own
  std::byte* references;  // step after step, or zeros; the encoder overwrites them too
  // Of the program's memory, for the kernel to prefetch. A brick's rows are too short for the processor to foresee.
  std::span<const ByteView> wanted_next{};
};

// `memory` has what a kernel keeps from one chunk of the brick to the next.
struct VolumeKernels {
  void (*begin)(const Brick&, const Filters&, std::vector<Line>& memory);
  // From `by_lane` to `references`.
  void (*take_references)(const Brick&, const Chunk&);
  // Returns the end of the body, which is at most twice as long as the values, and the lanes' state.
  std::byte* (*encode)(const Brick&, const Chunk&, Line* memory, std::byte* body);
  // Returns false if the body is not as long as its codes say.
  bool (*decode)(const Brick&, const Chunk&, Line* memory, ByteView body);
};

}  // namespace halyard::codec
