// What one member keeps of a checkpoint object's checkpoints, in memory and on disk, through failures.
#pragma once

#include "checkpoint/directory.h"
#include "checkpoint/kept_memory.h"
#include "checkpoint/shard_map.h"

namespace halyard::checkpoint {

// halyard_checkpoint_options, checked, and with the defaults filled in.
struct Options {
  std::filesystem::path directory;  // absolute, or empty for none
  std::string name;
  std::string description;
  std::string program;
  uint64_t interval_steps = 0;
  Duration time_between_failures{};
  Redundancy redundancy;
  bool start_again_if_lost = false;
};

// What the group has done so far. A restore merges the members' histories by taking the maximum of each field, which
// is how a replacement learns it.
struct History {
  uint64_t knows_past = 0;                    // some member has had the object since before its first save
  uint64_t has_restored = 0;                  // in this job
  uint64_t has_saved = 0;                     // in this job, or in one whose files it found
  uint64_t sequence = 0;                      // the highest sequence number of any checkpoint so far
  GenerationId in_directory = kNoGeneration;  // the newest checkpoint known to be complete on disk
};

struct Store {
  Store(Options given, Arena& arena) : options(std::move(given)), receive_pool(&arena) {}

  const Options options;
  KeptMemory memory;
  BufferPool private_pool;             // buffers that only this process writes to
  BufferPool receive_pool;             // buffers into which peers put their shards
  std::optional<Directory> directory;  // from the first restore, when the memory's layout is final
  bool directory_is_shared = false;
  // The loops of the same name and description that this process had finished on the group when this one began. A
  // replacement starts from the top, and nothing else would tell its first loop from the others' later one.
  uint64_t earlier_loops = 0;

  // A member lets go of `stable` only when it knows that every member has completed `pending`, or that a restore has
  // chosen `pending`. It starts no save while it has a `pending`. So any two members always have a generation in
  // common.
  std::shared_ptr<Generation> stable;
  std::shared_ptr<Generation> pending;
  History history;
};

}  // namespace halyard::checkpoint
