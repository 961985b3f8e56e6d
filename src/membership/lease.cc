#include "membership/lease.h"

#include <algorithm>

#include "membership/observer_graph.h"

namespace halyard {

// While the job forms, an observer may not have started. But one that an exit has brought in, on a host that has been
// heard before, must not hide that this host is now out of touch.
Time Lease::excused_until(const PeerState& peer) const {
  const HostIndex host = view_.host_of(peer.id.rank);
  if (!view_.first_verdict() || !view_.votes(host) || vector_.in_touch(host) < clock_.start_of(0))
    return peer.counts_from;
  return std::min(peer.counts_from, vector_.in_touch(host));
}

// With no alert there is no heartbeat vector, and the observers stand for the majority: each of them hears all of its
// own, or it would have raised the alert.
void Lease::renew(bool formed, Time now) {
  began_at_ = std::min(began_at_, now);
  Time observers = now;
  Time excused_observers = now;  // as if each had been in touch when its silence began to count
  for (const auto& [rank, peer] : peers_) {
    if (!peer.fixed) continue;
    observers = std::min(observers, std::max(peer.in_touch_at, formed ? kLongAgo : excused_until(peer)));
    excused_observers = std::min(excused_observers, std::max(peer.in_touch_at, peer.counts_from));
  }
  const bool stale = std::min(excused_observers, std::max(since_, began_at_)) <= now - timing_.recent;
  // Without voters, an alert that lasts ends every process, so none is kept up for the sake of the failed.
  const bool has_voters = !vector_.does_without_voters();
  if ((!view_.unstopped().empty() && has_voters) || (timing_.enforced && (stale || is_in_question())))
    vector_.raise_alert(clock_.stamp(now) + timing_.alert, now);

  // They also stand for a majority that has yet to start, but not for one that has been in touch and is now lost.
  const auto awaits_majority = [&] {
    return !formed && view_.only_exits() && !vector_.quorum_in_touch_since(std::max(began_at_, now - timing_.linger));
  };
  Time evidence = !vector_.alerted(now) || !has_voters || awaits_majority() ? observers : kLongAgo;
  if (vector_.alerted(now) && since_ < now - timing_.fast_heartbeat)
    evidence = std::max(evidence, vector_.in_touch_with_quorum(std::max(since_, now - timing_.lease), now));
  if (evidence <= since_) return;
  if (since_ != kLongAgo && evidence >= since_ + timing_.doubt_after) doubt_until_ = evidence + timing_.doubt_lasts;
  since_ = evidence;
  if (!in_doubt(now)) vector_.end_doubt();
}

// The host's entry in the heartbeat vector will do, unless other ranks there keep it fresh.
Time Lease::last_heard(Rank failed, Time now) {
  const Time failed_at = failed_at_.try_emplace(Identity{failed}, now).first->second;
  const Time host_heard = vector_.last_sign(view_.host_of(failed));
  if (!vector_.is_probed(failed) && host_heard < failed_at) return host_heard;
  vector_.keep_probing(failed, now);
  // The proof must end after the probe has been answered. A host that was cut off before that has said nothing of it.
  const Time answered = vector_.probed_since(failed) + timing_.quorum_poll;
  return std::min(host_heard, std::max(vector_.rank_alive(failed), answered - timing_.lease_proof));
}

// The latest time such that each host has either been silent ever since, or been in touch a whole lease later. A host
// that is neither may have passed the majority's signs of life on to the silent ones.
Time Lease::start_of_silence(Time earliest, Time now) const {
  Time start = now - timing_.lease_proof;
  while (start >= earliest) {
    Time laggard = now;
    for (HostIndex host = 0; host < view_.host_count(); ++host)
      if (vector_.last_sign(host) > start) laggard = std::min(laggard, vector_.in_touch(host));
    if (laggard >= start + timing_.lease_proof) return start;
    start = laggard - timing_.lease_proof;
  }
  return kLongAgo;
}

// Whether each rank of the host had an observer on one of the hosts that have been in touch since then.
bool Lease::is_observed_by_hosts_heard(HostIndex host, Time since) const {
  return vector_.in_touch(host) >= since || std::ranges::any_of(first_neighbours(view_, host), [&](HostIndex other) {
           return vector_.in_touch(other) >= since &&
                  view_.counted_on(host) <= thresholds::kMostObservedOnOneHost * view_.living_on(other);
         });
}

std::vector<Identity> Lease::find_expired(Time now) {
  if (!view_.all_vote()) return {};
  std::erase_if(failed_at_, [&](const auto& entry) { return view_.has_stopped(entry.first); });
  std::vector<std::pair<Time, Rank>> candidates;
  for (const Rank rank : view_.unstopped())
    candidates.emplace_back(std::max(last_heard(rank, now), restarted_at_), rank);
  // A process that has only just begun to listen has not yet heard of the silent ones what others have.
  if (candidates.empty() || vector_.listened(now) < timing_.quorum_poll) return {};

  const Time start = start_of_silence(std::ranges::min(candidates).first, now);
  const Time end = start + timing_.lease_proof;
  if (start == kLongAgo || !vector_.quorum_in_touch_since(end)) return {};
  std::vector<Identity> expired;
  for (const auto& [heard, rank] : candidates) {
    if (heard > start) continue;
    // A process whose observers were all cut off with it holds its lease from them, until their alert reaches it.
    if (heard + timing_.recent <= start || is_observed_by_hosts_heard(view_.host_of(rank), end))
      expired.push_back({rank});
  }
  return expired;
}

}  // namespace halyard
