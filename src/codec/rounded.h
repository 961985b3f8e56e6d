// Rounds strips of floats or doubles, and compresses a stream of such strips. rounded_format.h describes both.
#pragma once

#include "codec/tuner.h"

namespace halyard::codec {

// `to` is as long as `from`, and may be the same memory.
void round_strip(Element element, int bits, ByteView from, ByteSpan to, const Kernels& kernels = best_kernels());

// The integers of the last few strips, as each end of an edge keeps them.
class RoundedHistory {
 public:
  static size_t bytes_for(const StreamShape& shape) { return most_depth(shape) * slot_bytes(shape); }
  static size_t most_depth(const StreamShape& shape) { return std::min(shape.depth, kMaxRoundedDepth); }

  // `memory` has that many bytes, is aligned to a cache line, and outlives the object.
  RoundedHistory(const StreamShape& shape, std::byte* memory);

  uint32_t position() const { return position_; }
  size_t size() const { return size_; }
  // These two are of the strip that is `age` older than the newest.
  const std::byte* past(size_t age) const { return slots_[age].tiles; }
  int exponent(size_t age) const { return slots_[age].exponent; }

  void clear() { position_ = 0, size_ = 0; }
  // Makes room for the next strip, which a kernel must then enter. The pass lacks only its weights.
  RoundedPass advance(Quantum quantum, size_t depth);

 private:
  // Strips are often a power of two long, and the gap keeps the slots from competing for the same sets of the cache.
  static size_t slot_bytes(const StreamShape& shape) { return (tiles_in(shape.values()) | 3) * kPackedTileBytes; }

  struct Slot {
    std::byte* tiles;
    int exponent;
  };
  std::array<Slot, kMaxRoundedDepth> slots_{};  // by age
  uint32_t position_ = 0;
  size_t size_ = 0;
};

// These two are used as Encoder and Decoder are. The decoder gives what round_strip would have.
class RoundedEncoder {
 public:
  static size_t output_space(const StreamShape& shape);

  RoundedEncoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels = best_kernels());

  // It returns 0, and restarts, if the strip has a NaN or an infinity, or is shorter than its message would be.
  size_t encode(ByteView strip, ByteSpan output);
  void restart() { history_.clear(); }
  bool is_warm() const { return history_.position() >= shape_.depth; }

 private:
  template <typename Real>
  void take_samples(ByteView strip, int exponent, size_t order, uint64_t number, Batch& batch) const;
  double scale(size_t age, int exponent) const;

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
