#include "membership/evaluator.h"

#include <algorithm>

#include "membership/observer_graph.h"

namespace halyard {
namespace {

// A starved process beats so seldom that a few losses in a row would otherwise look like a cut.
constexpr int kLeastUnanswered = 8;

}  // namespace

Time Evaluator::stalled_since(const PeerState& edge, Time now) const {
  return now - edge.stall_reported < timing_.round_trip ? edge.stall.since : kNever;
}

Time Evaluator::trouble_since(const PeerState& edge, Time now) const {
  return std::min(edge.watched(now) ? edge.quiet_since() : kNever, stalled_since(edge, now));
}

void Evaluator::suspect(Time now) {
  const HostIndex own_host = view_.host_of(own_rank_);
  int abroad = 0;
  int lost_abroad = 0;
  for (auto& [rank, edge] : edges_) {
    const Time since = trouble_since(edge, now);
    if (since <= now - timing_.suspect_after)
      pursue(edge, since, now);
    else
      edge.suspicion.reset();
    const HostIndex host = view_.host_of(rank);
    if (!edge.fixed || host == own_host) continue;
    ++abroad;
    // A watcher that has gone deaf is still heard, but has no word of the others to pass on.
    lost_abroad += edge.suspicion || disputes_.any_between(own_host, host);
  }

  const bool majority = roll_.alarmed(now) && roll_.majority_since(now - timing_.recent);
  majority_since_ = majority ? std::min(majority_since_, now) : kNever;
  if (!majority && roll_.listened(now) >= timing_.round_trip) disputes_.admit_no_majority(own_rank_, now);
  const bool cut_off = abroad == 0 ? roll_.listened(now) >= timing_.steady : lost_abroad > abroad / 2;
  if (cut_off && !roll_.majority_since(now - timing_.suspect_after)) edges_.reach_out(now);
}

void Evaluator::pursue(PeerState& edge, Time since, Time now) {
  const Rank rank = edge.peer.rank;
  Suspicion& suspicion = edge.suspicion ? *edge.suspicion : edge.suspicion.emplace(Suspicion{now});
  roll_.raise_alarm(clock_.stamp(now) + timing_.alarm, now);
  const bool at_home = view_.host_of(rank) == view_.host_of(own_rank_);  // where no way has to be opened
  if (at_home || now >= edge.first_contact.deadline() || stalled_since(edge, now) != kNever)
    disputes_.complain(own_rank_, rank, now);

  // When whole hosts go, the roll of hosts says it all, and asking after each of their ranks would only swell it.
  if (roll_.host_alive(view_.host_of(rank)) > since + timing_.round_trip) {
    roll_.inquire(rank, now);
    suspicion.inquired = std::min(suspicion.inquired, now);
  }
  const bool contested = last_alive(edge) >= since + timing_.contest_after;
  suspicion.contested = contested ? std::min(suspicion.contested, now) : kNever;
  follow_absences(edge, suspicion);
}

void Evaluator::follow_absences(const PeerState& edge, Suspicion& suspicion) const {
  const Time alive = last_alive(edge);
  if (alive > suspicion.sighted + timing_.absence) suspicion.back = alive;
  suspicion.sighted = std::max(suspicion.sighted, alive);

  const Time earliest = std::max(edge.stall.since, suspicion.back);
  if (edge.stall.proven_from == kNever || edge.stall.proven_from < earliest)
    suspicion.run = {};
  else if (suspicion.run.from < earliest)
    suspicion.run = {edge.stall.proven_from, edge.stall_reported};
}

// A process that is cut off while it waits for word of a peer must not take the lack of word for agreement.
bool Evaluator::majority_has_answered(Time last_word) const { return roll_.majority_since(answerable_from(last_word)); }

// Nor must one whose question never got out. The rank's neighbours at home need no asking, and would have said that
// they miss it, unless they are on a new machine that has taken over its host's index.
bool Evaluator::host_vouches(Rank rank, Time last_word) const {
  const HostIndex host = view_.host_of(rank);
  const auto at_home = [&](Rank other) {
    return !view_.living(other) || view_.endpoint(other).addresses == view_.endpoint(rank).addresses;
  };
  return host != view_.host_of(own_rank_) && roll_.host_alive(host) >= answerable_from(last_word) &&
         !disputes_.any_within(host) && std::ranges::all_of(view_.ranks_on(host), at_home);
}

bool Evaluator::host_is_silent(const PeerState& edge, Time now) const {
  const HostIndex host = view_.host_of(edge.peer.rank);
  const auto silent = [&](HostIndex other) { return roll_.host_alive(other) <= now - timing_.silent_after; };
  if (!edge.guards(now) || !silent(host) || edge.counts_from > now) return false;
  if (edge.ever_heard() || edge.quiet_since() <= now - timing_.silent_after)
    return edge.suspicion && edge.suspicion->began <= now - timing_.round_trip &&
           edge.quiet_since() <= now - timing_.silent_after &&
           majority_has_answered(std::max(edge.quiet_since(), roll_.host_alive(host)));

  // The edge is new, because a ring has closed. If the host's first watchers went with it, nobody else will speak up.
  return roll_.listened(now) >= timing_.roll_call && majority_since_ <= now - timing_.round_trip &&
         std::ranges::all_of(first_neighbours(view_, host), silent);
}

bool Evaluator::rank_is_silent(const PeerState& edge, Time now) const {
  const Time last_word = std::max(edge.quiet_since(), last_alive(edge));
  return edge.guards(now) && edge.suspicion && edge.suspicion->inquired <= now - timing_.round_trip &&
         last_word <= now - timing_.silent_after && majority_has_answered(last_word) &&
         !host_vouches(edge.peer.rank, last_word);
}

bool Evaluator::is_deadlocked(const PeerState& edge, Time now) const {
  if (!edge.suspicion || edge.suspicion->contested > now - timing_.round_trip) return false;
  // A peer that has paused since could not have answered, however hard it was pressed.
  if (last_alive(edge) < std::max(now - timing_.recent, edge.suspicion->contested + timing_.fair_trial)) return false;
  const Time quiet = edge.disputably_quiet_since();
  const bool long_quiet = quiet <= now - timing_.evict_after && edge.unanswered >= kLeastUnanswered;
  // A stall counts only if it was still being reported once it had lasted long enough.
  const bool long_stalled = stalled_since(edge, now) <= edge.stall_reported - timing_.stalled_after;
  if (!roll_.wary(now)) return long_quiet || long_stalled;

  const Time pressed_from = std::max(quiet + timing_.contest_after, edge.suspicion->back);
  return (long_quiet && last_alive(edge) >= pressed_from + timing_.full_trial) ||
         (long_stalled && last_alive(edge) >= edge.suspicion->run.until);
}

Evaluator::Ruling Evaluator::rule(Time now) const {
  Ruling ruling;
  auto& [verdicts, evictions] = ruling;
  if (majority_since_ > now - timing_.steady) return ruling;
  for (const auto& [rank, edge] : edges_) {
    if (host_is_silent(edge, now)) {
      for (const Rank lost : view_.ranks_on(view_.host_of(rank)))
        if (view_.living(lost)) verdicts.push_back({view_.holder(lost), HALYARD_CAUSE_SILENT});
    } else if (rank_is_silent(edge, now)) {
      verdicts.push_back({edge.peer, HALYARD_CAUSE_SILENT});
    } else if (is_deadlocked(edge, now)) {
      const Rank loser = disputes_.loser(own_rank_, rank, now);
      verdicts.push_back({view_.holder(loser), HALYARD_CAUSE_UNREACHABLE});
      evictions.push_back(
          {.peer = rank, .loser = loser, .heartbeats_passed = edge.heard_at > now - timing_.suspect_after});
    }
  }
  return ruling;
}

bool Evaluator::troubled_for(Duration span, Time now) const {
  return std::ranges::any_of(edges_, [&](const auto& entry) { return trouble_since(entry.second, now) <= now - span; });
}

std::optional<Identity> Evaluator::stranded(Duration span, Time now) const {
  // Whoever allows a shorter span has a reason to hurry, and allows the roll call as much less.
  const Duration roll_call = timing_.roll_call - (timing_.strand_after - span);
  if (roll_.listened(now) < roll_call || roll_.majority_since(now - span)) return std::nullopt;
  const auto missed = [&](Rank rank, Duration within) {
    return view_.living(rank) && roll_.host_alive(view_.host_of(rank)) < now - within;
  };
  for (const auto& [rank, edge] : edges_)
    if (edge.ever_heard() && missed(rank, timing_.recent)) return edge.peer;
  for (Rank rank = 0; rank < view_.size(); ++rank)
    if (missed(rank, span)) return view_.holder(rank);
  return std::nullopt;
}

}  // namespace halyard
