// Gives the members that lack their own snapshot of a checkpoint the shards to decode it from.
//
// The members first merge a bitmap of those who lack it, and then a table of who holds those members' shards. So the
// cost follows the number of members lost, and nobody needs to remember where an older checkpoint was placed.
#pragma once

#include "checkpoint/agreement.h"
#include "checkpoint/store.h"

namespace halyard::checkpoint {

// Collective. `store.stable` is this member's part of the checkpoint `id`, or null. It returns true at every member if
// each now has its own verified snapshot there, all of one step, and otherwise false at every member.
// `find_part` is asked for the part of each member that lacks its own, and returns it if it is on this machine's disk.
using FindPart = FunctionRef<std::shared_ptr<Generation>(Member)>;
bool reassemble(Store& store, Session& session, Agreement& agreement, GenerationId id, FindPart find_part);

}  // namespace halyard::checkpoint
