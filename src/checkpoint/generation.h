// One member's part of one checkpoint: a snapshot of its own state, and the shards that it holds for other members.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "bootstrap/checkpoint_file_name.h"
#include "checkpoint/buffer_pool.h"
#include "checkpoint/erasure_code.h"
#include "collective/tree.h"

namespace halyard::checkpoint {

// That of Store::start. No save has it, since their sequence numbers begin at 1.
constexpr GenerationId kStartGeneration = 1;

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

// Which kept arrays a member exchanged in the step after a save, in brief. See replay_check.h. All zero if not known.
using Exchanged = std::array<uint64_t, 2>;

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
  Exchanged exchanged{};     // only if a restore has found that with the snapshot
  bool is_of_earlier_job = false;
};

}  // namespace halyard::checkpoint
