#include "membership/evaluator.h"

#include <algorithm>

#include "membership/observer_graph.h"

namespace halyard {

Time Evaluator::stalled_since(const PeerState& peer, Time now) const {
  return now - peer.stall_reported < timing_.round_trip ? peer.stall.since : kNever;
}

Time Evaluator::trouble_since(const PeerState& peer, Time now) const {
  return std::min(peer.monitored(now) ? peer.quiet_since() : kNever, stalled_since(peer, now));
}

void Evaluator::suspect(Time now) {
  const HostIndex own_host = view_.host_of(own_rank_);
  int remote = 0;
  int lost_remote = 0;
  for (auto& [rank, peer] : peers_) {
    const Time since = trouble_since(peer, now);
    if (since <= now - timing_.suspect_after)
      follow_suspicion(peer, since, now);
    else if (std::exchange(peer.suspicion, std::nullopt))
      pending_.note_heard(peer.id);
    const HostIndex host = view_.host_of(rank);
    if (!peer.fixed || host == own_host) continue;
    ++remote;
    // An observer that no longer receives anything can still be heard, but has no news of other hosts to pass on.
    lost_remote += peer.suspicion || reports_.any_between(own_host, host);
  }

  pending_.update(now);

  const bool majority = vector_.alerted(now) && vector_.quorum_since(now - timing_.recent);
  quorum_since_ = majority ? std::min(quorum_since_, now) : kNever;
  if (!majority && vector_.listened(now) >= timing_.round_trip) reports_.report_no_quorum(own_rank_, now);
  const bool cut_off = remote == 0 ? vector_.listened(now) >= timing_.heal_grace : lost_remote > remote / 2;
  if (cut_off && !vector_.quorum_since(now - timing_.suspect_after)) peers_.add_gossip_partners(now);
}

// Whether a cut between this process and the peer holds up some call, so that one of the two must be evicted.
bool Evaluator::needs(const PeerState& peer, Time now) const {
  const HostIndex host = view_.host_of(peer.id.rank);
  if (host == view_.host_of(own_rank_)) return true;
  // The final barrier can go round a cut, unless a rank is missing. The intact groups then meet on their own trees.
  if (finalizing()) return view_.living_count() < view_.size() && peers_.needs(peer.id, now);
  return peers_.needs(peer.id, now) || stalled_since(peer, now) != kNever;
}

bool Evaluator::finalize_is_blocked(Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const PeerState& peer = entry.second;
    if (!peer.ever_heard()) return now >= finalizing_since_ + timing_.timeout;
    return peer.suspicion && last_alive(peer) >= peer.suspicion->began + timing_.round_trip;
  });
}

void Evaluator::follow_suspicion(PeerState& peer, Time since, Time now) {
  const Rank rank = peer.id.rank;
  Suspicion& suspicion = peer.suspicion ? *peer.suspicion : peer.suspicion.emplace(Suspicion{now});
  vector_.raise_alert(clock_.stamp(now) + timing_.alert, now);
  const bool local = view_.host_of(rank) == view_.host_of(own_rank_);  // no network route is involved
  if (local || now >= peer.first_contact.deadline() || stalled_since(peer, now) != kNever)
    reports_.report_unreachable(own_rank_, rank, now);

  // A rank is probed only if its host is alive. If the whole host is silent, the host's entry in the heartbeat vector
  // says so, and a probe for each of its ranks would only make the heartbeats larger.
  if (vector_.host_alive(view_.host_of(rank)) > since + timing_.round_trip) {
    vector_.probe_indirectly(rank, now);
    suspicion.probed_indirectly = std::min(suspicion.probed_indirectly, now);
  }
  const bool partitioned = needs(peer, now) && last_alive(peer) >= since + timing_.partition_after;
  suspicion.partitioned = partitioned ? std::min(suspicion.partitioned, now) : kNever;
  follow_pauses(peer, suspicion);
  if (peer.ever_heard()) pending_.note_own_suspicion(peer.id, std::max(peer.quiet_since(), last_alive(peer)), now);
}

