// The stencil load's strips and state. Both are pure functions of a few numbers, so any process can verify them.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "halyard/halo.h"

namespace halyard::check {

struct StripName {
  uint64_t seed;
  uint64_t epoch;
  int sender;
  int edge;  // the sender's
  uint64_t step;
};

// Mostly a travelling wave, which compresses. At times it is noise or zeros, or has NaNs, infinities, subnormals and
// negative zeros scattered in it. No step rounds, so the bits do not depend on the processor or its rounding mode.
void fill_strip(const StripName& name, halyard_strip_type type, ByteSpan strip);

// The memory that a member checkpoints. Each step rewrites one slice of it, so a mixture of two steps is detected.
class StencilState {
 public:
  struct Header {
    uint64_t step = 0;  // the next to be computed
    // A digest of the epoch in which each step so far was computed. It tells a step from its repetition after a
    // restore.
    uint64_t history = 0;
    std::array<uint64_t, 8> slice_keys{};
  };

  StencilState(uint64_t seed, int rank, size_t bytes);
  StencilState(const StencilState&) = delete;

  // The three parts to checkpoint. The two levels swap roles at each step, as a stencil code's time levels do.
  Header& header() { return header_; }
  std::byte* const* level_pointer(size_t level) const { return &levels_[level]; }
  size_t level_bytes() const { return level_bytes_; }

  void advance(uint64_t epoch);
  // How many bytes differ from what this rank's state was at `step`, given the header's history.
  uint64_t count_wrong(uint64_t step) const;

 private:
  // Where slice `index` is at `step`.
  ByteSpan slice(size_t index, uint64_t step) const;

  uint64_t key_;
  size_t level_bytes_;
  Bytes memory_;
  std::array<std::byte*, 2> levels_;
  Header header_;
};

uint64_t count_differing(ByteView one, ByteView other);

}  // namespace halyard::check
