#include "launcher/placement/placement.h"

#include <numeric>

#include "base/assert.h"
#include "launcher/thresholds.h"

namespace halyard::launcher::placement {

namespace {

// Whether steps of `stride` reach every host, and put no two voters closer than half of their mean distance.
bool scatters_well(HostIndex hosts, HostIndex stride) {
  for (HostIndex steps = 1; steps < kMostVoters; ++steps)
    if (const HostIndex gap = steps * stride % hosts; std::min(gap, hosts - gap) < hosts / (2 * kMostVoters))
      return false;
  return std::gcd(stride, hosts) == 1;
}

// The search starts at the golden section, whose multiples spread most evenly round a ring.
HostIndex stride_for(HostIndex hosts) {
  for (HostIndex stride = std::max<HostIndex>(1, hosts * 38 / 100); stride < hosts; ++stride)
    if (scatters_well(hosts, stride)) return stride;
  return 1;
}

}  // namespace

std::vector<HostIndex> scattered_order(HostIndex hosts, HostIndex first) {
  const HostIndex stride = stride_for(hosts);
  std::vector<HostIndex> order;
  for (HostIndex host = first % hosts; order.size() < hosts; host = (host + stride) % hosts) order.push_back(host);
  return order;
}

Placement::Placement(const JobOptions& options, Version version, const Snapshot& snapshot)
    : options_(&options), version_(version), holders_(snapshot.holders) {
  holders_.resize(options.hosts);
  for (Rank rank = 0; rank < options.ranks; ++rank) host_of_.push_back(home_of(rank));
  move(snapshot.guests);
}

void Placement::apply(const Change& change) {
  ++version_;
  for (const auto& [host, holder] : change.holders) {
    if (host >= host_count()) continue;
    holders_[host] = holder;
    holders_[host].since = version_;
  }
  move(change.ranks);
}

void Placement::move(std::span<const RankMove> moves) {
  for (const auto& [rank, host] : moves)
    if (rank >= 0 && rank < options_->ranks && host < host_count()) host_of_[rank] = host;

  ranks_on_.assign(host_count(), {});
  guests_.clear();
  for (Rank rank = 0; rank < options_->ranks; ++rank) {
    ranks_on_[host_of(rank)].push_back(rank);
    if (host_of(rank) != home_of(rank)) guests_.push_back({rank, host_of(rank)});
  }
  index_of_.clear();
  for (HostIndex host = 0; host < host_count(); ++host) {
    if (!held(host)) continue;
    HALYARD_ASSERT(!index_of_.contains(holders_[host].token));  // a launcher holds one index at most
    index_of_[holders_[host].token] = host;
  }
  choose_voters();
}

// The order starts far from host 0, which usually serves the rendezvous.
void Placement::choose_voters() {
  voters_.clear();
  total_votes_ = 0;
  size_t with_votes = 0;
  for (const HostIndex host : scattered_order(host_count(), host_count() / 2)) {
    if (!held(host)) continue;
    voters_.push_back(host);
    total_votes_ += ranks_on_[host].size();
    if (runs_ranks(host) && ++with_votes == kMostVoters) break;
  }
}

Snapshot Placement::snapshot() const { return {holders_, guests_}; }

std::optional<HostIndex> Placement::index_of(Token token) const {
  const auto found = index_of_.find(token);
  if (found == index_of_.end()) return std::nullopt;
  return found->second;
}

bool Placement::any_can_go_home() const {
  return std::ranges::any_of(guests_, [&](const RankMove& guest) { return can_go_home(guest.rank); });
}

}  // namespace halyard::launcher::placement