void Evaluator::follow_pauses(const PeerState& peer, Suspicion& suspicion) const {
  const Time alive = last_alive(peer);
  if (alive > suspicion.last_seen + timing_.pause_gap) suspicion.reappeared = alive;
  suspicion.last_seen = std::max(suspicion.last_seen, alive);

  const Time earliest = std::max(peer.stall.since, suspicion.reappeared);
  if (peer.stall.proven_from == kNever || peer.stall.proven_from < earliest)
    suspicion.run = {};
  else if (suspicion.run.from < earliest)
    suspicion.run = {peer.stall.proven_from, peer.stall_reported};
}

// Whether a majority has been heard from late enough to have answered a probe for the silent peer. A process that is
// itself cut off must not take the lack of answers for agreement.
bool Evaluator::quorum_has_answered(Time last_heard) const { return vector_.quorum_since(answerable_from(last_heard)); }

// Whether the rank's own host is alive and reports no local rank missing. Its ranks monitor each other directly, so
// this protects the rank from a remote observer whose indirect probe was never delivered.
bool Evaluator::host_confirms_alive(Rank rank, Time last_heard) const {
  const HostIndex host = view_.host_of(rank);
  return host != view_.host_of(own_rank_) && vector_.host_alive(host) >= answerable_from(last_heard) &&
         !reports_.any_within(host) && view_.on_one_machine(host);
}

bool Evaluator::host_is_silent(const PeerState& peer, Time now) const {
  const HostIndex host = view_.host_of(peer.id.rank);
  const auto silent = [&](HostIndex other) { return vector_.host_alive(other) <= now - timing_.silent_after; };
  if (!peer.observes(now) || !silent(host) || peer.counts_from > now) return false;
  if (peer.ever_heard() || peer.quiet_since() <= now - timing_.silent_after)
    return peer.suspicion && peer.suspicion->began <= now - timing_.round_trip &&
           peer.quiet_since() <= now - timing_.silent_after &&
           quorum_has_answered(std::max(peer.quiet_since(), vector_.host_alive(host)));

  // This process became an observer only when the ring closed over another failed host. If all of the host's original
  // observers failed with it, no one else has timed its silence, so the heartbeat vector has to do.
  return vector_.listened(now) >= timing_.quorum_poll && quorum_since_ <= now - timing_.round_trip &&
         std::ranges::all_of(first_neighbours(view_, host), silent);
}

bool Evaluator::rank_is_silent(const PeerState& peer, Time now) const {
  const Time last_heard = std::max(peer.quiet_since(), last_alive(peer));
  return peer.observes(now) && peer.suspicion && peer.suspicion->probed_indirectly <= now - timing_.round_trip &&
         last_heard <= now - timing_.silent_after && quorum_has_answered(last_heard) &&
         !host_confirms_alive(peer.id.rank, last_heard);
}

// A stall counts only if it was still being reported when it reached the limit.
bool Evaluator::has_stalled_for(Duration limit, const PeerState& peer, Time now) const {
  return stalled_since(peer, now) <= peer.stall_reported - limit;
}

// No short pause explains such a stall unless a link is congested too. So it is enough whether or not the peer's host
// is still heard, which matters when the cut goes on to take one of the two hosts from everyone.
bool Evaluator::stall_is_conclusive(const PeerState& peer, Time now) const {
  return peer.suspicion && has_stalled_for(timing_.stalled_after, peer, now) && !vector_.congested(now) &&
         needs(peer, now);
}

bool Evaluator::has_conclusive_stall(Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) { return stall_is_conclusive(entry.second, now); });
}

