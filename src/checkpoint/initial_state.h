// What a process remembers of its loops' initial states, across incarnations. One that has rejoined did not start from
// the top, so its memory may still be as some later step left it.
#pragma once

#include "checkpoint/kept_memory.h"

namespace halyard::checkpoint::initial_state {

// The memory holds that of `object` now.
void note(uint64_t object, KeptMemory& memory);
// A restore or the loop's body is about to change it. It does nothing unless the state was noted.
void note_left(uint64_t object);
bool was_left(uint64_t object);
bool is_in(uint64_t object, KeptMemory& memory);

// A restart repeats the last steps of a finished loop, and those may read what a later loop has changed since.
// These two do nothing unless the state was noted.
void note_finished(uint64_t object, KeptMemory& memory, bool has_saved);
void note_interrupted(uint64_t object, KeptMemory& memory);
// Members take the maximum of each word.
struct Doubt {
  uint64_t is_stale = 0;      // some entry is as this loop left it before the restart, and not as it found it
  uint64_t has_diverged = 0;  // an earlier loop of this incarnation has ended otherwise than it first did
  uint64_t was_saved = 0;     // and has saved on the way
};
Doubt doubt_before(uint64_t object, KeptMemory& memory);

}  // namespace halyard::checkpoint::initial_state
