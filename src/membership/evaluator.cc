#include "membership/evaluator.h"

#include <algorithm>
#include <set>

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
  if (!vector_.congestion_explains(now - timing_.recent, now)) uncongested_at_ = now;
  const bool missed = misses_majority(now);
  if (missed) majority_missed_at_ = now;
  if ((!majority || missed) && vector_.listened(now) >= timing_.round_trip) reports_.report_no_quorum(own_rank_, now);
  const bool cut_off = remote == 0 ? vector_.listened(now) >= timing_.heal_grace : lost_remote > remote / 2;
  if (cut_off && !vector_.quorum_since(now - timing_.suspect_after)) peers_.add_gossip_partners(now);
}

// Whether the observers that have just fallen silent leave no majority. The vector would take a second more to show it.
bool Evaluator::misses_majority(Time now) const {
  const Time lately = now - timing_.deaf_after;
  if (!vector_.alerted(now) || vector_.congested(now) || awake_since_ > lately) return false;
  std::set<HostIndex> missed;
  for (const auto& [rank, peer] : peers_)
    if (peer.fixed && peer.ever_heard() && vector_.host_alive(view_.host_of(rank)) < lately)
      missed.insert(view_.host_of(rank));
  return !missed.empty() && !vector_.is_quorum([&](HostIndex host) { return !missed.contains(host); });
}

// Whether a cut between this process and the peer holds up some call, so that one of the two must be evicted.
bool Evaluator::needs(const PeerState& peer, Time now) const {
  const HostIndex host = view_.host_of(peer.id.rank);
  if (host == view_.host_of(own_rank_)) return true;
  // The final barrier can go round a cut, unless a rank is missing. The intact groups then meet on their own trees.
  if (finalizing()) return view_.living_count() < view_.size() && peers_.needs(peer.id, now);
  return (peers_.needs(peer.id, now) && !peer.has_released_us) || stalled_since(peer, now) != kNever;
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
  vector_.ask_about(view_.host_of(rank), now);
  if (!view_.all_vote()) ask_about_unobserved(view_.host_of(rank), now);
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

// A host that has failed together with all its observers is suspected by nobody.
void Evaluator::ask_about_unobserved(HostIndex suspect, Time now) {
  const auto is_in_doubt = [&](HostIndex host) {
    return vector_.is_gossiped(host) && vector_.host_alive(host) <= now - timing_.suspect_after;
  };
  for (const HostIndex host : first_neighbours(view_, suspect))
    if (std::ranges::all_of(first_neighbours(view_, host), is_in_doubt)) vector_.ask_about(host, now);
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
         !reports_.any_within(host);
}

bool Evaluator::has_timed_silence(const PeerState& peer, Time now) const {
  const Duration span = timing_.silent_after;
  const HostIndex host = view_.host_of(peer.id.rank);
  return peer.observes(now) && peer.counts_from <= now && vector_.is_missed_since(host, now - span, now) &&
         peer.suspicion && peer.suspicion->began <= now - timing_.round_trip && peer.quiet_since() <= now - span &&
         quorum_has_answered(std::max(peer.quiet_since(), vector_.host_alive(host)));
}

bool Evaluator::host_is_silent(const PeerState& peer, Time now) const {
  const HostIndex host = view_.host_of(peer.id.rank);
  const auto silent = [&](HostIndex other) { return vector_.is_missed_since(other, now - timing_.silent_after, now); };
  if (!peer.observes(now) || !silent(host) || peer.counts_from > now) return false;
  if (peer.ever_heard() || peer.quiet_since() <= now - timing_.silent_after) return has_timed_silence(peer, now);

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
  return peer.suspicion && has_stalled_for(timing_.stalled_after, peer, now) &&
         !vector_.congestion_explains(peer.stall.since, now) && needs(peer, now);
}

bool Evaluator::has_conclusive_stall(Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) { return stall_is_conclusive(entry.second, now); });
}

bool Evaluator::is_end_of_stall(Time now) const {
  const auto is_stalled = [&](const auto& entry) {
    return stalled_since(entry.second, now) != kNever && view_.host_of(entry.first) != view_.host_of(own_rank_);
  };
  const auto is_data_peer = [&](Rank rank) { return peers_.needs({rank}, now); };
  return std::ranges::any_of(peers_, is_stalled) || std::ranges::any_of(reports_.accusers_of(own_rank_), is_data_peer);
}

