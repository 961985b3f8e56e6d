#include "membership/peer_table.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "base/digest.h"
#include "membership/observer_graph.h"

namespace halyard {

PeerTable::PeerTable(const Timing& timing, const View& view, Rank own_rank)
    : timing_(timing), view_(view), own_rank_(own_rank), frame_seen_(view.size()) {}

PeerState* PeerTable::find(Identity process) {
  const auto found = peers_.find(process.rank);
  return found != peers_.end() ? &found->second : nullptr;
}

PeerState& PeerTable::to(Rank rank, Time now) {
  HALYARD_ASSERT(rank != own_rank_ && view_.living(rank));
  const Identity process = Identity{rank};
  if (PeerState* peer = find(process)) return *peer;
  return peers_[rank] = {.id = process, .counts_from = now};
}

void PeerTable::follow_graph(Time now, Time grace_until) {
  const std::vector<Rank> observers = fixed_observers(view_, own_rank_);
  for (auto& [rank, peer] : peers_) {
    if (!peer.fixed || std::ranges::binary_search(observers, rank)) continue;
    // This process keeps observing for a while. If the peer is already silent, its new observers start counting too
    // late.
    peer.fixed = false;
    peer.observed_until = peer.gossip_until = now + timing_.linger;
  }
  for (const Rank rank : observers) {
    PeerState& peer = to(rank, now);
    if (!peer.monitored(now)) peer.counts_from = now;
    if (!peer.fixed && !peer.ever_heard() && !peer.route_is_cut && !was_lately_cut_from(rank, now)) {
      peer.counts_from = std::max(now, grace_until);
      peer.first_contact.await(now + timing_.startup, now);
    }
    peer.fixed = true;
  }
}

std::vector<Identity> PeerTable::prune(Time now) {
  std::vector<Identity> failed;
  std::erase_if(peers_, [&](const auto& entry) {
    const PeerState& peer = entry.second;
    const bool needed = peer.monitored(now) || peer.gossips(now) || now - peer.stall_reported < timing_.round_trip;
    if (view_.living(peer.id)) return !needed;
    failed.push_back(peer.id);
    return true;
  });
  for (const auto& [rank, peer] : peers_) note_route(peer, now);
  return failed;
}

void PeerTable::add_gossip_partners(Time now) {
  int wanted = thresholds::kMostExtraPartners;
  for (const auto& [rank, peer] : peers_) wanted -= !peer.observes(now) && peer.wants_gossip(now);
  const auto enlist = [&](Rank rank) {
    if (wanted <= 0 || !view_.living(rank) || view_.host_of(rank) == view_.host_of(own_rank_)) return;
    PeerState& peer = to(rank, now);
    if (peer.wants_gossip(now)) return;
    peer.gossip_until = now + timing_.linger;
    --wanted;
  };
  for (const auto& [rank, peer] : peers_)
    if (!peer.suspicion) enlist(rank);
  for (int attempt = 0; attempt < thresholds::kMostExtraPartners; ++attempt)
    enlist(static_cast<Rank>(mix(own_rank_, attempt, now.time_since_epoch().count()) % view_.size()));
}

// One data peer is enough for each remote host. Local peers need none, since no network lies between them.
bool PeerTable::can_monitor_data_peer(Rank rank, Time now) const {
  const HostIndex host = view_.host_of(rank);
  if (host == view_.host_of(own_rank_)) return false;
  int data_hosts = 0;
  for (const auto& [other, peer] : peers_) {
    if (now >= peer.exchanges_data_until) continue;
    if (view_.host_of(other) == host) return other == rank;
    ++data_hosts;
  }
  return data_hosts < thresholds::kMostMonitoredDataHosts;
}

// A lost route is remembered after the peer's eviction, since the other ranks there are behind the same cut.
void PeerTable::note_route(const PeerState& peer, Time now) {
  if (peer.partitioned() && peer.first_contact.deadline() <= now) {
    lost_routes_[machine_of(view_.endpoint(peer.id.rank))] = now;
  } else if (!lost_routes_.empty()) {
    const auto found = lost_routes_.find(machine_of(view_.endpoint(peer.id.rank)));
    if (found != lost_routes_.end() && peer.heard_at > found->second) lost_routes_.erase(found);
  }
}

void PeerTable::note_standing_cut(PeerState& peer, Time now) {
  peer.route_is_cut = true;
  peer.counts_from = now;
  peer.first_contact = {};
  lost_routes_[machine_of(view_.endpoint(peer.id.rank))] = now;
}

bool PeerTable::was_lately_cut_from(Rank rank, Time now) const {
  const auto lost = lost_routes_.find(machine_of(view_.endpoint(rank)));
  return lost != lost_routes_.end() && now - lost->second < timing_.startup;
}

// Whether another peer on the same machine used to be heard, and is now suspected.
bool PeerTable::has_lost_route_to(Rank rank, Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const auto& [other, peer] = entry;
    return peer.suspicion && peer.ever_heard() && peer.first_contact.deadline() <= now &&
           same_machine(view_.endpoint(other), view_.endpoint(rank));
  });
}

