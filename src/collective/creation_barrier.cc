#include "collective/creation_barrier.h"

#include "base/digest.h"
#include "collective/deadlock.h"
#include "collective/gossip.h"
#include "collective/peer_states.h"

namespace halyard {

void stop_making_groups(Agent& agent) { GossipTopic(agent, Gossip::kMakesNoGroups, agent.self().rank).raise_to(1); }

void require_makes_groups(Agent& agent, Rank rank) {
  if (GossipTopic(agent, Gossip::kMakesNoGroups, rank).number() == 0) return;
  throw Error(HALYARD_MISMATCH,
              fmt::format("rank {} can make no more groups, since it was refused one, or made a collective call with a "
                          "bad handle; correct the call that failed first there",
                          rank),
              Identity{rank});
}

CreationBarrier::CreationBarrier(Agent& agent, const Members& members, uint64_t group_name, Time deadline)
    : agent_(agent), members_(members), topic_(mix(group_name)), attempt_(latest_attempt()), deadline_(deadline) {}

void CreationBarrier::check() const {
  if (const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(topic_);
      broadcast && broadcast->round > attempt_)
    give_up(broadcast->author);
}

// Members that disagree about a group are promised a timeout, though the first to get it may finalize. A program may
// call again after each timeout, so a later attempt must end in another way.
void CreationBarrier::check_long_wait(Groups& groups, Time began) {
  if (is_passed_) return;
  for (const Rank rank : members_.ranks())  // it ends the attempt as a timeout does, and `give_up` has the message
    if (GossipTopic(agent_, Gossip::kMakesNoGroups, rank).number() != 0)
      fail(HALYARD_TIMED_OUT, "a member will never come");
  if (now() - began < thresholds::kAbandonedWait || is_being_debugged(agent_)) return;
  ask_who_finalizes(agent_, groups.world().members());
  for (const Rank rank : members_.ranks()) {
    if (!is_finalizing(agent_, rank)) continue;
    has_lost_member_ = true;
    throw Error(attempt_ == 0 ? HALYARD_TIMED_OUT : HALYARD_MISMATCH,
                fmt::format("the new group's members can never meet, because rank {} has called halyard_finalize: it "
                            "gave a different list, order, tag or parent, or never made the call",
                            rank),
                Identity{rank});
  }
  if (!groups.standstill().includes(Standstill::Wait::kInCreation, began, deadline_)) return;
  is_in_standstill_ = true;
  fail(HALYARD_TIMED_OUT, "every rank of the job is waiting for another");
}

void CreationBarrier::enter(ControlExchange& control, std::span<uint64_t> values) {
  try {
    control.maximum(values, deadline_);
    is_passed_ = true;
  } catch (const Error& error) {
    if (error.status() != HALYARD_TIMED_OUT) throw;
    if (latest_attempt() == attempt_) agent_.fencing().broadcast_epoch(topic_, attempt_ + 1);
    if (has_lost_member_) throw;
    give_up(control.awaited());
  }
}

uint64_t CreationBarrier::latest_attempt() const {
  return agent_.view().latest_epoch(topic_).value_or(EpochBroadcast()).round;
}

void CreationBarrier::give_up(Identity awaited) const {
  for (const Rank rank : members_.ranks()) require_makes_groups(agent_, rank);
  const std::string message = fmt::format(
      "the new group's members did not meet {}, and this one was waiting for rank {}: some "
      "member gave a different list, order, tag or parent, or is late, in which case call again",
      is_in_standstill_ ? "before every rank of the job was waiting" : "within HALYARD_STARTUP_TIMEOUT", awaited.rank);
  throw Error(HALYARD_TIMED_OUT, message, awaited);
}

}  // namespace halyard
