#include "collective/members.h"

#include <algorithm>

#include "base/digest.h"

namespace halyard {
namespace {

std::vector<bool> membership_bitmap(std::span<const Rank> ranks, Rank job_size) {
  std::vector<bool> included(job_size);
  for (const Rank rank : ranks) {
    if (rank < 0 || rank >= job_size)
      fail(HALYARD_INVALID_ARGUMENT, "the group lists rank {}, but the job's ranks are 0 to {}", rank, job_size - 1);
    if (included[rank]) fail(HALYARD_INVALID_ARGUMENT, "the group lists rank {} twice", rank);
    included[rank] = true;
  }
  return included;
}

Member position_of(Rank rank, std::span<const Rank> ranks) {
  const auto found = std::ranges::find(ranks, rank);
  if (found == ranks.end()) fail(HALYARD_INVALID_ARGUMENT, "rank {} cannot make a group that it is not in", rank);
  return static_cast<Member>(found - ranks.begin());
}

}  // namespace

Members::Members(const Agent& agent, std::vector<Rank> ranks)
    : ranks_(std::move(ranks)),
      included_(membership_bitmap(ranks_, agent.size())),
      self_(position_of(agent.self().rank, ranks_)),
      digest_(halyard::digest(std::as_bytes(std::span(ranks_)))),
      tree_(hosts(agent), ranks_, self_),
      butterfly_(plan_butterfly(hosts(agent), static_cast<Member>(tree_.own().begin))),
      allows_flat_rounds_(size() > 1 && tree_.is_flat() &&
                          std::ranges::all_of(ranks_, [&](Rank rank) { return agent.routes().is_direct(rank); })) {
  for (ButterflyStep& step : butterfly_) step.partner = tree_.order()[step.partner];
}

std::vector<HostIndex> Members::hosts(const Agent& agent) const {
  std::vector<HostIndex> hosts(ranks_.size());
  std::ranges::transform(ranks_, hosts.begin(), [&](Rank rank) { return agent.home_of(rank); });
  return hosts;
}

std::optional<Rank> Members::parent() const {
  const std::optional<Member> parent = tree_.parent();
  return parent ? std::optional(rank_of(*parent)) : std::nullopt;
}

std::vector<Rank> Members::children() const {
  std::vector<Rank> ranks;
  for (const Tree::Branch child : tree_.children()) ranks.push_back(rank_of(tree_.top(child)));
  return ranks;
}

std::vector<Rank> Members::partners() const {
  std::vector<Rank> ranks = children();
  if (const std::optional<Rank> above = parent()) ranks.push_back(*above);
  const auto add = [&](Member member) {
    if (member != self_ && std::ranges::count(ranks, rank_of(member)) == 0) ranks.push_back(rank_of(member));
  };
  for (const ButterflyStep& step : butterfly_) add(step.partner);
  if (allows_flat_rounds_) std::ranges::for_each(tree_.order(), add);
  return ranks;
}

void Members::require(Member member, const char* role) const {
  if (member < 0 || member >= size())
    fail(HALYARD_INVALID_ARGUMENT, "{} is {}, but the group's members are 0 to {}", role, member, size() - 1);
}

}  // namespace halyard