bool Evaluator::partition_is_confirmed(const PeerState& peer, Time now) const {
  if (stall_is_conclusive(peer, now)) return true;
  if (!peer.suspicion || peer.suspicion->partitioned > now - timing_.round_trip) return false;
  // The peer must have been alive while it was being probed. One that has paused since could not have answered.
  if (last_alive(peer) < std::max(now - timing_.recent, peer.suspicion->partitioned + timing_.least_probing))
    return false;
  const Time quiet = peer.evictably_quiet_since();
  const bool long_quiet = quiet <= now - timing_.evict_after && peer.unanswered >= thresholds::kLeastUnanswered;
  if (!vector_.congested(now)) return long_quiet;

  const Time probed_from = std::max(quiet + timing_.partition_after, peer.suspicion->reappeared);
  return (long_quiet && last_alive(peer) >= probed_from + timing_.congested_probing) ||
         (has_stalled_for(timing_.congested_stalled_after, peer, now) && last_alive(peer) >= peer.suspicion->run.until);
}

Evaluator::Decision Evaluator::decide(Time now) const {
  Decision decision;
  auto& [verdicts, evictions] = decision;
  if (quorum_since_ > now - timing_.heal_grace) return decision;
  for (const auto& [rank, peer] : peers_) {
    if (host_is_silent(peer, now)) {
      for (const Rank lost : view_.ranks_on(view_.host_of(rank)))
        if (view_.living(lost) && same_machine(view_.endpoint(lost), view_.endpoint(rank)))
          verdicts.push_back({view_.holder(lost), HALYARD_CAUSE_SILENT});
    } else if (rank_is_silent(peer, now)) {
      verdicts.push_back({peer.id, HALYARD_CAUSE_SILENT});
    } else if (partition_is_confirmed(peer, now)) {
      const Rank loser = reports_.loser(own_rank_, rank, now);
      verdicts.push_back({view_.holder(loser), HALYARD_CAUSE_UNREACHABLE});
      evictions.push_back(
          {.peer = rank, .loser = loser, .heartbeats_passed = peer.heard_at > now - timing_.suspect_after});
    }
  }
  return decision;
}

void Evaluator::note_reports(const Datagram& heartbeat) {
  const Tick sent = clock_.tick_of(heartbeat.header.stamp);
  for (const PartitionReport& report : heartbeat.reports)
    if (report.kind == PartitionReport::Kind::kUnreachable && reports_.is_current(report) &&
        report.target != report.reporter && view_.host_of(report.target) != view_.host_of(own_rank_))
      pending_.note_report(report.target, clock_.start_of(sent - report.made));
}

// The evidence must be direct, because in a large job that is short of processor time every verdict is late and every
// heartbeat vector is old. Observers that fell silent together with the suspect belong to the first fault.
std::optional<Identity> Evaluator::verdict_out_of_reach(Time now) const {
  const Time lately = now - timing_.deaf_after;
  const std::optional<PendingVerdicts::Overdue> overdue = pending_.overdue(now);
  if (!overdue || awake_since_ > lately || vector_.quorum_since(lately)) return std::nullopt;
  int outlived = 0;
  int heard = 0;
  for (const auto& [rank, peer] : peers_) {
    if (!peer.fixed || view_.host_of(rank) == view_.host_of(own_rank_)) continue;
    outlived += peer.heard_at > overdue->silent_since + timing_.heartbeat;
    heard += peer.heard_at > lately;
  }
  return 2 * heard < outlived ? std::optional(overdue->process) : std::nullopt;
}

bool Evaluator::troubled_for(Duration span, Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) { return trouble_since(entry.second, now) <= now - span; });
}

std::optional<Identity> Evaluator::missing_from_quorum(Duration span, Time now) const {
  // A caller that passes a shorter span already has other evidence, so the poll is shortened by the same amount.
  const Duration quorum_poll = timing_.quorum_poll - (timing_.no_quorum_after - span);
  if (vector_.listened(now) < quorum_poll || vector_.quorum_since(now - span)) return std::nullopt;
  const auto missed = [&](Rank rank, Duration within) {
    return view_.living(rank) && vector_.host_alive(view_.host_of(rank)) < now - within;
  };
  for (const auto& [rank, peer] : peers_)
    if (peer.ever_heard() && missed(rank, timing_.recent)) return peer.id;
  for (Rank rank = 0; rank < view_.size(); ++rank)
    if (missed(rank, span)) return view_.holder(rank);
  return std::nullopt;
}

}  // namespace halyard
