#include "collective/roster.h"

#include <algorithm>
#include <iterator>

#include "base/digest.h"

namespace halyard {

std::optional<Roster> Roster::living(const Agent& agent, const Members& members, Rank* vacant) {
  const Identity self = agent.self();
  Roster roster;
  std::vector<Identity>& listed = roster.replacements_;
  if (self.incarnation > 0) listed.push_back(self);

  const std::vector<Verdict> verdicts = agent.verdicts();
  // The latest first, since it is the likeliest to have no replacement yet.
  for (auto verdict = verdicts.rbegin(); verdict != verdicts.rend(); ++verdict) {
    const Rank rank = verdict->process.rank;
    if (rank == self.rank || !members.contains(rank)) continue;
    const Standing standing = agent.standing(rank);
    if (!standing.alive) {
      if (vacant) *vacant = rank;
      return std::nullopt;
    }
    listed.push_back({rank, standing.incarnation});
  }

  // A rank that failed twice is there twice. Should it have been replaced between the two looks, the newer one counts.
  std::ranges::sort(listed, std::greater());
  const auto same_rank = [](Identity a, Identity b) { return a.rank == b.rank; };
  listed.erase(std::unique(listed.begin(), listed.end(), same_rank), listed.end());
  std::ranges::reverse(listed);
  return roster;
}

Roster Roster::await(Agent& agent, const Members& members, Concern concern, Time since) {
  Roster roster;
  Rank vacant = kNoRank;
  const auto complete = [&] {
    std::optional<Roster> found = living(agent, members, &vacant);
    if (found) roster = std::move(*found);
    return found.has_value();
  };
  const Duration patience = agent.settings().startup_timeout;
  try {
    agent.wait_for(complete, concern, {Activity::kReplacement, {&vacant, 1}}, since + patience);
  } catch (const Error& error) {
    const std::optional<Verdict> verdict = vacancy(agent, members);
    if (error.status() != HALYARD_TIMED_OUT || !verdict) throw;
    fail(HALYARD_TIMED_OUT, "rank {} {}, and no replacement came within {} s; see --restarts and {}",
         verdict->process.rank, describe(verdict->cause), in_seconds(patience), "HALYARD_STARTUP_TIMEOUT");
  }
  return roster;
}

std::optional<Verdict> Roster::vacancy(const Agent& agent, const Members& members) {
  for (const Verdict& verdict : agent.verdicts()) {
    const auto [rank, incarnation] = verdict.process;
    if (rank == agent.self().rank || !members.contains(rank)) continue;
    if (const Standing standing = agent.standing(rank); !standing.alive && standing.incarnation == incarnation)
      return verdict;
  }
  return std::nullopt;
}

Identity Roster::identity(Rank rank) const {
  const auto found = std::ranges::lower_bound(replacements_, rank, {}, &Identity::rank);
  return found != replacements_.end() && found->rank == rank ? *found : Identity{rank, 0};
}

Roster Roster::restricted_to(const Members& members) const {
  Roster part;
  std::ranges::copy_if(replacements_, std::back_inserter(part.replacements_),
                       [&](Identity process) { return members.contains(process.rank); });
  return part;
}

uint64_t Roster::digest() const { return halyard::digest(std::as_bytes(replacements())); }

std::optional<Verdict> Roster::failure(const Agent& agent, const Members& members) const {
  if (const std::optional<Verdict> reason = agent.out()) return reason;
  for (const Verdict& verdict : agent.verdicts())
    if (members.contains(verdict.process.rank) && verdict.process >= identity(verdict.process.rank)) return verdict;
  return std::nullopt;
}

void Roster::check(const Agent& agent, const Members& members) const {
  agent.check_not_out();
  if (const std::optional<Verdict> verdict = failure(agent, members)) throw Error(*verdict);
}

}  // namespace halyard
