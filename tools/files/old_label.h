// The label of a checkpoint that was saved without one. It follows from that checkpoint's own file, so disks that are
// upgraded apart agree on it. journal/upgrading-in-place.md has the reasons.
#pragma once

#include <span>

#include "archive/manifest.h"

namespace halyard::files {

// What an earlier format says of a checkpoint's place among the others of its object.
struct OldSave {
  struct Mark {
    uint64_t run = 0;
    uint64_t incarnation = 0;
    uint64_t count = 0;
    uint64_t step = 0;

    bool is_initial_state() const { return step == 0 && count % 2 == 1; }
    auto writer() const { return std::pair(run, incarnation); }
  };

  uint64_t lineage = 0;  // each start from the initial state began another
  Mark own;
  uint64_t distance = 0;         // 0 before format 4
  std::optional<Mark> parent{};  // only local disks of format 4 name it
  uint64_t job = 0;
};

// `known` are all the old checkpoints of its object that are at hand. They show which way its steps count.
archive::Label label_of(const OldSave& save, std::span<const OldSave> known);
// Whether it is such a countdown, or descends from one. Its distance then says nothing beside another start's.
bool has_guessed_start(const archive::Label& label);
// Of what an upgrade has made of format 1 or 2.
archive::Label label_of_converted(const archive::CheckpointId& id);

}  // namespace halyard::files
