// The file that holds one member's part of one checkpoint:
//
//   | header | program | description | layout | each shard's label and checksum | the state | the shards |
//
// One checksum covers everything before the state, the state's is in its label, and each shard has its own.
#pragma once

#include <optional>
#include <string>

#include "base/handles.h"
#include "checkpoint/generation.h"

namespace halyard::checkpoint {

// Identifies the program, run and member that a checkpoint file belongs to. A job uses only files in which all of this
// is what it would write itself.
struct Provenance {
  std::string program;
  std::string description;
  std::string layout;
  Member members = 0;
  Member member = 0;
  uint64_t ranks = 0;  // a digest of the group's

  bool operator==(const Provenance&) const = default;
};

uint64_t digest_of(const Provenance& provenance);

// Completes "FILE ...", as in "was written by the program 'heat', and this is 'wave'".
std::string describe_difference(const Provenance& found, const Provenance& wanted);

// Throws std::system_error if the system refuses a write.
void write_checkpoint_file(const Fd& file, const Provenance& provenance, const Generation& generation,
                           std::span<const Shard> shards);

class CheckpointFile {
 public:
  // Reads all that comes before the state. Returns nothing if the file is torn, corrupt or no checkpoint.
  // A failed read is none of those, so this and `load` throw std::system_error for it.
  static std::optional<CheckpointFile> open(Fd file);

  const Provenance& provenance() const { return provenance_; }
  const Label& label() const { return label_; }

  // Returns null if a checksum fails.
  std::shared_ptr<Generation> load(BufferPool& pool) const;

  struct StoredShard {
    ShardLabel label;
    uint64_t checksum;
  };

 private:
  Fd file_;
  Provenance provenance_;
  Label label_;
  std::vector<StoredShard> shards_;
  size_t state_offset_ = 0;
};

}  // namespace halyard::checkpoint
