#include "collective/peer_states.h"

#include <algorithm>

namespace halyard {
namespace {

GossipTopic someone_finalizes(Agent& agent) { return {agent, Gossip::kSomeoneFinalizes}; }

GossipTopic who_has_destroyed(Agent& agent, const GroupState& state) {
  return {agent, Gossip::kWhoHasDestroyed, state.opening()};
}

// The word of a destruction says how many calls its author had completed, or else that it had just ended a loop.
constexpr uint64_t kEndedWithALoop = UINT64_MAX;

GossipTopic destroyed(Agent& agent, const GroupState& state, uint64_t calls) {
  return {agent, Gossip::kDestroyed, state.opening(), calls};
}

// A crash may have held this member back in the last barrier, which the destroyer passed. Its work is then done, as the
// destroyer's halyard_finalize will say. That barrier may be on another group, and a loop can end without passing it.
bool may_be_held_back(const Group& group, const Incarnations& incarnations, uint64_t calls, uint64_t latest_call) {
  const GroupState& state = group.state();
  const std::optional<Incarnations> earlier = state.incarnations();
  if (earlier && earlier->digest() == incarnations.digest()) return false;
  const auto is_held_back_in = [&](const std::shared_ptr<Group>& other) {
    return other->state().fault() && other->state().name_of_call(other->state().completed_calls()) == latest_call;
  };
  return calls > state.completed_calls() || std::ranges::any_of(group.groups().living_groups(), is_held_back_in);
}

ProcessFlag recovers(Agent& agent, uint64_t id, Rank rank) { return {agent, Gossip::kRecovers, rank, id}; }

// Once one wait has been found to depend on a recovering member, every listed wait in the group is ended in its name.
// Otherwise the news would cross a large grid one neighbour at a time, and every member would have to answer.
std::optional<Rank> awaited_recoverer(Agent& agent, const GroupState& state) {
  const std::optional<uint32_t> rank = GossipTopic(agent, Gossip::kRecoveryIsAwaited, state.id()).value();
  return rank && recovers(agent, state.id(), static_cast<Rank>(*rank)).is_set() ? std::optional<Rank>(*rank)
                                                                                : std::nullopt;
}

std::optional<Rank> find_recoverer(Agent& agent, const GroupState& state, std::span<const Rank> listed) {
  if (const std::optional<Rank> known = awaited_recoverer(agent, state)) return known;
  const uint64_t requested = agent.view().latest_epoch(state.id()).value_or(EpochBroadcast()).round;
  GossipTopic(agent, Gossip::kWhoRecovers, state.id()).raise_to(std::max(requested, state.round() + 1));
  const auto found =
      std::ranges::find_if(listed, [&](Rank rank) { return recovers(agent, state.id(), rank).is_set(); });
  if (found == listed.end()) return std::nullopt;
  GossipTopic(agent, Gossip::kRecoveryIsAwaited, state.id()).assign(*found);
  return *found;
}

}  // namespace

void announce_that_someone_finalizes(Agent& agent) { someone_finalizes(agent).raise_to(1); }

void answer_who_finalizes(Agent& agent, std::span<const std::shared_ptr<GroupState>> states,
                          bool has_forgotten_groups) {
  const auto is_asked = [&](const auto& state) {
    return GossipTopic(agent, Gossip::kWhoFinalizes, state->id()).number() != 0;
  };
  if (agent.self().incarnation > 0 || std::ranges::any_of(states, is_asked) ||
      (has_forgotten_groups && GossipTopic(agent, Gossip::kWhoHasForgotten).latest()))
    ProcessFlag(agent, Gossip::kFinalizes, agent.self().rank).set(true);
}

void ask_who_finalizes(Agent& agent, const GroupState& state) {
  if (someone_finalizes(agent).latest()) GossipTopic(agent, Gossip::kWhoFinalizes, state.id()).raise_to(1);
}

void ask_who_finalizes_and_has_forgotten(Agent& agent) {
  if (someone_finalizes(agent).latest()) GossipTopic(agent, Gossip::kWhoHasForgotten).raise_to(1);
}

bool is_finalizing(Agent& agent, Rank rank) { return ProcessFlag(agent, Gossip::kFinalizes, rank).is_set(); }

std::optional<Verdict> first_to_leave(const Agent& agent) {
  const std::vector<Verdict> verdicts = agent.view().verdicts();
  const auto found = std::ranges::find(verdicts, HALYARD_CAUSE_LEFT, &Verdict::cause);
  return found == verdicts.end() ? std::nullopt : std::optional(*found);
}

void leave_word_of_destruction(const Group& group) {
  Agent& agent = group.agent();
  if (!group.was_opened() || group.members().size() == 1) return;
  const GroupState& state = group.state();
  const uint64_t calls = state.has_ended_with_a_loop() ? kEndedWithALoop : state.completed_calls();
  agent.fencing().answer_when_asked(who_has_destroyed(agent, state).id(), destroyed(agent, state, calls).id(),
                                    group.groups().latest_call());
}

void withdraw_word_of_destruction(Agent& agent, const GroupState& state) {
  agent.fencing().withdraw_answer(who_has_destroyed(agent, state).id());
}

std::optional<Rank> find_destroyer(const Group& group, const Incarnations& incarnations, uint64_t round) {
  Agent& agent = group.agent();
  const GroupState& state = group.state();
  const GossipTopic finding(agent, Gossip::kCannotRecover, state.id(), incarnations.digest(),
                            mix(round, state.destroyed_since_opening()));
  if (const std::optional<uint32_t> rank = finding.value(); rank && static_cast<Rank>(*rank) != agent.self().rank)
    return static_cast<Rank>(*rank);
  if (!group.was_opened()) return std::nullopt;
  who_has_destroyed(agent, state).raise_to(1);
  const uint64_t own = state.completed_calls();
  for (const uint64_t calls : {own - 1, own, own + 1, kEndedWithALoop}) {
    const std::optional<EpochBroadcast> answer = destroyed(agent, state, calls).latest();
    if (!answer || answer->author != incarnations.identity(answer->author.rank)) continue;
    if (may_be_held_back(group, incarnations, calls, answer->round)) continue;
    finding.assign(answer->author.rank);
    return answer->author.rank;
  }
  return std::nullopt;
}

void leave_word_of_ended_loop(const Group& group, uint32_t loop) {
  if (group.members().size() == 1) return;
  Agent& agent = group.agent();
  const uint64_t opening = group.state().opening();
  const uint64_t question = GossipTopic(agent, Gossip::kWhoHasEndedLoop, opening).id();
  agent.fencing().withdraw_answer(question);  // nobody can still be in an earlier loop
  agent.fencing().answer_when_asked(question, GossipTopic(agent, Gossip::kEndedLoop, opening, loop).id());
}

bool has_any_ended_loop(const Group& group, uint32_t loop) {
  const uint64_t opening = group.state().opening();
  GossipTopic(group.agent(), Gossip::kWhoHasEndedLoop, opening).raise_to(1);
  return GossipTopic(group.agent(), Gossip::kEndedLoop, opening, loop).latest().has_value();
}

RecoveryFlag::~RecoveryFlag() {
  capture_error([&] { recovers(agent_, id_, agent_.self().rank).set(false); });
}

void RecoveryFlag::answer() const {
  if (GossipTopic(agent_, Gossip::kWhoRecovers, state_.id()).number() > state_.round() &&
      !awaited_recoverer(agent_, state_))
    recovers(agent_, id_, agent_.self().rank).set(true);
}

void require_none_recovering(Groups& groups, std::span<const Rank> listed) {
  Agent& agent = groups.agent();
  for (const std::shared_ptr<Group>& group : groups.living_groups()) {
    GroupState& state = group->state();
    const auto is_other_member = [&](Rank rank) { return rank != agent.self().rank && state.members().contains(rank); };
    if (!state.fault() || std::ranges::none_of(listed, is_other_member)) continue;
    if (const std::optional<Rank> rank = find_recoverer(agent, state, listed))
      throw agent.view().error_for({{*rank, agent.view().peer_status(*rank).incarnation}, HALYARD_CAUSE_RECOVERING});
  }
}

std::optional<Error> find_abandoned(Group& group, std::span<const Rank> writers, halyard_status status) {
  Agent& agent = group.agent();
  const Rank self = agent.self().rank;
  const auto other = std::ranges::find_if(writers, [&](Rank rank) { return rank != self; });
  const bool is_over = first_to_leave(agent).has_value();
  if (other == writers.end() || !(is_over || someone_finalizes(agent).latest())) return std::nullopt;
  ask_who_finalizes(agent, group.state());
  const auto is_done = [&](Rank rank) { return rank == self || is_finalizing(agent, rank); };
  if (!is_over && !std::ranges::all_of(writers, is_done)) return std::nullopt;
  return Error(
      {{*other, agent.view().peer_status(*other).incarnation}, HALYARD_CAUSE_LEFT},
      fmt::format("this wait can never be satisfied, because rank {} has called halyard_finalize, as has every "
                  "other rank that it depends on",
                  *other),
      status);
}

}  // namespace halyard
