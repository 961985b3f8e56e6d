// What membership sends, and when.
#include <algorithm>

#include "base/digest.h"
#include "membership/membership.h"

namespace halyard {

using Kind = Datagram::Kind;

Datagram Membership::draft(Kind kind, Time now) const {
  return {.header = {.kind = kind,
                     .depth = graph_digest_ == view_.digest() ? depth_ : uint8_t{0},
                     .from = self_,
                     .stamp = clock_.stamp(now),
                     .alert_until = vector_.alert_until(),
                     .congested_until = vector_.congested_until(),
                     .digest = view_.digest(),
                     .log_size = view_.log_size()}};
}

void Membership::send(Datagram& datagram, Identity to, bool urgent) {
  datagram.header.to = to;
  if (peers_.has_released(to.rank)) datagram.header.flags |= Datagram::kReleased;
  const PeerState* peer = peers_.find(to);
  datagram.header.echo = peer ? std::max(peer->stamp, Duration::zero()) : Duration::zero();
  outgoing_.push_back({view_.endpoint(to.rank), datagram.encode(), urgent});
}

void Membership::send_failure_notice(Identity to, std::vector<Verdict> verdicts, uint8_t flags, Time now) {
  Datagram notice = draft(Kind::kFailureNotice, now);
  notice.header.flags = flags;
  notice.verdicts = std::move(verdicts);
  if (rival_) notice.standings = {{self_, Standing::Kind::kExited, *rival_}};
  send(notice, to);
}

void Membership::send_probe(Identity to, uint8_t flags, Time now) {
  Datagram probe = draft(Kind::kProbe, now);
  probe.header.flags = flags;
  send(probe, to);
}

void Membership::probe_route(Identity process, Time now) {
  if (is_member() && open_routes_.ask(view_.endpoint(process.rank), now)) send_probe(process, Datagram::kAnswerMe, now);
}

// The probes begin only once the contact is late, so that much of the time before the first answer counts too.
Time Membership::route_open_since(Identity process, Time now) const {
  const Time since = open_routes_.open_since(view_.endpoint(process.rank), now);
  return since == kNever ? kNever : since - timing_.pause_gap;
}

void Membership::repeat_outgoing() {
  const std::vector<Outgoing> once = outgoing_;
  for (int copies = 1; copies < kFinalMessageCopies; ++copies)
    outgoing_.insert(outgoing_.end(), once.begin(), once.end());
}

// A cut loses every datagram and a full queue only some, but heartbeats are too few to tell which is happening. So a
// peer that others still hear is probed hundreds of times before anyone is evicted. The probes are spread out, because
// a full queue drops a whole burst together.
void Membership::send_fast_probes(Time now) {
  next_fast_probe_ = kNever;
  for (const auto& [rank, peer] : peers_) {
    if (!peer.partitioned() || peer.evictably_quiet_since() > now - timing_.suspect_after) continue;
    send_probe(peer.id, Datagram::kAnswerMe, now);
    next_fast_probe_ = now + jittered(timing_.fast_probe, mix(self_.rank, rank, now.time_since_epoch().count()));
  }
}

// Under congestion, lost heartbeats followed by a short pause could add up to a verdict. So a peer whose heartbeat is
// missing is probed at once. So is a peer that some call may be waiting for, on any network.
void Membership::send_makeup_probes(Time now) {
  next_makeup_probe_ = kNever;
  const auto is_missed = [&](Time heard, Duration after) {
    return heard <= now - after && heard > now - timing_.suspect_after;
  };
  for (const auto& [rank, peer] : peers_) {
    if (view_.host_of(rank) == mine_.host) continue;
    // For an observer, data does not count, as it is not gossiped. An idle data peer has had one probe to answer.
    if (!(peer.fixed && vector_.congested(now) && is_missed(peer.read_at, timing_.makeup_probe_after)) &&
        !(timing_.enforced && is_missed(peer.heard_at, timing_.probe_after + timing_.heartbeat) &&
          peers_.needs(peer.id, now)))
      continue;
    send_probe(peer.id, Datagram::kAnswerMe, now);
    next_makeup_probe_ = now + jittered(timing_.makeup_probe, mix(self_.rank, rank, now.time_since_epoch().count()));
  }
}

void Membership::probe_witnesses(Time now) {
  witnesses_.update(now);
  const std::vector<Rank> ranks = witnesses_.ranks();
  for (const Rank rank : ranks) send_probe({rank}, Datagram::kAnswerMe, now);
  if (!ranks.empty()) reports_.report_missed_witnesses(self_.rank, witnesses_.missed(now), now);
}

bool Membership::withholds_log_from(const PeerState& peer) const {
  return unconfirmed_.awaits_own_eviction() && view_.host_of(peer.id.rank) == mine_.host;
}

Time Membership::log_due(const PeerState& peer) const {
  return withholds_log_from(peer) ? kNever : peer.log_sync.due(view_);
}

bool Membership::lacks_confirmations(const PeerState& peer, Time now) const {
  return peer.gossips(now) && peer.confirmations_sent != unconfirmed_.edition();
}

void Membership::send_due(bool heartbeat, bool urgent, Time now) {
  const size_t sent_before = outgoing_.size();
  if (heartbeat) probe_witnesses(now);
  std::vector<Datagram> alert_data = heartbeat ? draft_alert_data(now) : std::vector<Datagram>();
  if (!unconfirmed_.empty()) alert_data.emplace_back(draft(Kind::kHeartbeat, now)).informed = unconfirmed_.informed();
  for (auto& [rank, peer] : peers_) send_to_peer(peer, heartbeat, urgent, alert_data, now);
  for (const Rank rank : peers_.take_keep_warm_due(now)) send_probe({rank}, Datagram::kAnswerMe, now);
  if (heartbeat) notify_failed_peers(now);
  if (!heartbeat && outgoing_.size() > sent_before) next_flush_ = limiter_.after_flush(now);
}

void Membership::send_to_peer(PeerState& peer, bool heartbeat, bool urgent, std::span<const Datagram> alert_data,
                              Time now) {
  const bool owed = std::exchange(peer.owed_answer, false);
  const bool missed = heartbeat && (!peer.ever_heard() || now - peer.heard_at >= timing_.probe_after);
  const uint8_t ask = missed ? Datagram::kAnswerMe : 0;
  peer.unanswered += missed && peer.suspicion;
  const bool gossips = peer.gossips(now);
  const bool confirms = lacks_confirmations(peer, now);
  const bool due = gossips ? heartbeat || confirms || log_due(peer) <= now : missed && timing_.enforced;
  if (!due && !owed) return;
  if (confirms) peer.confirmations_sent = unconfirmed_.edition();
  gossips ? send_heartbeat(peer, ask, heartbeat, urgent || owed || missed || confirms, alert_data, now)
          : send_probe(peer.id, ask, now);
}

// The heartbeat vector and the partition reports, which are the same for every peer. Empty if there is no alert.
std::vector<Datagram> Membership::draft_alert_data(Time now) {
  vector_.forget_old(now);
  reports_.forget_old(now);
  if (!vector_.alerted(now)) return {};

  vector_.note_alive(self_.rank, clock_.stamp(now));
  for (const auto& [rank, peer] : peers_)
    if (peer.stamp >= Duration::zero()) vector_.note_alive(rank, peer.stamp);
  const Datagram blank = draft(Kind::kHeartbeat, now);
  std::vector<Datagram> alert_data = vector_.copy_onto(blank);
  reports_.copy_to(alert_data, blank);
  return alert_data;
}

void Membership::send_heartbeat(PeerState& peer, uint8_t flags, bool periodic, bool urgent,
                                std::span<const Datagram> alert_data, Time now) {
  if (peer.wants_gossip(now)) flags |= Datagram::kWantsGossip;
  if (unconfirmed_.empty()) flags |= Datagram::kConfirmed;
  const auto post = [&](Datagram& datagram) {
    datagram.header.flags = flags;
    datagram.header.log_acked = peer.log_sync.received();
    send(datagram, peer.id, urgent || datagram.header.log_next > 0);
  };
  const bool one_at_least = alert_data.empty() || (periodic && peer.log_sync.may_send(view_));
  for (int sent = 0;
       sent < thresholds::kMostLogDatagramsAtOnce && ((sent == 0 && one_at_least) || log_due(peer) <= now); ++sent) {
    Datagram heartbeat = draft(Kind::kHeartbeat, now);
    if (!withholds_log_from(peer)) peer.log_sync.fill(heartbeat, view_, timing_, limiter_.resend(now), now);
    post(heartbeat);
  }
  for (Datagram datagram : alert_data) post(datagram);
}

// `first`, and the verdicts on the other ranks of its host. Some ranks have no remote observers, so when a whole host
// is evicted they can learn of it only from the others there.
std::vector<Verdict> Membership::verdicts_on_host(const Verdict& first) const {
  std::vector<Verdict> verdicts{first};
  for (const Rank rank : view_.ranks_on(view_.host_of(first.process.rank))) {
    if (rank == first.process.rank || verdicts.size() == Datagram::kMostVerdicts) continue;
    if (const auto verdict = view_.verdict_on({rank})) verdicts.push_back(*verdict);
  }
  return verdicts;
}

void Membership::notify_failed_peers(Time now) {
  std::erase_if(failed_peers_, [&](const FailedPeer& failed) { return now >= failed.until; });
  for (const auto& [process, until] : failed_peers_)
    if (const auto verdict = view_.verdict_on(process))
      send_failure_notice(process, verdicts_on_host(*verdict), 0, now);
}

void Membership::send_leave_messages(Time now) {
  const auto untold = [&](const PeerState& peer) {
    return peer.gossips(leave_until_ - timing_.leave_period) && !peer.knows_job_is_over;
  };
  const bool done =
      now >= leave_until_ || std::ranges::none_of(peers_, [&](const auto& entry) { return untold(entry.second); });
  if (done) {
    next_heartbeat_ = kNever;
    if (std::exchange(leaving_, false)) events_.emplace_back(Gone{});
  } else if (now >= next_heartbeat_) {
    next_heartbeat_ = now + (phase_ == Phase::kOver ? timing_.fast_heartbeat : timing_.resend);
    const uint8_t flags = phase_ == Phase::kOver ? uint8_t{Datagram::kAnswerMe} : leave_flags_;
    for (const auto& [rank, peer] : peers_)
      if (untold(peer)) send_failure_notice(peer.id, leave_verdicts_, flags, now);
  }
}

}  // namespace halyard
