#include "membership/peer_table.h"

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "membership/observer_graph.h"

namespace halyard {
namespace {

// Past these, an engaged peer is left to its fixed watchers and to reports of stalls, and a stall to the other stalls.
constexpr int kMostEngaged = 16;
constexpr size_t kMostEdges = 96;
constexpr int kMostReachedOut = 8;

}  // namespace

PeerTable::PeerTable(const Timing& timing, const View& view, Rank own_rank)
    : timing_(timing), view_(view), own_rank_(own_rank), framed_(view.size()) {}

PeerState* PeerTable::find(Identity peer) {
  const auto found = edges_.find(peer.rank);
  return found != edges_.end() && found->second.peer == peer ? &found->second : nullptr;
}

PeerState& PeerTable::to(Rank rank, Time now) {
  const Identity peer = view_.holder(rank);
  if (PeerState* edge = find(peer)) return *edge;
  return edges_[rank] = {.peer = peer, .counts_from = now};
}

void PeerTable::rewire(Time now, Time patient_until) {
  const std::vector<Rank> watchers = fixed_watchers(view_, own_rank_);
  for (auto& [rank, edge] : edges_) {
    if (!edge.fixed || std::ranges::binary_search(watchers, rank)) continue;
    // The peer may have gone silent already, and its new watchers would start counting too late.
    edge.fixed = false;
    edge.watched_until = edge.gossip_until = now + timing_.linger;
  }
  for (const Rank rank : watchers) {
    PeerState& edge = to(rank, now);
    if (!edge.watched(now)) edge.counts_from = now;
    if (!edge.fixed && !edge.ever_heard()) {
      edge.counts_from = std::max(now, patient_until);
      edge.first_contact.await(now + timing_.startup, now);
    }
    edge.fixed = true;
  }
}

std::vector<Identity> PeerTable::prune(Time now) {
  std::vector<Identity> failed;
  std::erase_if(edges_, [&](const auto& entry) {
    const PeerState& edge = entry.second;
    const bool needed = edge.watched(now) || edge.gossips(now) || now - edge.stall_reported < timing_.round_trip;
    if (view_.living(edge.peer)) return !needed;
    failed.push_back(edge.peer);
    return true;
  });
  if (std::exchange(pruned_log_size_, view_.log_size()) == view_.log_size()) return failed;
  for (Rank rank = 0; rank < view_.size(); ++rank)
    if (!view_.living(rank)) framed_[rank] = false;
  return failed;
}

void PeerTable::reach_out(Time now) {
  int wanted = kMostReachedOut;
  for (const auto& [rank, edge] : edges_) wanted -= !edge.guards(now) && edge.wants_gossip(now);
  const auto enlist = [&](Rank rank) {
    if (wanted <= 0 || !view_.living(rank) || view_.host_of(rank) == view_.host_of(own_rank_)) return;
    PeerState& edge = to(rank, now);
    if (edge.wants_gossip(now)) return;
    edge.gossip_until = now + timing_.linger;
    --wanted;
  };
  for (const auto& [rank, edge] : edges_)
    if (!edge.suspicion) enlist(rank);
  for (int attempt = 0; attempt < kMostReachedOut; ++attempt)
    enlist(static_cast<Rank>(mix(own_rank_, attempt, now.time_since_epoch().count()) % view_.size()));
}

// One peer stands for its host, and nothing can come between two ranks of one host.
bool PeerTable::room_to_engage(Rank rank, Time now) const {
  const HostIndex host = view_.host_of(rank);
  if (host == view_.host_of(own_rank_)) return false;
  int engaged = 0;
  for (const auto& [other, edge] : edges_) {
    if (now >= edge.engaged_until) continue;
    if (view_.host_of(other) == host) return other == rank;
    ++engaged;
  }
  return engaged < kMostEngaged;
}

void PeerTable::engage(Identity peer, bool lasting, Time patient_until, Time now) {
  if (!is_peer(peer)) return;
  const Rank rank = peer.rank;
  if (!framed_[rank] && patient_until > now) first_frames_[rank].await(patient_until, now);
  if (lasting && view_.host_of(rank) != view_.host_of(own_rank_)) kept_warm_[view_.host_of(rank)] = rank;
  if (!room_to_engage(rank, now)) return;

  PeerState& edge = to(rank, now);
  if (!edge.watched(now)) edge.counts_from = now;
  if (!edge.guards(now) && !edge.ever_heard() && !framed_[rank]) {
    edge.counts_from = std::max(edge.counts_from, patient_until);
    edge.first_contact.await(patient_until, now);
  }
  edge.engaged_until = std::max(edge.engaged_until, lasting ? kNever : now + timing_.linger);
}

void PeerTable::heard(Identity peer, Time when) {
  if (!is_peer(peer)) return;
  framed_[peer.rank] = true;
  if (const auto found = first_frames_.find(peer.rank); found != first_frames_.end()) found->second.hear(when, timing_);
  PeerState* edge = find(peer);
  if (!edge) return;
  edge->hear(when, timing_);
  if (when > edge->stall.since) edge->stall = {};
}

void PeerTable::stalled(Identity peer, Stall stall, Time now) {
  if (!is_peer(peer) || (!find(peer) && edges_.size() >= kMostEdges)) return;
  if (const auto found = first_frames_.find(peer.rank); found != first_frames_.end())
    stall.since = std::max(stall.since, found->second.deadline() - timing_.timeout);
  if (stall.since > now) return;
  PeerState& edge = to(peer.rank, now);
  edge.stall = stall;
  edge.stall_reported = now;
}

void PeerTable::excuse(Duration absence) {
  for (auto& [rank, edge] : edges_)
    if (view_.host_of(rank) != view_.host_of(own_rank_)) edge.counts_from = edge.quiet_since() + absence;
}

std::vector<Rank> PeerTable::take_cooling(Time now) {
  if (now < next_warming_) return {};
  next_warming_ = now + timing_.warm;
  std::erase_if(first_frames_, [&](const auto& entry) { return entry.second.deadline() + timing_.linger < now; });
  std::vector<Rank> cooling;
  for (const auto& [host, rank] : kept_warm_)
    if (view_.living(rank) && !edges_.contains(rank)) cooling.push_back(rank);
  return cooling;
}

}  // namespace halyard
