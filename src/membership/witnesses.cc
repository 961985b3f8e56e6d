#include "membership/witnesses.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/digest.h"

namespace halyard {

void Witnesses::update(Time now) {
  const auto cut_from = [&](const auto& entry) {
    return entry.second.partitioned() && view_.host_of(entry.first) != view_.host_of(own_rank_);
  };
  if (!timing_.large_network || std::ranges::none_of(peers_, cut_from)) {
    chosen_ = false;
    heard_at_.clear();
  } else if (!std::exchange(chosen_, true)) {
    choose(now);
  }
}

// All the ranks of a host draw the same hosts, so that they open few new routes between them. The hosts of this
// process's peers are left out, because a cut from one of those is reported as a broken pair.
void Witnesses::choose(Time now) {
  const HostIndex own_host = view_.host_of(own_rank_);
  std::set<HostIndex> used{own_host};
  for (const auto& [rank, peer] : peers_) used.insert(view_.host_of(rank));
  for (size_t draw = 0; draw < 2 * thresholds::kWitnesses && heard_at_.size() < thresholds::kWitnesses; ++draw) {
    const HostIndex host = mix(own_host, draw) % view_.host_count();
    const std::span<const Rank> ranks = view_.ranks_on(host);
    if (ranks.empty() || !used.insert(host).second) continue;
    if (const Rank rank = ranks[own_rank_ % ranks.size()]; view_.living(rank)) heard_at_.emplace(rank, now);
  }
}

std::vector<Rank> Witnesses::ranks() const {
  std::vector<Rank> ranks;
  for (const auto& [rank, heard_at] : heard_at_)
    if (view_.living(rank)) ranks.push_back(rank);
  return ranks;
}

void Witnesses::note_heard(Rank rank, Time now) {
  if (const auto found = heard_at_.find(rank); found != heard_at_.end()) found->second = now;
}

int Witnesses::missed(Time now) const {
  return static_cast<int>(std::ranges::count_if(heard_at_, [&](const auto& entry) {
    const auto [rank, heard_at] = entry;
    return heard_at <= now - timing_.deaf_after && view_.living(rank) &&
           !vector_.has_fallen_silent(view_.host_of(rank), now);
  }));
}

}  // namespace halyard
