// Ends the waits that depend on a process which is in halyard_finalize, and so will never write.
//
// A process says that it is in that call only when a long wait has asked, since thousands enter them together.
#pragma once

#include "collective/gossip.h"
#include "collective/groups.h"

namespace halyard {

// A process calls this once it has been in halyard_finalize for a while, or has met a failure there. Until one has,
// nobody asks.
void announce_that_someone_finalizes(Agent& agent);
// A process in halyard_finalize, whose writes have landed, calls this whenever the membership view changes.
void answer_who_finalizes(Agent& agent, std::span<const std::shared_ptr<const Members>> lists);
void ask_who_finalizes(Agent& agent, const Members& members);
bool is_finalizing(Agent& agent, Rank rank);
// The verdict on a process that has left. It shows that every rank has entered halyard_finalize, and no other follows.
std::optional<Verdict> first_to_leave(const Agent& agent);

// An error with `status` if no other rank is left to end a wait: all the other `writers`, who are members of `group`,
// are finalizing. If this rank is one of them, another of its threads might still write.
std::optional<Error> find_abandoned(Group& group, std::span<const Rank> writers, halyard_status status);

}  // namespace halyard
