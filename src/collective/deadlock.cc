#include "collective/deadlock.h"

#include <algorithm>

#include "base/program_threads.h"
#include "collective/gossip.h"

namespace halyard {
namespace {

// One of this process's sequences of calls that need every member. `reached` is the latest that it has been in.
struct OwnSequence {
  CallId reached;
  const char* name;
};

std::vector<OwnSequence> own_sequences(Groups& groups) {
  std::vector<OwnSequence> sequences;
  for (const std::shared_ptr<Group>& group : groups.living_groups())
    if (!group->state().is_broken())
      sequences.push_back({{group->state().id(), group->channels().rounds()}, "a collective call"});
  return sequences;
}

bool may_look_for_deadlock(const Agent& agent, Time began) {
  return now() - began >= deadlock_timeout(agent) && !is_being_debugged(agent) && has_one_program_thread();
}

// An exchange needs only the neighbours, so each `waiter` in one has a topic of its own. Other calls have kNoRank.
GossipTopic held_up(Agent& agent, CallId call, uint64_t waits_in, Rank waiter) {
  return {agent, Gossip::kCallIsHeldUp, call.sequence, call.number, waits_in, waiter};
}

void answer_awaited_calls(Agent& agent, std::span<const OwnSequence> sequences, CallId own_call, Rank waiter) {
  for (const auto& [reached, name] : sequences) {
    const uint64_t awaited = GossipTopic(agent, Gossip::kCallIsAwaited, reached.sequence).number();
    if (reached.sequence != own_call.sequence && awaited > reached.number)
      held_up(agent, {reached.sequence, awaited}, own_call.sequence, waiter).raise_to(own_call.number);
  }
}

void require_not_held_up(Agent& agent, CallId call, CallId reached, Rank waiter, const char* name) {
  const std::optional<EpochBroadcast> answer = held_up(agent, call, reached.sequence, waiter).latest();
  if (!answer || answer->round <= reached.number) return;
  throw Error(HALYARD_MISMATCH,
              fmt::format("this call waits for rank {}, which waits for this rank in {}; members must make their calls "
                          "on all their groups and halo objects in the same order",
                          answer->author.rank, name),
              answer->author);
}

void for_each_halo(Groups& groups, FunctionRef<void(const Attachment::Steps&)> visit) {
  for (const std::shared_ptr<Group>& group : groups.living_groups()) {
    if (group->state().is_broken()) continue;
    const std::lock_guard lock(group->attachments().mutex);
    for (const auto& attachment : group->attachments().living) visit(attachment->steps());
  }
}

// Behind one slow rank, most of a job waits in one exchange and is behind in another. So a member speaks of itself only
// when two exchanges have been taken in both orders, and until then all that stand alike share a topic.
void require_no_crossed_exchange(Agent& agent, const Attachment::Steps& own, const Attachment::Steps& other) {
  if (!other.is_behind || other.sequence == own.sequence) return;
  const CallId present{own.sequence, own.started};
  const CallId next{other.sequence, other.started + 1};
  const auto in_order = [&](CallId first, CallId second) {
    return GossipTopic(agent, Gossip::kExchangesInOrder, first.sequence, first.number, second.sequence, second.number);
  };
  in_order(present, next).raise_to(1);
  if (in_order(next, present).number() == 0) return;
  held_up(agent, next, present.sequence, agent.self().rank).raise_to(present.number);
  for (const Rank neighbour : other.neighbours)
    if (std::ranges::count(own.neighbours, neighbour) > 0)
      require_not_held_up(agent, present, {other.sequence, other.started}, neighbour, "another halo exchange");
}

void require_no_standstill(Groups& groups, Time began) {
  if (groups.standstill().includes(Standstill::Wait::kForMembers, began))
    fail(HALYARD_MISMATCH,
         "every rank of the job is waiting for another, so this call can never end; members must make their calls on "
         "all "
         "their groups and halo objects in the same order, and send the signals that others wait for first");
}

}  // namespace

void require_no_deadlock(Groups& groups, CallId call, Time began) {
  require_no_standstill(groups, began);
  Agent& agent = groups.agent();
  if (!may_look_for_deadlock(agent, began)) return;
  GossipTopic(agent, Gossip::kCallIsAwaited, call.sequence).raise_to(call.number);
  const std::vector<OwnSequence> sequences = own_sequences(groups);
  answer_awaited_calls(agent, sequences, call, kNoRank);
  for (const auto& [reached, name] : sequences) require_not_held_up(agent, call, reached, kNoRank, name);
  for_each_halo(groups, [&](const Attachment::Steps& steps) {
    for (const Rank neighbour : steps.neighbours)
      require_not_held_up(agent, call, {steps.sequence, steps.started}, neighbour, "a halo exchange");
  });
}

void check_long_exchange(Group& group, const Attachment::Steps& exchange, Time began) {
  Agent& agent = group.agent();
  try {
    if (may_look_for_deadlock(agent, began)) {
      answer_awaited_calls(agent, own_sequences(group.groups()), {exchange.sequence, exchange.started},
                           agent.self().rank);
      for_each_halo(group.groups(),
                    [&](const Attachment::Steps& other) { require_no_crossed_exchange(agent, exchange, other); });
    }
    require_no_standstill(group.groups(), began);
  } catch (const Error&) {
    group.state().break_for_mistake();
    throw;
  }
}

}  // namespace halyard