// The same for a process that only waits. The peer ran while it failed to answer many probes, and has gone silent
// since.
bool Evaluator::silence_is_conclusive(const PeerState& peer, Time now) const {
  const Time quiet = peer.evictably_quiet_since();
  const HostIndex host = view_.host_of(peer.id.rank);
  return peer.suspicion && quiet <= now - timing_.stalled_after && peer.ever_heard() &&
         peer.unanswered >= thresholds::kLeastUnanswered && !vector_.congestion_explains(quiet, now) &&
         needs(peer, now) && vector_.host_alive(host) >= quiet + timing_.probe_after &&
         vector_.has_fallen_silent(host, now);
}

bool Evaluator::partition_is_confirmed(const PeerState& peer, Time now) const {
  if (stall_is_conclusive(peer, now) || silence_is_conclusive(peer, now)) return true;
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

// The other end may have been cut off from everyone in the last half second. If this process went all the same, that
// side would never hear of it, and both might be left without a majority. So it goes only once that end has been heard
// again, unless news of everyone is slow. The other end's own verdict does not wait, since it gets out only if that end
// is in touch.
bool Evaluator::awaits_winner(Rank winner, Suspicion& suspicion, Time now) const {
  if (vector_.congested(now) || reports_.lacks_quorum(view_.host_of(own_rank_), now)) return false;
  suspicion.lost_at = std::min(suspicion.lost_at, now);
  const Time since = suspicion.lost_at - timing_.tick;
  return vector_.host_alive(view_.host_of(winner)) < since &&
         (now < suspicion.lost_at + timing_.confirmation || vector_.quorum_since(since));
}

Evaluator::Decision Evaluator::decide(Time now) {
  Decision decision;
  auto& [verdicts, evictions] = decision;
  if (quorum_since_ > now - timing_.heal_grace) return decision;
  const auto fail_machine_of = [&](Rank rank, halyard_cause cause) {
    for (const Rank lost : view_.ranks_on(view_.host_of(rank)))
      if (view_.living(lost)) decision.verdicts.push_back({{lost}, cause});
  };
  for (auto& [rank, peer] : peers_) {
    if (host_is_silent(peer, now)) {
      fail_machine_of(rank, HALYARD_CAUSE_SILENT);
    } else if (rank_is_silent(peer, now)) {
      verdicts.push_back({peer.id, HALYARD_CAUSE_SILENT});
    } else if (partition_is_confirmed(peer, now)) {
      const Rank loser = reports_.loser(own_rank_, rank, now);
      const bool heartbeats_pass = peer.heard_at > now - timing_.suspect_after;
      if (loser == own_rank_ && !heartbeats_pass && peer.suspicion && awaits_winner(rank, *peer.suspicion, now))
        continue;
      verdicts.push_back({{loser}, HALYARD_CAUSE_UNREACHABLE});
      // A machine that passes data to few others goes whole, or each of its ranks would stall somebody in turn.
      const HostIndex losing = view_.host_of(loser);
      const HostIndex winning = view_.host_of(loser == rank ? own_rank_ : rank);
      const bool is_in_minority = reports_.has_lost_most_hosts(losing) && !reports_.has_lost_most_hosts(winning);
      if (heartbeats_pass && (is_in_minority || reports_.lacks_quorum(losing, now)) &&
          !reports_.lacks_quorum(winning, now))
        fail_machine_of(loser, HALYARD_CAUSE_UNREACHABLE);
      evictions.push_back({.peer = rank, .loser = loser, .heartbeats_passed = heartbeats_pass});
    }
  }
  return decision;
}

void Evaluator::note_reports(const Datagram& heartbeat) {
  const Tick sent = clock_.tick_of(heartbeat.header.stamp);
  for (const PartitionReport& report : heartbeat.reports)
    if (report.kind == PartitionReport::Kind::kUnreachable && report.target != report.reporter &&
        view_.host_of(report.target) != view_.host_of(own_rank_))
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
  Time last_lost = kLongAgo;
  std::set<HostIndex> lost;
  for (const auto& [rank, peer] : peers_) {
    if (!peer.fixed || view_.host_of(rank) == view_.host_of(own_rank_)) continue;
    outlived += peer.heard_at > overdue->silent_since + timing_.heartbeat;
    heard += peer.heard_at > lately;
    if (peer.heard_at > lately) continue;
    last_lost = std::max(last_lost, peer.heard_at);
    if (peer.heard_at > overdue->silent_since + timing_.heartbeat) lost.insert(view_.host_of(rank));
  }
  // One host may only have paused. The caller then gets an early answer.
  if (lost.size() == 1 && last_lost > now - timing_.longest_pause && majority_missed_at_ == now) return std::nullopt;
  // Those observers are the ones that are cut off, if a majority has been heard since.
  if (vector_.quorum_since(last_lost + timing_.deaf_after)) return std::nullopt;
  return 2 * heard < outlived ? std::optional(overdue->process) : std::nullopt;
}

// One fault alone has led to a verdict before this, unless a link is full. So the evidence must be as direct as for
// that verdict: this process has asked the peer in vain, or it has seen its own observers leave it without a majority.
std::vector<Identity> Evaluator::overdue_for_callers(Time now) const {
  std::vector<Identity> overdue;
  if (!vector_.alerted(now) || awake_since_ > now - timing_.deaf_after || finalizing()) return overdue;
  const Time since = now - timing_.answer_due;
  // A cut that heals looks like congestion too, but a full link would have shown early in the silence, or just before.
  if (uncongested_at_ < since + timing_.recent) return overdue;
  const auto add_from_machine_of = [&](Rank rank, FunctionRef<bool(Identity)> is_chosen) {
    for (const Rank other : view_.ranks_on(view_.host_of(rank)))
      if (other != own_rank_ && view_.living(other) && (other == rank || is_chosen({other})))
        overdue.push_back({other});
  };
  const auto has_heard_host = [&](HostIndex host) {
    return host == view_.host_of(own_rank_) || std::ranges::any_of(peers_, [&](const auto& entry) {
             return view_.host_of(entry.first) == host && entry.second.heard_at > now - timing_.suspect_after;
           });
  };
  for (const auto& [rank, peer] : peers_) {
    if (!peer.suspicion || !peer.ever_heard() || peer.evictably_quiet_since() > since ||
        peer.unanswered < thresholds::kLeastUnanswered || !needs(peer, now))
      continue;
    const Time healed = now - timing_.heal_grace;
    if (quorum_since_ != kNever && quorum_since_ > healed && vector_.host_alive(view_.host_of(rank)) > healed) continue;
    const bool whole_host = !has_heard_host(view_.host_of(rank)) && vector_.has_fallen_silent(view_.host_of(rank), now);
    add_from_machine_of(rank, [&](Identity other) { return whole_host && peers_.needs(other, now); });
  }
  if (majority_missed_at_ < now - timing_.round_trip) return overdue;
  for (const Identity process : pending_.silent_since(since)) {
    const bool whole_host = vector_.host_alive(view_.host_of(process.rank)) <= since + timing_.heartbeat;
    add_from_machine_of(process.rank, [&](Identity) { return whole_host; });
  }
  return overdue;
}

bool Evaluator::troubled_for(Duration span, Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) { return trouble_since(entry.second, now) <= now - span; });
}

