#include "collective/peer_states.h"

#include <algorithm>

namespace halyard {
namespace {

GossipTopic someone_finalizes(Agent& agent) { return {agent, Gossip::kSomeoneFinalizes}; }

GossipTopic who_finalizes(Agent& agent, const Members& members) {
  return {agent, Gossip::kWhoFinalizes, members.digest()};
}

}  // namespace

void announce_that_someone_finalizes(Agent& agent) { someone_finalizes(agent).raise_to(1); }

void answer_who_finalizes(Agent& agent, std::span<const std::shared_ptr<const Members>> lists) {
  if (std::ranges::any_of(lists, [&](const auto& members) { return who_finalizes(agent, *members).number() != 0; }))
    GossipTopic(agent, Gossip::kFinalizes, agent.self().rank).raise_to(1);
}

void ask_who_finalizes(Agent& agent, const Members& members) {
  if (someone_finalizes(agent).latest()) who_finalizes(agent, members).raise_to(1);
}

bool is_finalizing(Agent& agent, Rank rank) { return GossipTopic(agent, Gossip::kFinalizes, rank).number() != 0; }

std::optional<Verdict> first_to_leave(const Agent& agent) {
  const std::vector<Verdict> verdicts = agent.view().verdicts();
  const auto found = std::ranges::find(verdicts, HALYARD_CAUSE_LEFT, &Verdict::cause);
  return found == verdicts.end() ? std::nullopt : std::optional(*found);
}

std::optional<Error> find_abandoned(Group& group, std::span<const Rank> writers, halyard_status status) {
  Agent& agent = group.agent();
  const Rank self = agent.self().rank;
  const auto other = std::ranges::find_if(writers, [&](Rank rank) { return rank != self; });
  const bool is_over = first_to_leave(agent).has_value();
  if (other == writers.end() || !(is_over || someone_finalizes(agent).latest())) return std::nullopt;
  ask_who_finalizes(agent, group.members());
  const auto is_done = [&](Rank rank) { return rank == self || is_finalizing(agent, rank); };
  if (!is_over && !std::ranges::all_of(writers, is_done)) return std::nullopt;
  return Error(
      {{*other}, HALYARD_CAUSE_LEFT},
      fmt::format("this wait can never be satisfied, because rank {} has called halyard_finalize, as has every "
                  "other rank that it depends on",
                  *other),
      status);
}

}  // namespace halyard
