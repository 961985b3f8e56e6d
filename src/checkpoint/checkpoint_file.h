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

  bool operator==(const Provenance&) const = default;
};

// Completes "FILE ...", as in "was written by the program 'heat', and this is 'wave'".
std::string describe_difference(const Provenance& found, const Provenance& wanted);

// Throws std::system_error if the system refuses a write.
void write_checkpoint_file(const Fd& file, const Provenance& provenance, const Generation& generation,
                           std::span<const Shard> shards, bool has_predecessor);

class CheckpointFile {
 public:
  // Reads all that comes before the state. Returns nothing if the file is torn, corrupt or no checkpoint.
  static std::optional<CheckpointFile> open(Fd file);

  const Provenance& provenance() const { return provenance_; }
  const Label& label() const { return label_; }
  // Whether an earlier checkpoint had been saved to the directory when this file was written.
  bool has_predecessor() const { return has_predecessor_; }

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
  bool has_predecessor_ = false;
  std::vector<StoredShard> shards_;
  size_t state_offset_ = 0;
};

}  // namespace halyard::checkpoint