Identity Evaluator::least_in_touch() const {
  const auto in_touch = [&](Rank rank) {
    const bool counts = rank != own_rank_ && !view_.has_stopped({rank}) && view_.votes(view_.host_of(rank));
    return counts ? vector_.in_touch(view_.host_of(rank)) : kNever;
  };
  Rank least = 0;
  for (Rank rank = 1; rank < view_.size(); ++rank)
    if (in_touch(rank) < in_touch(least)) least = rank;
  return {least};
}

std::optional<Identity> Evaluator::missing_from_quorum(Duration span, Time now) const {
  // A caller that passes a shorter span already has other evidence, so the poll is shortened by the same amount.
  const Duration quorum_poll = timing_.quorum_poll - (timing_.no_quorum_after - span);
  // With no voters, the rest stay until some trouble has outlasted a short pause. Nobody can say whose it is, so all
  // go.
  const Duration polled = vector_.does_without_voters() ? vector_.raised_for(now) : vector_.listened(now);
  if (polled < quorum_poll || vector_.quorum_since(now - span)) return std::nullopt;
  const auto missed = [&](Rank rank, Duration within) {
    return view_.living(rank) && vector_.is_missed_since(view_.host_of(rank), now - within, now);
  };
  for (const auto& [rank, peer] : peers_)
    if (peer.ever_heard() && peer.heard_at < now - timing_.recent && missed(rank, timing_.recent)) return peer.id;
  // A host that nobody here observes may be on this side, and only out of the gossip's reach.
  for (const Identity reported : pending_.silent_since(now - timing_.recent))
    if (missed(reported.rank, timing_.recent)) return reported;
  for (Rank rank = 0; rank < view_.size(); ++rank)
    if (missed(rank, span)) return Identity{rank};
  for (const Rank rank : view_.unstopped())
    if (rank != own_rank_) return Identity{rank};
  return std::nullopt;
}

}  // namespace halyard
