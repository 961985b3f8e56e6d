// Membership's phases, and the work that it does each time the clock advances.
#include "membership/membership.h"

#include <algorithm>

#include "base/assert.h"
#include "membership/observer_graph.h"

namespace halyard {
namespace {

constexpr int kMostDepth = UINT8_MAX;

bool may_still_run(const std::optional<Verdict>& verdict) {
  return verdict && verdict->cause != HALYARD_CAUSE_EXITED && verdict->cause != HALYARD_CAUSE_PAUSED;
}

}  // namespace

Membership::Membership(const Setup& setup, Time now)
    : view_(setup.endpoints, setup.rank, setup.most_voters),
      timing_(setup.failure_timeout, setup.startup_timeout, view_.host_count()),
      mine_(setup.mine),
      was_suspended_(setup.was_suspended),
      on_contact_(setup.on_contact),
      is_restart_(setup.is_restart),
      started_at_(now),
      grace_until_(now + (is_restart_ && !timing_.large_network ? timing_.restart_grace : timing_.startup)),
      self_{setup.rank, 0},
      clock_(now, timing_.tick),
      peers_(timing_, view_, setup.rank),
      limiter_(timing_, view_.ranks_on(mine_.host).size()),
      vector_(timing_, view_, clock_, setup.rank),
      reports_(timing_, view_, clock_, vector_),
      witnesses_(timing_, view_, peers_, vector_, setup.rank),
      evaluator_(timing_, view_, clock_, peers_, vector_, reports_, setup.rank),
      awake_at_(now),
      advanced_at_(now),
      next_heartbeat_(now),
      next_flush_(now) {
  follow_view(now);
}

void Membership::handle_exit(Identity process) {
  if (!is_member()) return;
  // This process may be the only one that saw the exit, and its program may exit on hearing of it. So the verdict is
  // sent at once and not batched.
  if (view_.living(process)) next_flush_ = kLongAgo;
  view_.add(Verdict{process, HALYARD_CAUSE_EXITED});
}

// This verdict needs no quorum, because a process that wakes after such a pause excludes itself.
void Membership::handle_liveness_stamp(Identity process, Time when, Time now) {
  if (was_suspended_ && was_suspended_()) return;  // that process may not have been continued yet
  if (when <= now - timing_.suspect_after) reports_.report_unreachable(self_.rank, process.rank, now);
  if (when <= now - timing_.silent_after) view_.add(Verdict{process, HALYARD_CAUSE_SILENT});
}

void Membership::monitor_data_peer(Identity process, bool lasting, Time grace_until, Time now) {
  // The final barrier's connections must not undo a release.
  if (is_member()) peers_.monitor_data_peer(process, lasting && !evaluator_.finalizing(), grace_until, now);
}

void Membership::handle_clock_jump(Time now) {
  woke_at_ = now;
  lease_.put_in_question(now);
}

// TCP passes data only while it passes both ways. But a frame that is read just after a pause may have come before it.
void Membership::heard(Identity process, Time when) {
  peers_.heard(process, when);
  if (!view_.living(process) || when > awake_at_ + timing_.pause_gap || when < woke_at_ + timing_.round_trip) return;
  vector_.note_in_touch(view_.host_of(process.rank), clock_.stamp(when));
  if (PeerState* peer = peers_.find(process)) peer->in_touch_at = std::max(peer->in_touch_at, when);
}

void Membership::leave(Time now) {
  leaving_ = true;
  if (is_member()) end_job({self_, HALYARD_CAUSE_LEFT}, now);
  next_heartbeat_ = now;
}

// Nobody is to hear that this process has gone before hearing of the failure that made it go. Nor that others of its
// host have, so that failure goes ahead of them. The receiver takes the sender's own verdict last.
void Membership::resign(Time now) {
  if (!is_member()) return;
  exclude_self({self_, HALYARD_CAUSE_EXITED}, HALYARD_CAUSE_EXITED, now);
  const std::optional<Verdict>& first = view_.first_verdict();
  if (!first || *first == leave_verdicts_.front()) return;
  std::erase(leave_verdicts_, *first);
  leave_verdicts_.insert(leave_verdicts_.begin() + 1, *first);
  if (leave_verdicts_.size() > Datagram::kMostVerdicts) leave_verdicts_.pop_back();
}

void Membership::advance(Time now) {
  wake(now);
  advanced_at_ = now;
  follow_view(now);
  if (is_member()) keep_lease(now);
  if (is_member()) evaluate_suspicions(now);
  if (phase_ == Phase::kRunning && evaluator_.finalizing() &&
      final_barrier_.advance(self_, evaluator_.finalize_is_blocked(now)))
    end_job({self_, HALYARD_CAUSE_LEFT}, now);
  const bool forming = is_member() && measure_depth();
  if (phase_ == Phase::kStarting) finish_starting(now);

  if (phase_ == Phase::kOver || phase_ == Phase::kExcluded) return send_leave_messages(now);
  const bool alerted = vector_.alerted(now);
  // A question about another host is as urgent as the alert, but hundreds of them may only double the heartbeats.
  const bool asks = now >= next_question_ && vector_.take_new_question();
  if (asks) next_question_ = now + timing_.fast_heartbeat;
  const bool new_alert = (!std::exchange(alert_passed_on_, alerted) || asks) && alerted;
  const bool heartbeat = now >= next_heartbeat_ || new_alert || forming;
  if (heartbeat)
    next_heartbeat_ = now + (alerted || !failed_peers_.empty() ? timing_.fast_heartbeat : timing_.heartbeat);
  // A program may exit on the first verdict that it hears, and others must not learn of that exit before its cause. So
  // the first update after a quiet second is sent at once, in several copies.
  const bool first_change = view_.has_changes() && std::exchange(latest_change_, now) < now - timing_.leave_period;
  if (heartbeat || first_change || now >= next_flush_) send_due(heartbeat, new_alert || forming, now);
  if (first_change) repeat_outgoing();
  if (next_fast_probe_ == kNever || now >= next_fast_probe_) send_fast_probes(now);
  if (next_makeup_probe_ == kNever || now >= next_makeup_probe_) send_makeup_probes(now);
}

Time Membership::next_wake() const {
  if (phase_ == Phase::kOver || phase_ == Phase::kExcluded) return next_heartbeat_;
  Time due = kNever;
  for (const auto& [rank, peer] : peers_) {
    if (peer.owed_answer || lacks_confirmations(peer, awake_at_)) due = kLongAgo;
    if (peer.gossips(awake_at_)) due = std::min(due, log_due(peer));
  }
  return std::min(
      {next_heartbeat_, next_fast_probe_, next_makeup_probe_, unconfirmed_.due(), std::max(due, next_flush_)});
}

std::optional<Membership::Event> Membership::take_event() {
  if (!events_.empty()) {
    const Event event = events_.front();
    events_.pop_front();
    return event;
  }
  if (!is_member() || !view_.has_changes()) return std::nullopt;
  Update update = view_.next_change();
  if (auto* verdict = std::get_if<Verdict>(&update)) {
    const std::optional<Verdict> released = unconfirmed_.release(*verdict);
    if (!released) return std::nullopt;
    *verdict = *released;
  }
  view_.take_change();
  return std::visit([](const auto& change) { return Event(change); }, update);
}

Time Membership::may_act_until() const {
  if (phase_ == Phase::kExcluded) return kLongAgo;
  if (phase_ != Phase::kRunning || !timing_.enforced) return kNever;
  return lease_.is_in_question() ? kLongAgo : std::min(lease_.until(), awake_at_ + timing_.timeout);
}

Time Membership::vouches_until() const {
  const bool knows_of_failure = phase_ == Phase::kExcluded || view_.first_verdict() || !early_answers_.empty();
  return knows_of_failure ? kLongAgo : lease_.until();
}

std::vector<Identity> Membership::exits_to_monitor() const {
  std::vector<Identity> monitored;
  if (is_member()) monitored = exit_observers_;
  std::erase_if(monitored, [&](Identity process) { return !shares_machine(process.rank); });
  return monitored;
}

std::vector<Identity> Membership::liveness_stamps_to_read(Time now) const {
  std::vector<Identity> unheard;
  if (!is_member() || !vector_.alerted(now)) return unheard;
  for (const auto& [rank, peer] : peers_) {
    if (peer.fixed && peer.counts_from > peer.heard_at && shares_machine(rank)) unheard.push_back(peer.id);
  }
  return unheard;
}

// A full link would lose those pings too.
std::vector<Rank> Membership::data_witnesses(Time now) const {
  if (!is_member() || !vector_.alerted(now) || vector_.congested(now) || !evaluator_.is_end_of_stall(now)) return {};
  const auto on_other_hosts = [&](FunctionRef<bool(const PeerState&)> is_fit) {
    std::vector<Rank> witnesses;
    std::set<HostIndex> used{mine_.host};
    for (const auto& [rank, peer] : peers_)
      if (peer.fixed && is_fit(peer) && witnesses.size() < thresholds::kDataWitnesses &&
          used.insert(view_.host_of(rank)).second)
        witnesses.push_back(rank);
    return witnesses;
  };
  std::vector<Rank> witnesses = on_other_hosts([&](const PeerState& peer) {
    return peer.ever_heard() && !peer.suspicion && !reports_.any_between(mine_.host, view_.host_of(peer.id.rank));
  });
  if (!witnesses.empty()) return witnesses;
  // The cut involves every host that this process observes. One alone cannot show which end is at fault.
  witnesses = on_other_hosts([&](const PeerState& peer) { return peer.heard_at > now - timing_.probe_after; });
  return witnesses.size() > 1 ? witnesses : std::vector<Rank>();
}

// On a large network the count that is reported is that of the witnesses to heartbeats. See witnesses.h.
void Membership::lost_data_witnesses(size_t lost, size_t pinged, Time now) {
  if (pinged == 0) return;
  if (lost == pinged) reports_.report_no_quorum(self_.rank, now);
  if (!timing_.large_network) reports_.report_missed_witnesses(self_.rank, static_cast<int>(lost), now);
}

// The addresses tell machines apart where there is no launcher id.
bool Membership::shares_machine(Rank rank) const {
  const Endpoint& endpoint = view_.endpoint(rank);
  return same_machine(endpoint, mine_) && endpoint.addresses == mine_.addresses;
}

// Detects a pause of this process. It runs before any input is handled, so that a process that was paused for longer
// than the failure timeout acts on nothing that it finds when it wakes.
void Membership::wake(Time now) {
  const Duration gap = now - std::exchange(awake_at_, now);
  if (gap <= 2 * timing_.heartbeat) return;
  vector_.discount(gap, now);
  evaluator_.note_own_pause(now);
  if (gap > timing_.pause_gap) woke_at_ = now;
  if (was_suspended_ && was_suspended_()) {
    advanced_at_ = now;
    lease_.restart(now);
    return peers_.restart_timeouts(now);
  }
  if (gap > timing_.pause_gap) peers_.discount_own_pause(gap - timing_.heartbeat, vector_.congested(now), now);
  if (timing_.enforced && phase_ == Phase::kRunning && gap > timing_.timeout)
    exclude_self({self_, HALYARD_CAUSE_PAUSED}, HALYARD_CAUSE_PAUSED, now);
}

// A lock that was held before a pause of the whole process, and again after it, may have been free in between.
bool Membership::is_blocked(Time now) const {
  return std::max(blocked_since_, evaluator_.awake_since()) <= now - timing_.blocked_after;
}

void Membership::follow_view(Time now) {
  for (const HostIndex host : view_.take_exits())
    if (is_member()) vector_.note_exit(host, phase_ == Phase::kRunning && lease_.in_doubt(now), now);
  if (!is_member()) return;
  if (const auto verdict = view_.verdict_on(self_)) return exclude_self(*verdict, verdict->cause, now);
  for (const auto& [rank, peer] : peers_)
    if (!view_.living(peer.id)) vector_.note_rank_alive(rank, peer.stamp);
  for (const Identity failed : peers_.prune(now))
    if (may_still_run(view_.verdict_on(failed))) failed_peers_.push_back({failed, now + timing_.leave_period});
  if (graph_digest_ == view_.digest()) return;
  HALYARD_ASSERT(view_.living(self_));
  graph_digest_ = view_.digest();
  depth_ = 0;
  peers_.follow_graph(now, formed_ ? now : std::max(now, grace_until_));
  exit_observers_.clear();
  for (const Rank rank : exit_observers(view_, self_.rank)) exit_observers_.push_back({rank});
}

// A large job opens thousands of routes at once, and a few may take very long. After `stragglers`, half of the remote
// observers are enough. Starting sooner would slow the detection of a host that is lost during start-up.
bool Membership::observers_have_answered() const {
  int remote = 0;
  int unheard = 0;
  for (const auto& [rank, peer] : peers_) {
    remote += peer.fixed && view_.host_of(rank) != mine_.host;
    unheard += peer.fixed && !peer.ever_heard() && !peer.was_always_cut();
  }
  return unheard <= (timing_.large_network && awake_at_ >= started_at_ + timing_.stragglers ? remote / 2 : 0);
}

// No route is slow to open in the restart of a small job. So an observer whose host only others can hear is behind a
// cut, like one that used to be heard: it holds up no start, and one end is evicted if data has to pass.
void Membership::find_standing_cuts(Time now) {
  if (!is_restart_ || !timing_.enforced || timing_.large_network || now < started_at_ + timing_.suspect_after) return;
  for (auto& [rank, peer] : peers_) {
    const HostIndex host = view_.host_of(rank);
    if (!peer.fixed || peer.ever_heard() || peer.route_is_cut || host == mine_.host) continue;
    vector_.raise_alert(clock_.stamp(now) + timing_.alert, now);
    const Time alive = vector_.host_alive(host);
    if (alive >= now - timing_.round_trip) peer.host_first_seen = std::min(peer.host_first_seen, now);
    if (peer.host_first_seen != kNever && alive >= peer.host_first_seen + timing_.partition_after)
      peers_.note_standing_cut(peer, now);
  }
}

void Membership::finish_starting(Time now) {
  if (view_.has_changes()) return;
  find_standing_cuts(now);
  // If there is already a verdict, start-up ends without the slow observers, so that the caller learns of it in time.
  if (observers_have_answered())
    grace_until_ = std::min(grace_until_, awake_at_ + timing_.linger);
  else if (view_.digest() == 0)
    return;
  lease_.restart(now);
  phase_ = Phase::kRunning;
  events_.emplace_back(Ready{});
}

void Membership::keep_lease(Time now) {
  vector_.note_in_touch(mine_.host, clock_.stamp(now));
  // A side that was cut off may have no voters only by its own verdicts, which no majority has confirmed.
  if (!vector_.does_without_voters() && view_.has_no_voters() && unconfirmed_.empty() && !lease_.in_doubt(now))
    vector_.do_without_voters(now);
  lease_.renew(formed_, now);
  if (timing_.enforced && phase_ == Phase::kRunning && now >= lease_.until())
    return exclude_self({evaluator_.least_in_touch(), HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
  if (now < next_heartbeat_) return;
  for (const Identity process : lease_.find_expired(now)) view_.add(Standing{process, Standing::Kind::kExpired});
}

void Membership::evaluate_suspicions(Time now) {
  if (!timing_.enforced) return;
  vector_.note_alive(self_.rank, clock_.stamp(now));
  for (bool more = true; more && is_member();) {  // a verdict gives this process new peers to judge
    evaluator_.suspect(now);
    if (now < woke_at_ + timing_.resend) break;  // its peers are being asked whether they spoke during its pause
    const auto [verdicts, evictions] = evaluator_.decide(now);
    events_.insert(events_.end(), evictions.begin(), evictions.end());
    HALYARD_SLOW_ASSERT(verdicts.empty() || vector_.quorum_since(now - timing_.recent));
    for (const Verdict& verdict : verdicts) {
      view_.add(verdict);
      using Source = UnconfirmedVerdicts::Source;
      const bool is_held = phase_ == Phase::kRunning || verdict.cause == HALYARD_CAUSE_UNREACHABLE;
      unconfirmed_.add(verdict, is_held ? Source::kOwn : Source::kBeforeStart, now);
    }
    more = !verdicts.empty();
    if (more) follow_view(now);
  }
  if (!is_member()) return;
  if (const std::optional<Identity> lost = find_lost_majority(now))
    return exclude_self({*lost, HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
  for (const Verdict& verdict : unconfirmed_.take_confirmed()) events_.emplace_back(verdict);
  if (phase_ == Phase::kRunning) answer_early(now);
}

void Membership::answer_early(Time now) {
  if (early_answers_.any_refuted(now))
    return exclude_self({self_, HALYARD_CAUSE_UNREACHABLE}, HALYARD_CAUSE_UNREACHABLE, now);
  if (const std::optional<Identity> lost = evaluator_.missing_from_quorum(timing_.timeout, now))
    long_cut_ = {*lost, now};
  const std::vector<Identity> overdue = evaluator_.overdue_for_callers(now);
  if (overdue.empty()) return;
  // No short pause of the others explains this, so there is nothing left to wait for. If the cut has only just healed,
  // those that are still missed are healthy too.
  if (long_cut_.seen_at >= now - timing_.round_trip)
    return exclude_self({long_cut_.lost, HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
  for (const Identity process : overdue)
    if (early_answers_.add(process, now)) events_.emplace_back(Verdict{process, HALYARD_CAUSE_UNCONFIRMED});
}

// If this process is cut off from the job, one of the processes that it has lost.
std::optional<Identity> Membership::find_lost_majority(Time now) {
  const bool awaited_confirmation = !unconfirmed_.empty();
  if (const std::optional<Identity> evicted = unconfirmed_.update(now)) return evicted;
  if (awaited_confirmation && unconfirmed_.empty()) next_flush_ = kLongAgo;  // the program may exit on hearing it
  // While the job is still starting, a majority may not have started yet.
  if (!formed_ && !evaluator_.troubled_for(timing_.no_quorum_after, now)) return std::nullopt;
  // A stall that is still conclusive has had no verdict for want of a majority, and its caller is due an answer.
  const Duration span = evaluator_.has_conclusive_stall(now) ? timing_.recent : timing_.no_quorum_after;
  const std::optional<Identity> silent = evaluator_.missing_from_quorum(span, now);
  return silent ? silent : evaluator_.verdict_out_of_reach(now);
}

// Updates `depth_` (see Datagram::Header) and `formed_`. Returns whether to send the new depth at once, which is the
// case while the job is still forming.
bool Membership::measure_depth() {
  if (view_.has_changes()) return false;
  int nearest = kMostDepth - 1;
  for (const auto& [rank, peer] : peers_)
    if (peer.fixed && !peer.was_always_cut())
      nearest = std::min<int>(nearest, peer.digest == view_.digest() ? peer.depth : 0);
  const bool awaited = !formed_ && nearest >= depth_ && depth_ > 0;
  depth_ = std::max<int>(depth_, nearest + 1);
  formed_ = formed_ || depth_ >= std::min(view_.size(), thresholds::kFormedDepth) ||
            (depth_ > 1 && fixed_observers(view_, self_.rank).size() + 1 == size_t(view_.living_count()));
  return awaited;
}

void Membership::exclude_self(const Verdict& reason, halyard_cause told, Time now) {
  HALYARD_ASSERT(phase_ != Phase::kExcluded && phase_ != Phase::kOver);
  leave_verdicts_ = verdicts_on_host({self_, told});
  leave_flags_ =
      reason.cause == HALYARD_CAUSE_NO_MAJORITY || unconfirmed_.awaits_own_eviction() ? Datagram::kNoQuorum : 0;
  if (phase_ == Phase::kRunning && reason == Verdict{self_, HALYARD_CAUSE_UNREACHABLE})
    rival_ = reports_.rival_of(mine_.host);
  phase_ = Phase::kExcluded;
  events_.emplace_back(Excluded{reason});
  next_heartbeat_ = now;
  leave_until_ = now + timing_.leave_period;
}

// The first LEFT verdict ends the job, since it proves that every rank has reached the final barrier.
void Membership::end_job(const Verdict& left, Time now) {
  while (const auto update = view_.take_change())
    std::visit([&](const auto& change) { events_.emplace_back(change); }, *update);
  // The owner ignores a verdict on its own rank, so if this process ended the barrier by gossip, another rank is named.
  const Identity named = left.process == self_ ? Identity{(self_.rank + 1) % view_.size()} : left.process;
  if (!leaving_) events_.emplace_back(Verdict{named, HALYARD_CAUSE_LEFT});
  if (phase_ == Phase::kStarting) events_.emplace_back(Ready{});
  phase_ = Phase::kOver;
  leave_verdicts_ = {left};
  next_heartbeat_ = now;
  leave_until_ = now + timing_.leave_period;
}

}  // namespace halyard
