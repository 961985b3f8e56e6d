// What the one rule makes of the checkpoints of an object that lie in one place.
#pragma once

#include <filesystem>
#include <span>

#include "archive/manifest.h"

namespace halyard::files {

// A checkpoint in a shared directory, or a local disk's share of one.
struct Found {
  archive::CheckpointId id;
  std::optional<archive::Label> label;
  // A job takes only what its own command has saved. `owner` is a digest of the program and description.
  CommandIdentity command{};
  uint64_t words = 0;  // a digest of the launcher's, which stands for a command that is not known
  uint64_t owner = 0;
  uint64_t outer = 0;   // as in archive::Manifest
  uint64_t inputs = 0;  // as archive::Provenance::all_inputs, or 0 if no part here shows them
  size_t members = 0;
  size_t job_ranks = 0;                        // 0 if the members are the whole job, or its size does not matter
  bool is_usable = false;                      // it was committed, and nothing that this place should have is amiss
  bool needs_other_disks = false;              // which may be gone
  std::vector<std::filesystem::path> files{};  // those that say that it was committed come last
  bool was_committed = true;
  bool is_note = false;  // of a choice, as in archive/rejection.h; it gets no standing
};

struct Standing {
  enum Kind : uint8_t {
    kTaken,      // by a job of its command
    kAncestor,   // of one that is taken
    kAbandoned,  // on another branch than one that is taken, and behind it
    kBehind,     // the same, but this place cannot show that no job needs it
    kRejected,   // by the user, whose choice cannot be restored from here
    kUnusable,   // but it would be taken otherwise, or has no label
  };

  std::string text() const;

  size_t index = 0;  // among those that were found
  Kind kind = kUnusable;
  uint64_t end_of_branch = 0;  // the step of its furthest descendant, or its own
};

// The best comes first.
std::vector<Standing> standings_of(std::span<const Found> found);

}  // namespace halyard::files
