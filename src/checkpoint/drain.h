// A checkpoint object's part in moving ranks off a host.
//
// The launcher asks the ranks that are to leave. The next poll carries that to the whole group, which saves at one step
// and then stands still. The launcher kills the leaving ranks once they have all reported that they are ready, and the
// group restores that step.
#pragma once

#include "checkpoint/session.h"

namespace halyard::checkpoint {

// Tells the launcher whether any of this process's checkpoint objects is saving, as one of them starts or stops.
void count_checkpointing(Bootstrap& bootstrap, bool starts);

// Collective. Marks, by member, those whose launchers have asked them to move.
std::vector<bool> agree_on_leavers(Session& session);

// Tells the launcher that this member may be killed, if it has been asked to move. Throws when the group breaks.
[[noreturn]] void wait_for_leavers(Session& session);

}  // namespace halyard::checkpoint
