// Turns a member's state, as formats 1 and 2 described it, into the entries that the same program adds today.
#pragma once

#include "archive/part.h"
#include "files/commands.h"

namespace halyard::files {

// An old layout is a text such as "u (4096 bytes), v (512 bytes)". In format 2 the grids' blocks end it.
std::string_view without_blocks(std::string_view layout);

struct OldState {
  int format = 0;
  uint64_t step = 0;
  std::string layout;
  bool lists_blocks = false;
  Bytes bytes;
};

// Returns a whole part. It throws if the layout is not one of those bytes.
// Some states of format 1 can be read in two ways. A restore refuses the wrong one, so a repeat takes the other.
Bytes part_from(const OldState& state, std::span<const LevelsRule> rules, bool is_repeat = false);

}  // namespace halyard::files
