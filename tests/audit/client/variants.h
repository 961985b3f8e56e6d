// Ways in which a run may differ from the plain one. They are the last words on the client's command line.
#pragma once

#include <string_view>

namespace audit {

struct Variants {
  bool bulk = false;         // every message has 32 to 256 KiB, most are non-blocking, and each step swaps large strips
  bool variables = false;    // the peer areas are static variables, which halyard_init is told of, and members fork
  bool slow_set_up = false;  // the set-up is slow enough to be hit
  bool rare_calls = false;   // each phase ends with the rarer calls; with one team, it also allocates and frees
  bool strips = false;       // mostly halo steps, with six other members; some are started by a thread that then ends

  void enable(std::string_view variant) {
    bulk |= variant == "bulk";
    variables |= variant == "variables";
    slow_set_up |= variant == "slow-set-up";
    rare_calls |= variant == "rare-calls";
    strips |= variant == "strips";
  }
};

// Set once, before the job starts.
inline Variants variants;

}  // namespace audit
