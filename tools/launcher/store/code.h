// A systematic Reed-Solomon code, computed by ISA-L. A part is cut into blocks, and each run of `data` blocks is a
// *stripe*. A shard has one block for each stripe, so a change to a part touches only that much of its parity.
#pragma once

#include "launcher/record/catalog/layout.h"

namespace halyard::launcher::store {

using record::kWhole;
using record::Shard;

// Also the unit of checksums, and so of what counts as unchanged.
constexpr size_t kBlockBytes = 16 * kKiB;
// A shard in memory shares each unchanged *chunk* of so many blocks with the one before. It is a huge page.
constexpr uint64_t kChunkBlocks = 128;
constexpr size_t kChunkBytes = kChunkBlocks * kBlockBytes;

// Even an empty part has one.
inline uint64_t stripes_of(uint64_t part_bytes, int data) {
  return (std::max<uint64_t>(part_bytes, 1) - 1) / (data * kBlockBytes) + 1;
}
// How many stripes two parts of these sizes have that are of one size in both.
inline uint64_t like_stripes(uint64_t one, uint64_t other, int data) {
  return one == other ? stripes_of(one, data) : std::min(one, other) / (data * kBlockBytes);
}
// The size of a shard's first `stripes` blocks. Only its last may be short, or empty.
uint64_t shard_bytes(uint64_t part_bytes, Shard shard, uint64_t stripes = UINT64_MAX);

// Appends the shard's blocks for `stripes`, which is a run of a part's whole stripes or reaches its end.
void encode_shard(Shard shard, ByteView stripes, Bytes& out);

struct ShardBlocks {
  Shard shard;
  Bytes bytes;
};
// Gives back stripes of so many `bytes`, from the blocks of as many different shards as the code has data shards.
Bytes decode_stripes(std::vector<ShardBlocks> shards, size_t bytes);

}  // namespace halyard::launcher::store
