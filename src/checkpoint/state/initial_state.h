// What a process remembers of its loops' initial states, across incarnations. One that has rejoined did not start from
// the top, so its memory may still be as some later step left it.
#pragma once

#include "checkpoint/state/kept_memory.h"

namespace halyard::checkpoint::initial_state {

// The memory holds that of `object` now.
void note(uint64_t object, KeptMemory& memory);
// A restore or the loop's body is about to change it. It does nothing unless the state was noted.
void note_left(uint64_t object);
bool was_left(uint64_t object);
bool is_in(uint64_t object, KeptMemory& memory);

}  // namespace halyard::checkpoint::initial_state