void PeerTable::monitor_data_peer(Identity process, bool lasting, Time grace_until, Time now) {
  if (!is_peer(process)) return;
  const Rank rank = process.rank;
  const bool route_is_cut = has_lost_route_to(rank, now) || was_lately_cut_from(rank, now);
  if (route_is_cut) grace_until = now;
  if (!frame_seen_[rank] && grace_until > now) first_frames_[rank].await(grace_until, now);
  if (lasting && view_.host_of(rank) != view_.host_of(own_rank_)) kept_warm_[view_.host_of(rank)] = rank;
  if (lasting) released_.erase(rank);
  if (released_.contains(rank)) return;
  const Time until = lasting ? kNever : now + timing_.linger;
  Time& needed_until = needed_until_[process];
  needed_until = std::max(needed_until, until);
  if (!can_monitor_data_peer(rank, now)) return;

  PeerState& peer = to(rank, now);
  peer.route_is_cut = peer.route_is_cut || route_is_cut;
  if (!peer.monitored(now)) peer.counts_from = now;
  if (!peer.observes(now) && !peer.ever_heard() && !frame_seen_[rank]) {
    peer.counts_from = std::max(peer.counts_from, grace_until);
    peer.first_contact.await(grace_until, now);
  }
  peer.exchanges_data_until = std::max(peer.exchanges_data_until, until);
}

void PeerTable::release(Rank rank) {
  released_.insert(rank);
  needed_until_.erase({rank});
  if (PeerState* peer = find({rank})) peer->exchanges_data_until = kLongAgo;
}

bool PeerTable::needs(Identity process, Time now) const {
  const auto found = needed_until_.find(process);
  return found != needed_until_.end() && now < found->second;
}

std::set<HostIndex> PeerTable::needed_hosts(Time now) const {
  std::set<HostIndex> hosts;
  for (const auto& [process, until] : needed_until_)
    if (now < until && view_.living(process)) hosts.insert(view_.host_of(process.rank));
  return hosts;
}

void PeerTable::heard(Identity process, Time when) {
  if (!is_peer(process)) return;
  when = std::max(when, restarted_at_);
  frame_seen_[process.rank] = true;
  if (const auto found = first_frames_.find(process.rank); found != first_frames_.end())
    found->second.note_frame(when, timing_);
  PeerState* peer = find(process);
  if (!peer) return;
  peer->note_heard(when, timing_);
  if (when > peer->stall.since) peer->stall = {};
}

void PeerTable::stalled(Identity process, Stall stall, Time route_open_since, Time now) {
  if (!is_peer(process) || (!find(process) && peers_.size() >= thresholds::kMostPeers)) return;
  if (const auto found = first_frames_.find(process.rank); found != first_frames_.end()) {
    found->second.note_stall(stall.since);
    stall.since = std::max(stall.since, std::min(found->second.deadline() - timing_.timeout, route_open_since));
  }
  stall.since = std::max(stall.since, restarted_at_);
  if (stall.since > now) return;
  PeerState& peer = to(process.rank, now);
  peer.stall = stall;
  peer.stall_reported = now;
}

void PeerTable::restart_timeouts(Time now) {
  restarted_at_ = now;
  for (auto& [rank, peer] : peers_) {
    peer.counts_from = std::max(peer.counts_from, now);
    peer.stall = {};
  }
}

void PeerTable::discount_own_pause(Duration pause_gap, bool congested, Time now) {
  for (auto& [rank, peer] : peers_) {
    if (view_.host_of(rank) == view_.host_of(own_rank_)) continue;
    const Time from = peer.quiet_since() + pause_gap;
    if (congested) peer.counts_from = from;
    if (!peer.observes(now)) peer.unasked_until = std::min(from, now);
  }
}

std::vector<Rank> PeerTable::take_keep_warm_due(Time now) {
  if (now < next_warming_) return {};
  next_warming_ = now + timing_.keep_warm;
  std::erase_if(first_frames_, [&](const auto& entry) { return entry.second.deadline() + timing_.linger < now; });
  std::erase_if(needed_until_, [&](const auto& entry) { return entry.second <= now || !view_.living(entry.first); });
  std::vector<Rank> due;
  for (const auto& [host, rank] : kept_warm_)
    if (view_.living(rank) && !peers_.contains(rank)) due.push_back(rank);
  return due;
}

}  // namespace halyard
