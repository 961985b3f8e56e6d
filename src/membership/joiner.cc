#include "membership/joiner.h"

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "membership/observer_graph.h"

namespace halyard {
namespace {

constexpr uint64_t kHostStride = 1'000'003;  // a prime, so that it comes to every host of any job

}  // namespace

Joiner::Joiner(const Timing& timing, const View& view, Rank rank, const Endpoint& endpoint, Time now)
    : timing_(timing),
      view_(view),
      rank_(rank),
      endpoint_(endpoint),
      untried_(nearest_seeds()),
      next_seed_(rank),
      next_distant_seed_at_(now + timing.leave_period),
      quiet_until_(now) {}

// A large network is slow to open the route between a new pair of hosts. A rank that is replaced on a host with ranks
// of its own can ask those, and any other asks its predecessor's observers. The best seed is last.
std::vector<Rank> Joiner::nearest_seeds() const {
  std::vector<Rank> seeds = fixed_observers(view_, rank_);
  if (endpoint_.host == endpoint_.home()) return seeds;
  for (const Rank rank : view_.ranks_on(endpoint_.host))
    if (rank != rank_ && view_.living(rank)) seeds.push_back(rank);
  return seeds;
}

std::vector<Joiner::Seed> Joiner::take_seeds(Time now) {
  if (now < quiet_until_) return {};
  if (now - answered_at_ < timing_.leave_period) return {{introducer_, view_.endpoint(introducer_)}};

  std::vector<Seed> seeds;
  const auto add = [&](Rank rank) {
    seeds.push_back({rank, view_.endpoint(rank)});
    // The launcher's table may name a later holder of the rank than the last introducer knew of.
    if (view_.first_endpoint(rank).token != view_.endpoint(rank).token)
      seeds.push_back({rank, view_.first_endpoint(rank)});
  };
  const bool few = !timing_.large_network;
  if (!few && untried_.empty()) untried_ = seeds_in_large_job(now);
  for (; !untried_.empty() && seeds.size() < thresholds::kSeedsAtOnce; untried_.pop_back()) add(untried_.back());
  for (Rank tried = 0; few && tried < view_.size() && seeds.size() < thresholds::kSeedsAtOnce && now > quiet_until_;
       ++tried) {
    next_seed_ = (next_seed_ + 1) % view_.size();
    if (next_seed_ != rank_) add(next_seed_);
  }
  auto other_joiner = other_joiners_.begin();
  for (size_t count = 0; other_joiner != other_joiners_.end() && count < thresholds::kSeedsAtOnce;
       ++other_joiner, ++count)
    seeds.push_back({other_joiner->first, other_joiner->second.endpoint});
  if (no_member_since_ != kNever) add_lapsed_joiners(seeds, now);
  return seeds;
}

// This joiner is the lowest, and waits only for the others to ask it. One that has its request does so in every round.
void Joiner::add_lapsed_joiners(std::vector<Seed>& seeds, Time now) {
  auto other = other_joiners_.upper_bound(last_reminded_);
  for (size_t seen = 0, added = 0; seen < other_joiners_.size() && added < thresholds::kSeedsAtOnce; ++seen, ++other) {
    if (other == other_joiners_.end()) other = other_joiners_.begin();
    if (other->second.asked_at >= now - timing_.heartbeat) continue;
    seeds.push_back({other->first, other->second.endpoint});
    last_reminded_ = other->first;
    ++added;
  }
}

// On a large network each new pair of hosts is costly, and a host that was cut off must not flood the network when the
// cut heals. So joiners keep to their nearest seeds, and at first try one other host a second. But few members may be
// left, so they speed up, and try every host in turn. All the joiners of a host keep the same order.
std::vector<Rank> Joiner::seeds_in_large_job(Time now) {
  std::vector<Rank> ranks = nearest_seeds();
  if (now < next_distant_seed_at_) return ranks;
  next_distant_seed_at_ = now + timing_.leave_period;
  uint32_t hosts = 1;
  for (uint32_t round = ++search_rounds_;
       round > thresholds::kSlowSearchRounds && hosts < thresholds::kMostHostsSearchedAtOnce; --round)
    hosts *= 2;
  for (; hosts > 0; --hosts) {
    const uint64_t host = mix(endpoint_.host) % view_.host_count() + kHostStride * distant_hosts_tried_++;
    std::ranges::remove_copy(view_.ranks_on(host % view_.host_count()), std::back_inserter(ranks), rank_);
  }
  return ranks;
}

Admission Joiner::request() const {
  Admission request{.rank = rank_, .endpoint = endpoint_};
  const std::optional<Verdict> verdict = view_.latest_verdict(rank_);
  if (verdict && (granted() || !view_.living(rank_))) {
    request.cause = verdict->cause;
    request.endpoint.incarnation = verdict->process.incarnation + 1;
  }
  return request;
}

void Joiner::answered_by(Rank introducer, Time now) {
  introducer_ = introducer;
  answered_at_ = now;
  const Identity rival = view_.living(rank_) && !granted() ? view_.holder(rank_) : Identity{};
  if (std::exchange(rival_, rival) != rival) rival_since_ = rival.rank == kNoRank ? kNever : now;
}

void Joiner::start_over(Time now) {
  answered_at_ = kLongAgo;
  if (granted()) return;  // the admission is still valid, and only the introducer was lost
  const uint64_t random = mix(endpoint_.token, view_.holder(rank_).incarnation);
  quiet_until_ = now + timing_.lease_proof + timing_.round_trip + Duration(random % (timing_.leave_period.count() + 1));
}

bool Joiner::refused(Time now) const {
  return timing_.enforced && rival_since_ <= std::min(now, answered_at_) - 2 * timing_.linger;
}

bool Joiner::holder_is_rejoining(Rank rank) const {
  if (rank == rank_) return granted();
  const auto other_joiner = other_joiners_.find(rank);
  return other_joiner != other_joiners_.end() && view_.living(rank) && view_.holder(rank).incarnation > 0 &&
         view_.endpoint(rank).token == other_joiner->second.endpoint.token;
}

std::vector<Identity> Joiner::exits_to_monitor() const {
  std::vector<Identity> monitored;
  for (const Rank rank : view_.ranks_on(endpoint_.host)) {
    if (monitored.size() == thresholds::kExitsAtOnce) break;
    if (view_.living(rank) && view_.holder(rank).incarnation > 0 && !holder_is_rejoining(rank))
      monitored.push_back(view_.holder(rank));
  }
  return monitored;
}

bool Joiner::must_admit_itself(Time now) {
  const auto rejoining = std::ranges::count_if(
      other_joiners_, [&](const auto& other_joiner) { return holder_is_rejoining(other_joiner.first); });
  const auto may_run_elsewhere = [&](Rank rank) { return !same_machine(view_.endpoint(rank), endpoint_); };
  const bool no_member_left = view_.living_count() == int{granted()} + rejoining &&
                              std::ranges::none_of(view_.unstopped(), may_run_elsewhere) &&
                              now - answered_at_ > timing_.leave_period &&
                              (other_joiners_.empty() || other_joiners_.begin()->first >= rank_);
  no_member_since_ = no_member_left ? std::min(no_member_since_, now) : kNever;
  // Another joiner may have been admitted just before the last member failed. After this wait it would have replied, or
  // have sent a new join request that shows which incarnations are used.
  // One that has stopped asking may be a member behind a cut.
  const auto still_asks = [&](const auto& entry) {
    return same_machine(entry.second.endpoint, endpoint_) || entry.second.asked_at >= now - 2 * timing_.heartbeat;
  };
  return no_member_left && std::ranges::all_of(other_joiners_, still_asks) &&
         (view_.size() == 1 || now - no_member_since_ >= timing_.leave_period + 2 * timing_.heartbeat);
}

}  // namespace halyard
