// What names a checkpoint, whose it is, and which parts it has.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "archive/label.h"
#include "base/bytes.h"
#include "base/command.h"
#include "base/ids.h"

namespace halyard::archive {

// A checkpoint never changes, and no two of one object have the same run, incarnation and count. Those order them
// in time.
struct CheckpointId {
  uint64_t run = 0;  // from 1; a job that resumes takes a higher one than any that it finds
  Incarnation incarnation = 0;
  uint64_t count = 0;
  uint64_t step = 0;  // only a label

  // As in "2-0-17-step-1700". The names of a checkpoint's files begin so, and a damaged one thus still shows its step.
  std::string text() const;
  // Returns nothing for a text that `text` does not make.
  static std::optional<CheckpointId> parse(std::string_view text);

  auto operator<=>(const CheckpointId&) const = default;
};

void put_id(BlockWriter& writer, const CheckpointId& id);
CheckpointId get_id(ValueReader& reader);

// A job uses only checkpoints in which all of this is what it would write itself.
struct Owner {
  std::string program;
  std::string description;
  // By member. Earlier formats did not record them, so after an upgrade each is kNoRank.
  std::vector<Rank> ranks;
  uint64_t digest_of_unknown_ranks = 0;  // which format 2 did record; otherwise 0
};

// Nothing if they are the same. Otherwise it completes "the checkpoint ...", as in "was written by the program 'heat',
// and this is 'wave'".
std::optional<std::string> difference(const Owner& found, const Owner& wanted, bool may_resize = false);

struct PartSummary {
  static PartSummary of(ByteView part);

  uint64_t bytes = 0;
  uint64_t checksum = 0;  // the digest of the whole part
  uint64_t layout = 0;    // Layout::digest
};

// A new field goes at the end, and needs no new format: what a manifest lacks there is read as zeros.
struct Manifest {
  CheckpointId id;
  Label label;
  Owner owner;
  std::vector<PartSummary> parts;  // by member
  CommandIdentity command{};
  uint64_t outer = 0;  // a digest of the names and descriptions of the loops around the object, or 0

  Bytes encode() const;
  // Returns nothing if the bytes are torn, damaged or no manifest.
  static std::optional<Manifest> decode(ByteView bytes);
};

// A mark holds a second copy of the label, by which a checkpoint whose manifest is damaged is still known.
Bytes encode_mark(const Label& label);
std::optional<Label> decode_mark(ByteView bytes);

}  // namespace halyard::archive
