// Rounds strips of floats or doubles, and compresses a stream of such strips. rounded_format.h describes both.
#pragma once

#include "codec/tuner.h"

namespace halyard::codec {

// `to` is as long as `from`, and may be the same memory.
void round_strip(Element element, int bits, ByteView from, ByteSpan to, const Kernels& kernels = best_kernels());

// The integers of the last few strips, as each end of an edge keeps them.
class RoundedHistory {
 public:
  using StripWeights = std::array<float, kMaxRoundedDepth>;  // by age

  static size_t bytes_for(const StreamShape& shape) { return most_depth(shape) * 2 * part_bytes(shape); }
  static size_t most_depth(const StreamShape& shape) { return std::min(shape.depth, kMaxRoundedDepth); }

  // `memory` has that many bytes, is aligned to a cache line, and outlives the object.
  RoundedHistory(const StreamShape& shape, std::byte* memory)
      : shape_(shape), memory_(memory), slots_(most_depth(shape)) {}

  const Slots& slots() const { return slots_; }
  // These two are of the strip that is `age` older than the newest: the leader's part, and its quantum over another.
  const std::byte* past(size_t age) const { return part(slots_.past(age), slots_.leader()); }
  float scale(size_t age, int exponent) const;

  void clear() { slots_ = Slots(most_depth(shape_)); }
  // Makes room for the message's strip, which a kernel must then enter.
  RoundedPass advance(const RoundedHeader& header, const StripWeights& weights);

 private:
  // As in StreamShape.
  static size_t part_bytes(const StreamShape& shape) {
    return ((tiles_in(shape.values()) + 1) / 2 | 1) * kPackedTileBytes;
  }
  std::byte* part(size_t slot, size_t team) const { return memory_ + (2 * slot + team) * part_bytes(shape_); }

  StreamShape shape_;
  std::byte* memory_;
  Slots slots_;
  std::array<int, kMaxRoundedDepth> exponents_{};  // by slot
};

// These two are used as Encoder and Decoder are. The decoder gives what round_strip would have.
class RoundedEncoder {
 public:
  static size_t output_space(const StreamShape& shape);

  RoundedEncoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = best_kernels());

  // It returns 0, and restarts, if the strip has a NaN or an infinity, or is shorter than its message would be.
  size_t encode(ByteView strip, ByteSpan output);
  void restart() { history_.clear(); }
  bool is_warm() const { return history_.slots().position() >= shape_.depth; }

 private:
  template <typename Real>
  void take_samples(ByteView strip, int exponent, size_t order, uint64_t number, Batch& batch) const;

  const RoundedKernels& kernels_;
  StreamShape shape_;
  RoundedHistory history_;
  Weights weights_;
  Tuner tuner_;
};

class RoundedDecoder {
 public:
  RoundedDecoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = best_kernels())
      : kernels_(kernels.rounded(shape.element)), shape_(shape), history_(shape, history_memory) {}

  std::optional<size_t> decode(ByteView input, ByteSpan strip);

 private:
  bool decode_rest(const RoundedHeader& header, ByteView rest, ByteSpan strip);

  const RoundedKernels& kernels_;
  StreamShape shape_;
  RoundedHistory history_;
};

}  // namespace halyard::codec
