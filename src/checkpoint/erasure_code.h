// A systematic Reed-Solomon code, computed by ISA-L. A state is cut into `data` equal shards, to which `parity` shards
// are added, and any `data` of them give it back. With one data shard, every shard is a plain copy.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

struct ErasureCode {
  int32_t data = 1;
  int32_t parity = 0;

  int shards() const { return data + parity; }
  bool is_copies() const { return data == 1; }
  // Whether a peer or a file could rightly have given these numbers.
  bool is_valid() const { return data >= 1 && data <= kMaxDataShards && parity >= 0 && parity < kMaxHostsLost; }

  size_t shard_bytes(size_t state_bytes) const { return (state_bytes / (data * kCacheLine) + 1) * kCacheLine; }
  // A state's buffer has this size, with zeros at its end, so that any code can cut it into whole shards.
  static size_t padded_bytes(size_t state_bytes) { return state_bytes + kMaxDataShards * kCacheLine; }

  // Fills `parities` with the parity shards, one after another. Copies need none.
  void encode(ByteView padded_state, size_t shard_bytes, ByteSpan parities) const;
  ByteView shard(int index, ByteView padded_state, size_t shard_bytes, ByteView parities) const;

  struct Piece {
    int index;
    ByteView bytes;
  };
  // `pieces` are `data` different shards.
  void decode(std::span<const Piece> pieces, ByteSpan padded_state) const;
};

}  // namespace halyard::checkpoint
