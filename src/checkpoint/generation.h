// One member's part of one checkpoint: a snapshot of its own state, and the shards that it holds for other members.
#pragma once

#include <algorithm>
#include <vector>

#include "checkpoint/buffer_pool.h"
#include "checkpoint/erasure_code.h"
#include "collective/tree.h"

namespace halyard::checkpoint {

// Names a checkpoint, and orders it among the others. The high half is a sequence number. The low half is random for
// each session, so a process that has been fenced but still runs can never write a file under a name that is in use.
using GenerationId = uint64_t;

constexpr GenerationId kNoGeneration = 0;

inline GenerationId generation_id(uint64_t sequence, uint32_t token) { return sequence << 32 | token; }
inline uint64_t sequence_of(GenerationId id) { return id >> 32; }

// Describes one member's state in one checkpoint. It is sent with each shard, and stored in files.
struct Label {
  GenerationId id = kNoGeneration;
  uint64_t step = 0;
  uint64_t bytes = 0;
  uint64_t layout = 0;    // a digest of KeptMemory::layout
  uint64_t checksum = 0;  // of the whole state
  ErasureCode code;

  size_t shard_bytes() const { return code.shard_bytes(bytes); }
};

struct ShardLabel {
  Label state;
  Member owner = 0;
  int32_t index = 0;
};

struct Shard {
  ShardLabel label;
  SharedBuffer data;
};

// While it is being saved, the saving thread changes it only inside a Group::UseGuard. A recovery waits for those to
// end, so a restore reads it with no lock.
struct Generation {
  // The caller fills `state()`.
  static Generation with_snapshot(const Label& label, BufferPool& pool) {
    Generation generation{label, pool.take(ErasureCode::padded_bytes(label.bytes)), {}};
    std::ranges::fill(generation.snapshot.bytes().subspan(label.bytes), std::byte{0});
    return generation;
  }

  ByteSpan state() const { return snapshot.bytes().first(label.bytes); }

  Label label;
  SharedBuffer snapshot;  // of ErasureCode::padded_bytes
  std::vector<Shard> held;
  bool is_complete = false;  // every shard that this member sends or holds has landed
};

}  // namespace halyard::checkpoint
