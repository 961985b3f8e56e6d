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

Endpoint before_admission(Endpoint endpoint) {
  endpoint.incarnation = 0;
  return endpoint;
}

}  // namespace

Membership::Membership(const Setup& setup, Time now)
    : view_(setup.endpoints, setup.rank),
      timing_(setup.failure_timeout, setup.startup_timeout, view_.host_count()),
      mine_(before_admission(setup.mine)),
      replacement_(setup.replacement),
      was_suspended_(setup.was_suspended),
      started_at_(now),
      grace_until_(now + setup.startup_timeout),
      self_{setup.rank, 0},
      phase_(setup.replacement ? Phase::kRequesting : Phase::kStarting),
      clock_(now, timing_.tick),
      peers_(timing_, view_, setup.rank),
      limiter_(timing_, view_.ranks_on(mine_.host).size()),
      vector_(timing_, view_, clock_, setup.rank),
      reports_(timing_, view_, clock_, vector_),
      witnesses_(timing_, view_, peers_, vector_, setup.rank),
      evaluator_(timing_, view_, clock_, peers_, vector_, reports_, setup.rank),
      barrier_(view_, clock_),
      formed_(setup.replacement),
      awake_at_(now),
      advanced_at_(now),
      next_heartbeat_(now),
      next_flush_(now) {
  if (setup.seen_exit) view_.add(Verdict{{setup.rank, *setup.seen_exit}, HALYARD_CAUSE_EXITED});
  if (replacement_) joiner_.emplace(timing_, view_, setup.rank, mine_, now);
  follow_view(now);
}

void Membership::handle_exit(Identity process) {
  if (!is_member() && phase_ != Phase::kRequesting) return;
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

void Membership::leave(Time now) {
  leaving_ = true;
  if (is_member()) end_job({self_, HALYARD_CAUSE_LEFT}, now);
  next_heartbeat_ = now;
}

void Membership::resign(Time now) {
  if (is_member() || phase_ == Phase::kCatchingUp)
    exclude_self({self_, HALYARD_CAUSE_EXITED}, HALYARD_CAUSE_EXITED, now);
}

void Membership::advance(Time now) {
  wake(now);
  advanced_at_ = now;
  follow_view(now);
  if (!is_member()) pursue_join(now);
  if (is_member()) evaluate_suspicions(now);
  if (phase_ == Phase::kRunning && evaluator_.finalizing() &&
      final_barrier_.advance(self_, evaluator_.finalize_is_blocked(now)))
    end_job({self_, HALYARD_CAUSE_LEFT}, now);
  const bool forming = is_member() && measure_depth();
  if (is_member() && !view_.has_changes() && (joiner_ || barrier_.active(now))) barrier_.arrive(self_.rank);
  if (phase_ == Phase::kStarting) finish_starting(now);

  if (phase_ == Phase::kOver || phase_ == Phase::kExcluded) return send_leave_messages(now);
  const bool alerted = vector_.alerted(now);
  const bool new_alert = !std::exchange(alert_passed_on_, alerted) && alerted;
  const bool heartbeat = now >= next_heartbeat_ || new_alert || forming;
  if (heartbeat)
    next_heartbeat_ = now + (alerted || joiner_ || !failed_peers_.empty() ? timing_.fast_heartbeat : timing_.heartbeat);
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
    if (peer.owed_answer || lacks_barrier_bits(peer, awake_at_)) due = kLongAgo;
    if (peer.gossips(awake_at_)) due = std::min(due, peer.log_sync.due(view_));
  }
  return std::min({next_heartbeat_, next_fast_probe_, next_makeup_probe_, std::max(due, next_flush_)});
}

std::optional<Membership::Event> Membership::take_event() {
  if (!events_.empty()) {
    const Event event = events_.front();
    events_.pop_front();
    return event;
  }
  if (!is_member()) return std::nullopt;
  const std::optional<Update> update = view_.take_change();
  if (!update) return std::nullopt;
  return std::visit([](const auto& change) { return Event(change); }, *update);
}

