// Ways in which a run may differ from the plain one. They are the last words on the client's command line.
#pragma once

namespace audit {

struct Habits {
  bool bulk = false;       // every letter has 32 to 256 KiB, most are non-blocking, and each step swaps large strips
  bool variables = false;  // the desks are static variables, which halyard_init is told of, and members fork
  bool despite = false;    // set_up_despite_failure, with a set-up that is slow enough to be hit
};

// Set once, before the job starts.
inline Habits habits;

}  // namespace audit
