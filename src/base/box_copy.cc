#include "base/box_copy.h"

#include <cstring>

namespace halyard {
namespace {

using Loops = BoxCopy::Loops;

// Runs of cells shorter than twice this are copied by inline code. For longer ones the call of memcpy is repaid by its
// wider vectors.
constexpr size_t kLargestInlineCopyBytes = 64;

template <typename CopyRun>
[[gnu::always_inline]] inline void for_each_run(const Loops& shared, std::byte* to, const std::byte* from,
                                                CopyRun copy_run) {
  const Loops loops = shared;  // a store through std::byte* could change `shared`, so it would be read at each run
  for (int64_t k = 0; k < loops.count[2]; ++k) {
    for (int64_t j = 0; j < loops.count[1]; ++j) {
      std::byte* row_to = to + k * loops.to_stride[2] + j * loops.to_stride[1];
      const std::byte* row_from = from + k * loops.from_stride[2] + j * loops.from_stride[1];
      for (int64_t i = 0; i < loops.count[0]; ++i) {
        // The processor predicts a constant stride, but not the jump to the next plane. A prefetch never faults.
        __builtin_prefetch(row_to + i * loops.to_stride[0] + loops.to_stride[1], 1);
        __builtin_prefetch(row_from + i * loops.from_stride[0] + loops.from_stride[1], 0);
        copy_run(row_to + i * loops.to_stride[0], row_from + i * loops.from_stride[0]);
      }
    }
  }
}

// A face across the contiguous axis has thousands of runs of a few bytes, and a call of memcpy for each would cost
// more than the copy. These two kernels copy with a size that the compiler knows.
template <size_t kBytes>
void copy_exactly(const Loops& loops, std::byte* to, const std::byte* from) {
  for_each_run(loops, to, from,
               [](std::byte* target, const std::byte* source) { std::memcpy(target, source, kBytes); });
}

// For runs of between kBytes and twice that: copies the head and the tail, which overlap.
template <size_t kBytes>
void copy_both_ends(const Loops& loops, std::byte* to, const std::byte* from) {
  for_each_run(loops, to, from, [tail = loops.run_bytes - kBytes](std::byte* target, const std::byte* source) {
    std::memcpy(target, source, kBytes);
    std::memcpy(target + tail, source + tail, kBytes);
  });
}

void copy_long_runs(const Loops& loops, std::byte* to, const std::byte* from) {
  for_each_run(loops, to, from, [bytes = loops.run_bytes](std::byte* target, const std::byte* source) {
    std::memcpy(target, source, bytes);
  });
}

template <size_t kBytes = 1>
BoxCopy::Kernel kernel_for(size_t run_bytes) {
  if constexpr (kBytes > kLargestInlineCopyBytes) {
    return copy_long_runs;
  } else {
    if (run_bytes == kBytes) return copy_exactly<kBytes>;
    return run_bytes < 2 * kBytes ? copy_both_ends<kBytes> : kernel_for<2 * kBytes>(run_bytes);
  }
}

// Makes the runs, and then the inner loops, as long as the two layouts allow.
Loops merge_loops(const BoxLayout& to, const BoxLayout& from, Cells lengths, int64_t cell_bytes, AxisOrder order) {
  Loops loops{.run_bytes = cell_bytes};
  int used = 0;
  for (const int axis : order) {
    if (lengths[axis] == 1) continue;
    const int last = used - 1;
    if (used == 0 && to.stride[axis] == loops.run_bytes && from.stride[axis] == loops.run_bytes) {
      loops.run_bytes *= lengths[axis];
    } else if (used > 0 && to.stride[axis] == loops.to_stride[last] * loops.count[last] &&
               from.stride[axis] == loops.from_stride[last] * loops.count[last]) {
      loops.count[last] *= lengths[axis];
    } else {
      loops.count[used] = lengths[axis];
      loops.to_stride[used] = to.stride[axis];
      loops.from_stride[used++] = from.stride[axis];
    }
  }
  if (loops.run_bytes == 0) return {.run_bytes = 1, .count = {}};
  return loops;
}

}  // namespace

BoxLayout dense_layout(int64_t offset, Cells lengths, int64_t cell_bytes, AxisOrder order) {
  BoxLayout layout{offset};
  int64_t stride = cell_bytes;
  for (const int axis : order) {
    layout.stride[axis] = stride;
    stride *= lengths[axis];
  }
  return layout;
}

BoxCopy::BoxCopy(const BoxLayout& to, const BoxLayout& from, Cells lengths, int64_t cell_bytes, AxisOrder order)
    : loops_(merge_loops(to, from, lengths, cell_bytes, order)),
      kernel_(kernel_for(loops_.run_bytes)),
      to_offset_(to.offset),
      from_offset_(from.offset) {}

BoxLayout PlacedLayout::from(const Cells& cell) const {
  BoxLayout result = layout;
  for (int axis = 0; axis < kAxes; ++axis) result.offset += (cell[axis] - low[axis]) * layout.stride[axis];
  return result;
}

void copy_cells(std::byte* to, const PlacedLayout& to_layout, const std::byte* from, const PlacedLayout& from_layout,
                const CellBox& box, int64_t cell_bytes, AxisOrder order) {
  if (box.count() == 0) return;
  BoxCopy(to_layout.from(box.low), from_layout.from(box.low), box.lengths(), cell_bytes, order)(to, from);
}

}  // namespace halyard
