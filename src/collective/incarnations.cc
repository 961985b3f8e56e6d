#include "collective/incarnations.h"

#include <algorithm>
#include <iterator>

#include "base/digest.h"

namespace halyard {

namespace {

// The verdict on a member that the launchers will never replace.
std::optional<Verdict> given_up_failure(Agent& agent, const Members& members) {
  for (const Verdict& verdict : agent.view().verdicts()) {
    const Rank rank = verdict.process.rank;
    if (members.contains(rank) && agent.bootstrap().given_up(rank) && !agent.view().peer_status(rank).alive)
      return verdict;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Incarnations> Incarnations::living(const Agent& agent, const Members& members, Rank* missing) {
  const Identity self = agent.self();
  Incarnations incarnations;
  std::vector<Identity>& listed = incarnations.replacements_;
  if (self.incarnation > 0) listed.push_back(self);

  const std::vector<Verdict> verdicts = agent.view().verdicts();
  // The latest verdict is checked first, since its rank is the likeliest to have no replacement yet.
  for (auto verdict = verdicts.rbegin(); verdict != verdicts.rend(); ++verdict) {
    const Rank rank = verdict->process.rank;
    if (rank == self.rank || !members.contains(rank)) continue;
    const PeerStatus peer_status = agent.view().peer_status(rank);
    if (!peer_status.alive) {
      if (missing) *missing = rank;
      return std::nullopt;
    }
    listed.push_back({rank, peer_status.incarnation});
  }

  // A rank that failed twice is listed twice. If it was replaced between the two reads, the newer incarnation is kept.
  std::ranges::sort(listed, std::greater());
  const auto same_rank = [](Identity a, Identity b) { return a.rank == b.rank; };
  listed.erase(std::unique(listed.begin(), listed.end(), same_rank), listed.end());
  std::ranges::reverse(listed);
  return incarnations;
}

Incarnations Incarnations::await(Agent& agent, const Members& members, AbortCheck abort_check, Time since) {
  Incarnations incarnations;
  Rank missing = kNoRank;
  Rank reported = kNoRank;
  const auto complete = [&] {
    std::optional<Incarnations> found = living(agent, members, &missing);
    if (found) {
      incarnations = std::move(*found);
      return true;
    }
    if (std::exchange(reported, missing) != missing) agent.bootstrap().report_awaiting_replacement();
    if (given_up_failure(agent, members)) fail(HALYARD_TIMED_OUT, "the launchers have given a rank up");
    return false;
  };
  const Duration timeout = agent.settings().startup_timeout;
  try {
    agent.waits().wait_for(complete, abort_check, {Activity::kReplacement, {&missing, 1}}, since + timeout);
  } catch (const Error& error) {
    const std::optional<Verdict> given_up = given_up_failure(agent, members);
    const std::optional<Verdict> verdict = given_up ? given_up : unreplaced_failure(agent, members);
    if (error.status() != HALYARD_TIMED_OUT || !verdict) throw;
    agent.bootstrap().report_dependency_lost();
    const std::string when =
        given_up ? "before the launchers gave the rank up" : fmt::format("within {} s", in_seconds(timeout));
    fail(HALYARD_TIMED_OUT, "rank {} {}, and no replacement came {}; see --restarts and HALYARD_STARTUP_TIMEOUT",
         verdict->process.rank, describe(verdict->cause), when);
  }
  return incarnations;
}

std::optional<Verdict> Incarnations::unreplaced_failure(const Agent& agent, const Members& members) {
  for (const Verdict& verdict : agent.view().verdicts()) {
    const auto [rank, incarnation] = verdict.process;
    if (rank == agent.self().rank || !members.contains(rank)) continue;
    if (const PeerStatus peer_status = agent.view().peer_status(rank);
        !peer_status.alive && peer_status.incarnation == incarnation)
      return verdict;
  }
  return std::nullopt;
}

Identity Incarnations::identity(Rank rank) const {
  const auto found = std::ranges::lower_bound(replacements_, rank, {}, &Identity::rank);
  return found != replacements_.end() && found->rank == rank ? *found : Identity{rank, 0};
}

Incarnations Incarnations::restricted_to(const Members& members) const {
  Incarnations part;
  std::ranges::copy_if(replacements_, std::back_inserter(part.replacements_),
                       [&](Identity process) { return members.contains(process.rank); });
  return part;
}

bool Incarnations::is_no_older_than(const Incarnations& other) const {
  return std::ranges::all_of(other.replacements_, [&](Identity process) { return identity(process.rank) >= process; });
}

uint64_t Incarnations::digest() const { return halyard::digest(std::as_bytes(replacements())); }

std::optional<Verdict> Incarnations::failure(const Agent& agent, const Members& members) const {
  if (const std::optional<Verdict> reason = agent.view().own_eviction()) return reason;
  for (const Verdict& verdict : agent.view().verdicts())
    if (members.contains(verdict.process.rank) && verdict.process >= identity(verdict.process.rank)) return verdict;
  return std::nullopt;
}

void Incarnations::check(const Agent& agent, const Members& members) const {
  agent.view().check_not_evicted();
  if (const std::optional<Verdict> verdict = failure(agent, members)) throw agent.view().error_for(*verdict);
}

}  // namespace halyard
