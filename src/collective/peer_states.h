// Ends the waits that depend on a process which is in halyard_recover or halyard_finalize, and so will never write.
//
// A process says that it is in one of those calls only when a long wait has asked, since thousands enter them together.
#pragma once

#include "collective/gossip.h"
#include "collective/groups.h"

namespace halyard {

// A process calls this once it has been in halyard_finalize for a while, or has met a failure there. Until one has,
// nobody asks.
void announce_that_someone_finalizes(Agent& agent);
// A process in halyard_finalize, whose writes have landed, calls this whenever the membership view changes. A
// replacement answers unasked, since it may not have made the group that is waiting for it.
void answer_who_finalizes(Agent& agent, std::span<const std::shared_ptr<GroupState>> states, bool has_forgotten_groups);
void ask_who_finalizes(Agent& agent, const GroupState& state);
// The same for processes that have forgotten some groups, and so would neither answer for those nor refuse them.
void ask_who_finalizes_and_has_forgotten(Agent& agent);
bool is_finalizing(Agent& agent, Rank rank);
// The verdict on a process that has left. It shows that every rank has entered halyard_finalize, and no other follows.
std::optional<Verdict> first_to_leave(const Agent& agent);

// A group's closing notices reach only the partners that last opened it, which may have failed, and an
// interrupted creation sends them too. So a recovery goes by the word that a process leaves with its agent. That names
// the opening, since a later group may have the same id.
void leave_word_of_destruction(const Group& group);
void withdraw_word_of_destruction(Agent& agent, const GroupState& state);
// For a long attempt to recover. What one member finds is passed on to the rest, which may never have had that opening.
std::optional<Rank> find_destroyer(const Group& group, const Incarnations& incarnations, uint64_t round);

// A member that has ended a checkpoint loop leaves word of that too, for those that a failure held back in it.
void leave_word_of_ended_loop(const Group& group, uint32_t loop);
// It asks, so the answer comes at a later call.
bool has_any_ended_loop(const Group& group, uint32_t loop);

// Lives as long as a call of halyard_recover.
class RecoveryFlag {
 public:
  RecoveryFlag(Agent& agent, const GroupState& state) : agent_(agent), state_(state), id_(state.id()) {}
  RecoveryFlag(const RecoveryFlag&) = delete;
  ~RecoveryFlag();

  // Called whenever the membership view changes.
  void answer() const;

 private:
  Agent& agent_;
  const GroupState& state_;
  const uint64_t id_;  // another thread may renumber the group
};

// For a long wait. Throws HALYARD_PEER_FAILED if a listed rank is recovering a group that this process is in.
void require_none_recovering(Groups& groups, std::span<const Rank> listed);
// An error with `status` if no other rank is left to end a wait: all the other `writers`, who are members of `group`,
// are finalizing. If this rank is one of them, another of its threads might still write.
std::optional<Error> find_abandoned(Group& group, std::span<const Rank> writers, halyard_status status);

}  // namespace halyard
