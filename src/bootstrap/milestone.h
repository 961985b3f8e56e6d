#pragma once

#include <cstdint>

namespace halyard {

// A point in a rank's life that its launcher records in the event log. Some concern a step of the program.
enum class Milestone : uint64_t {
  kInterrupted,  // its loop has met a failure, and this is the last step that the program began
  kRestored,     // the program's state is now that of this step
  kStepping,     // the program has completed a step since the restore, and begins this one
  kSaved,        // the checkpoint of this step is saved; only a group's first member reports it
};

}  // namespace halyard
