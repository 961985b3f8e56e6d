// The name of a checkpoint file, which has all that is needed to choose among files and to remove them. So neither
// depends on a read, and a damaged file still shows whose it is. It is in this layer because launchers read it too.
//
//   SEQUENCE-TOKEN-KIND-COMMAND-LINEAGE-RUN-PROGRESS-step-STEP.SUFFIX
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>

namespace halyard::checkpoint {

// Names a checkpoint, and orders it among the others. The high half is a sequence number. The low half is random for
// each session, so a process that has been fenced but still runs can never write a file under a name that is in use.
using GenerationId = uint64_t;

constexpr GenerationId kNoGeneration = 0;

inline GenerationId generation_id(uint64_t sequence, uint32_t token) { return sequence << 32 | token; }
inline uint64_t sequence_of(GenerationId id) { return id >> 32; }

// A *run* is the life of a checkpoint object in one job. A *lineage* is a run that began from the initial state, and
// the runs that have resumed from it or from each other. Each is named by the time at which it began, made later than
// any that it has seen, so that a clock which is behind reorders nothing.
struct Run {
  uint64_t kind = 0;     // a digest of every member's Provenance
  uint64_t command = 0;  // a digest of the first member's arguments
  uint64_t lineage = 0;  // 0 until the run has chosen one
  uint64_t began = 0;
};

// Orders the checkpoints of one lineage, even those of runs that resumed from the same one and never saw each other.
struct Position {
  uint64_t progress = 0;  // the step, plus all that the program has ever taken off it
  uint64_t run = 0;
  GenerationId id = kNoGeneration;

  auto operator<=>(const Position&) const = default;
};

struct FileName {
  enum class State {
    kWritten,  // .tmp: it may be torn, and the other members may not have written theirs
    kSaved,    // .ckpt: every member's file was whole and synced
    kLeft,     // .left, an empty note: the member then left this machine, and its group went on
  };

  // Returns nothing for a name that `text` does not make.
  static std::optional<FileName> parse(std::string_view text);
  std::string text() const;

  FileName in_state(State other) const { return {run, id, progress, step, other}; }
  Position position() const { return {progress, run.began, id}; }

  Run run;
  GenerationId id = kNoGeneration;
  uint64_t progress = 0;
  uint64_t step = 0;
  State state = State::kWritten;
};

// Whether a file of that name claims to be a checkpoint, of this format or of another.
bool is_named_as_checkpoint(std::string_view text);

}  // namespace halyard::checkpoint