std::vector<Identity> Membership::exits_to_monitor() const {
  std::vector<Identity> monitored;
  if (is_member()) monitored = exit_observers_;
  if (phase_ == Phase::kRequesting && joiner_) monitored = joiner_->exits_to_monitor();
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

// The addresses tell machines apart where there is no launcher id.
bool Membership::shares_machine(Rank rank) const {
  const Endpoint& endpoint = view_.endpoint(rank);
  return same_machine(endpoint, mine_) && endpoint.addresses == mine_.addresses;
}

// Detects a pause of this process. It runs before any input is handled, so that a process that was paused for longer
// than the failure timeout acts on nothing that it finds when it wakes.
void Membership::wake(Time now) {
  const Duration gap = now - std::exchange(awake_at_, now);
  if (gap > 2 * timing_.heartbeat) {
    vector_.discount(gap, now);
    evaluator_.note_own_pause(now);
  }
  // After the whole job has been stopped, timeouts restart for a while and not just once: a report from before the stop
  // may still come, and `PeerState::hear` would then set the timeout back.
  if (gap > timing_.pause_gap && was_suspended_ && was_suspended_()) resuming_until_ = now + 2 * timing_.heartbeat;
  if (now < resuming_until_) return peers_.restart_timeouts(now);
  if (gap > timing_.pause_gap && vector_.congested(now)) peers_.discount_own_pause(gap - timing_.heartbeat);
  if (timing_.enforced && phase_ == Phase::kRunning && gap > timing_.timeout)
    exclude_self({self_, HALYARD_CAUSE_PAUSED}, HALYARD_CAUSE_PAUSED, now);
}

void Membership::follow_view(Time now) {
  if (!is_member() && phase_ != Phase::kCatchingUp) return;
  if (const auto verdict = view_.verdict_on(self_)) {
    if (joiner_) return restart_join(now);
    return exclude_self(*verdict, verdict->cause, now);
  }
  for (const Identity failed : peers_.prune(now))
    if (may_still_run(view_.verdict_on(failed))) failed_peers_.push_back({failed, now + timing_.leave_period});
  if (!is_member() || graph_digest_ == view_.digest()) return;
  HALYARD_ASSERT(view_.living(self_));
  graph_digest_ = view_.digest();
  depth_ = 0;
  peers_.follow_graph(now, formed_ ? now : std::max(now, grace_until_));
  exit_observers_.clear();
  for (const Rank rank : exit_observers(view_, self_.rank)) exit_observers_.push_back(view_.holder(rank));
}

void Membership::evaluate_suspicions(Time now) {
  if (!timing_.enforced) return;
  vector_.note_alive(self_.rank, clock_.stamp(now));
  for (bool more = true; more && is_member();) {  // a verdict gives this process new peers to judge
    evaluator_.suspect(now);
    const auto [verdicts, evictions] = evaluator_.decide(now);
    events_.insert(events_.end(), evictions.begin(), evictions.end());
    HALYARD_SLOW_ASSERT(verdicts.empty() || vector_.quorum_since(now - timing_.recent));
    for (const Verdict& verdict : verdicts) view_.add(verdict);
    more = !verdicts.empty();
    if (more) follow_view(now);
  }
  // While the job is still starting, a majority may not have started yet.
  if (!is_member() || !(formed_ || evaluator_.troubled_for(timing_.no_quorum_after, now))) return;
  // A stall that is still conclusive has had no verdict for want of a majority, and its caller is due an answer.
  const Duration span = evaluator_.has_conclusive_stall(now) ? timing_.recent : timing_.no_quorum_after;
  std::optional<Identity> silent = evaluator_.missing_from_quorum(span, now);
  if (!silent) silent = evaluator_.verdict_out_of_reach(now);
  if (silent) exclude_self({*silent, HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
}

// Updates `depth_` (see Datagram::Header) and `formed_`. Returns whether to send the new depth at once, which is the
// case while the job is still forming.
bool Membership::measure_depth() {
  if (view_.has_changes()) return false;
  int nearest = kMostDepth - 1;
  for (const auto& [rank, peer] : peers_)
    if (peer.fixed) nearest = std::min<int>(nearest, peer.digest == view_.digest() ? peer.depth : 0);
  const bool awaited = !formed_ && nearest >= depth_ && depth_ > 0;
  depth_ = std::max<int>(depth_, nearest + 1);
  formed_ = formed_ || depth_ >= std::min(view_.size(), thresholds::kFormedDepth) ||
            (depth_ > 1 && fixed_observers(view_, self_.rank).size() + 1 == size_t(view_.living_count()));
  return awaited;
}

void Membership::exclude_self(const Verdict& reason, halyard_cause told, Time now) {
  HALYARD_ASSERT(phase_ != Phase::kExcluded && phase_ != Phase::kOver);
  leave_verdicts_ = verdicts_on_host({self_, told});
  leave_flags_ = reason.cause == HALYARD_CAUSE_NO_MAJORITY ? Datagram::kNoQuorum : 0;
  // A joiner that has not been admitted has no incarnation to report as failed.
  if (phase_ == Phase::kRequesting) peers_.clear();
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
  const Identity named = left.process == self_ ? view_.holder((self_.rank + 1) % view_.size()) : left.process;
  if (!leaving_) events_.emplace_back(Verdict{named, HALYARD_CAUSE_LEFT});
  if (phase_ == Phase::kStarting) events_.emplace_back(Ready{self_.incarnation});
  phase_ = Phase::kOver;
  leave_verdicts_ = {left};
  next_heartbeat_ = now;
  leave_until_ = now + timing_.leave_period;
}

}  // namespace halyard
