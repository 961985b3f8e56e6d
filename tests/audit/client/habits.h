// Ways in which a run may differ from the plain one. They are the last words on the client's command line.
#pragma once

#include <string_view>

namespace audit {

struct Habits {
  bool bulk = false;       // every letter has 32 to 256 KiB, most are non-blocking, and each step swaps large strips
  bool variables = false;  // the desks are static variables, which halyard_init is told of, and members fork
  bool despite = false;    // set_up_despite_failure, with a set-up that is slow enough to be hit
  bool errands = false;    // each chapter ends with the rarer calls; with one team, it also allocates and frees
  bool strips = false;     // mostly halo steps, with six other members; some are started by a thread that then ends

  void take_up(std::string_view habit) {
    bulk |= habit == "bulk";
    variables |= habit == "variables";
    despite |= habit == "despite";
    errands |= habit == "errands";
    strips |= habit == "strips";
  }
};

// Set once, before the job starts.
inline Habits habits;

}  // namespace audit
