#include "link/loss_recovery.h"

#include "base/assert.h"

namespace halyard {

void LossRecovery::on_path_up(PathId path, bool reliable) {
  HALYARD_ASSERT(window_.sent_on(path) == 0);
  paths_[path] = {.reliable = reliable};
  reliable_ = reliable;
  rtt_.set_minimum(transport_.stats(path).min_round_trip);
  all_paths_silent_ = needs_new_path_ = false;
  // A path that is backing off should try the new one at once.
  for (const PathId other : selector_.up())
    if (paths_[other].timeouts >= kTimeoutsToProbeAllPaths) schedule(paths_[other], Time());
}

void LossRecovery::on_path_down(PathId path) {
  for (Sequence at = window_.begin(); at != window_.end() && paths_[path].reliable; ++at)
    if (Fragment& fragment = window_[at]; fragment.is_sent_on(path) && fragment.bytes_to_come() > kSmallPayloadBytes)
      fragment.doubt = Fragment::Doubt::kToAsk;
  resend(path, kNever);
  HALYARD_ASSERT(window_.sent_on(path) == 0);
  paths_[path] = {};
}

void LossRecovery::on_sent(const Fragment& fragment, Time now) {
  PathState& state = paths_[fragment.path];
  state.ack_requested = fragment.header.flags & Header::kAckNow;
  state.in_turn = fragment.header.flags & Header::kInTurn;
  if (state.in_turn && fragment.transmissions == 1) pace_.on_strip(now);
  state.last_sent = now;
  ++state.fragments_since_sample;
  if (!state.reliable)
    shared_.loss.add(1, 0, now);
  else if (now >= state.sample_at)
    sample(fragment.path, now);
  if (state.timeouts == 0) schedule(state, now + probe_timeout(state, now));
  HALYARD_ASSERT(state.check_at != kNever);  // a path that carries a fragment always has a timer
  if (fragment.transmissions == 1)
    hedge_budget_ = std::min<int64_t>(
        kWindowBytes, hedge_budget_ + static_cast<int64_t>(fragment.header.length / kBytesPerHedgedByte) + 1);
}

bool LossRecovery::has_slow_steps(Time now) const {
  return reliable_ && rtt_.minimum() > kNearRoundTrip && !shared_.loss.any() && pace_.is_slow(now);
}

void LossRecovery::sample(PathId path, Time now) {
  const PathStats stats = transport_.stats(path);
  PathState& state = paths_[path];
  const LossSampler::Counts counts = state.sampler.sample(stats);
  shared_.loss.add_sample(counts, stats.min_round_trip, now);
  const auto fragments = static_cast<double>(std::exchange(state.fragments_since_sample, 0));
  packets_per_fragment_ = static_cast<double>(counts.packets) / fragments;
  rtt_.set_minimum(stats.min_round_trip);
  state.sample_at = now + timeouts().loss_sample();
}

void LossRecovery::on_quiet(Time now, SendProbe send_probe) {
  quiet_end_ = window_.end();
  for (const PathId path : selector_.up()) {
    PathState& state = paths_[path];
    if (window_.sent_on(path) == 0) continue;
    if (!std::exchange(state.ack_requested, true)) send_probe(path);
    if (state.timeouts == 0) schedule(state, now + probe_timeout(state, now));
  }
}

void LossRecovery::on_probe_ack(PathId path, Time probed_at, Time now) {
  PathState& state = paths_[path];
  state.timeouts = 0;
  state.is_probed = false;
  state.copied_at.reset();
  selector_.clear(path);
  all_paths_silent_ = needs_new_path_ = false;

  if (state.reliable) {
    resend(path, probed_at);  // these arrived and were refused, which is not the network's loss
  } else {
    shared_.loss.add(0, resend(path, probed_at - timeouts().reordering()), now);
    if (oldest_sent(path, {}) <= probed_at) state.recheck_at = now + timeouts().reordering();
  }
  if (window_.sent_on(path) != 0) schedule(state, std::min(state.recheck_at, now + probe_timeout(state, now)));

  for (const PathId other : selector_.up()) {
    if (paths_[other].timeouts < kTimeoutsToProbeAllPaths || paths_[other].first_timeout >= probed_at) continue;
    if (now - paths_[other].first_timeout < patience(now) || has_moved(other)) continue;
    selector_.suspect(other, now);
    const bool is_overdrawn = hedge(other, probed_at, now - paths_[other].first_timeout < kHedgeWithoutBudgetAfter);
    // A path that is closed is replaced, and a direct one would then be preferred to the relay again.
    if (is_overdrawn && paths_[other].reliable && !selector_.is_relayed(path))
      paths_[other].copied_at = window_.progress();
  }
}

// The suspect path is probed at once, which makes TCP mend it, and is used again when it has answered.
void LossRecovery::on_gap(Time now) {
  if (window_.empty()) return;
  const Fragment& missing = window_[window_.begin()];
  if (missing.state != Fragment::State::kSent || !(missing.header.flags & Header::kInTurn)) return;
  const PathId path = missing.path;
  if (!paths_[path].reliable || selector_.is_suspect(path) || now - missing.sent < patience(now)) return;
  for (Sequence at = window_.begin() + 1; at != window_.end(); ++at) {
    const Fragment& later = window_[at];
    const bool has_arrived = later.state == Fragment::State::kArrived || later.state == Fragment::State::kApplied;
    if (!has_arrived || later.path == path || later.sent <= missing.sent) continue;
    if (delivery_on(path).delivered) return;
    selector_.suspect(path, now);
    hedge(path, later.sent, true);
    return schedule(paths_[path], now);
  }
}

void LossRecovery::on_timer(Time now, SendProbe send_probe) {
  due_ = kNever;
  for (const PathId path : selector_.up()) {
    if (paths_[path].check_at <= now) check(path, now, send_probe);
    due_ = std::min(due_, paths_[path].check_at);
  }
}

void LossRecovery::cancel_idle_timers() {
  due_ = kNever;
  for (const PathId path : selector_.up()) {
    PathState& state = paths_[path];
    if (window_.sent_on(path) == 0 && state.timeouts == 0 && !selector_.is_suspect(path))
      state.check_at = state.recheck_at = kNever;
    due_ = std::min(due_, state.check_at);
  }
}

Duration LossRecovery::probe_timeout(const PathState& state, Time now) const {
  const bool prompt = state.ack_requested || quiet_pending();
  return state.in_turn && !prompt ? timeouts().probe_in_turn(pace_.without_stalls()) + extra_patience(state, now)
                                  : timeouts().probe(prompt);
}

// The peer keeps the same pace, and so holds its acknowledgement of a strip for as much longer as this end would.
Duration LossRecovery::extra_patience(const PathState& state, Time now) const {
  return state.in_turn && !state.ack_requested && !quiet_pending() ? ack_delay(now) - kMaxAckDelay : 0s;
}

Duration LossRecovery::patience(Time now) const {
  return congestion_.holds(now) ? kPatienceUnderCongestion : transport_.patience(now);
}

// Since its timer last fired. A suspect path is cleared only by an answer.
bool LossRecovery::has_moved(PathId path) {
  const PathState& state = paths_[path];
  return state.reliable && !selector_.is_suspect(path) && delivery_on(path).bytes_acked != state.bytes_acked;
}

// A probe that can only queue behind another makes no packet, and adds to what the path has to carry. It does make TCP
// offer again what this machine has dropped. A full link is offered no second probe behind a late fragment.
bool LossRecovery::is_worth_probing(PathId path, bool is_late, Time now) {
  if (!paths_[path].reliable) return true;
  const bool is_congested = congestion_.holds(now);
  if (!paths_[path].is_probed && !is_congested) return true;
  const PathStats stats = transport_.stats(path);
  if (!is_congested) return !stats.unsent || stats.stranded;
  return !stats.unsent && !(is_late && paths_[path].is_probed && !stats.delivered);
}

// The kernel knows only of the hop to a relay. Beyond that, nothing but the peer's acknowledgements shows progress.
PathStats LossRecovery::delivery_on(PathId path) {
  if (!selector_.is_relayed(path)) return transport_.stats(path);
  return {.in_flight = true, .bytes_acked = window_.progress()};
}

void LossRecovery::check(PathId path, Time now, SendProbe send_probe) {
  PathState& state = paths_[path];
  state.check_at = kNever;
  // A suspect path is probed until it answers or is closed.
  if (selector_.is_suspect(path)) return on_timeout(path, delivery_on(path), now, send_probe);

  const Time oldest = oldest_sent(path, {});
  if (oldest > state.first_timeout) state.timeouts = 0;
  if (oldest == kNever) {
    state.recheck_at = kNever;
    return;
  }

  // On TCP any later packet does the work of a probe, so the timeout runs from the newest fragment.
  Time since = quiet_pending() ? oldest : oldest_sent(path, state.delivered_before);
  if (since != kNever && state.reliable && state.timeouts == 0 && !quiet_pending()) since = state.last_sent;
  const Time overdue = oldest + timeouts().overdue() + extra_patience(state, now);
  const Time late = std::min({overdue, state.recheck_at, since == kNever ? kNever : since + probe_timeout(state, now)});
  if (now < late && state.timeouts == 0) return schedule(state, late);

  const PathStats stats = delivery_on(path);
  const bool checked_before = std::exchange(state.checked_at, now) >= oldest;
  const bool moved = std::exchange(state.bytes_acked, stats.bytes_acked) != stats.bytes_acked && checked_before;
  if (state.reliable && stats.delivered) {
    state.delivered_before = now;
    if (now < overdue && !quiet_pending()) {
      state.timeouts = 0;
      return schedule(state, overdue);
    }
  } else if (state.reliable && moved) {
    state.timeouts = 0;
    needs_new_path_ = false;
    if (now < overdue) return schedule(state, now + probe_timeout(state, now));
  }
  on_timeout(path, stats, now, send_probe);
}

void LossRecovery::on_timeout(PathId path, const PathStats& stats, Time now, SendProbe send_probe) {
  PathState& state = paths_[path];
  if (++state.timeouts == 1) state.first_timeout = now;
  state.recheck_at = kNever;
  const bool probe_all = state.timeouts >= kTimeoutsToProbeAllPaths && window_.sent_on(path) != 0;
  for (const PathId each : selector_.up())
    if ((each == path || probe_all) && is_worth_probing(each, each == path, now)) send_probe(each);

  // Bytes in flight to a busy peer are acknowledged by its kernel within the longest acknowledgement delay.
  const bool cannot_deliver =
      stats.retransmitting || ((stats.in_flight || stats.stranded) && now - state.first_timeout > kMaxAckDelay);
  const bool may_be_slow = now - state.first_timeout < patience(now);
  needs_new_path_ |= probe_all && state.timeouts >= kTimeoutsToOpenPath && cannot_deliver && all_paths_silent_;
  needs_new_path_ &= !may_be_slow;
  all_paths_silent_ |= probe_all;
  const Duration least_gap = congestion_.holds(now) ? kProbeGapUnderCongestion : 0s;
  schedule(state, now + std::max(timeouts().backoff(state.timeouts), least_gap));
}

Time LossRecovery::oldest_sent(PathId path, Time not_before) const {
  Time oldest = kNever;
  for (Sequence at = window_.begin(); at != window_.end(); ++at) {
    const Fragment& fragment = window_[at];
    if (fragment.is_sent_on(path) && fragment.sent >= not_before) oldest = std::min(oldest, fragment.sent);
  }
  return oldest;
}

// Returns how many fragments it made due.
size_t LossRecovery::resend(PathId path, Time sent_before) {
  const size_t before = window_.sent_on(path);
  for (Sequence at = window_.begin(); at != window_.end() && window_.sent_on(path) != 0; ++at)
    if (Fragment& fragment = window_[at]; fragment.is_sent_on(path) && fragment.sent < sent_before)
      window_.mark_due(fragment);
  return before - window_.sent_on(path);
}

bool LossRecovery::hedge(PathId path, Time sent_before, bool within_budget) {
  constexpr int64_t kOverdraft = -int64_t{kMaxPayload};
  size_t copied = 0;
  for (Sequence at = window_.begin(); at != window_.end() && window_.sent_on(path) != 0; ++at) {
    Fragment& fragment = window_[at];
    if (!fragment.is_sent_on(path) || fragment.sent >= sent_before) continue;
    const int64_t left = hedge_budget_ - static_cast<int64_t>(fragment.bytes_to_come());
    if (within_budget && left < kOverdraft) break;
    hedge_budget_ = std::max(left, kOverdraft);
    copied += fragment.bytes_to_come();
    shared_.counters.hedges.add();
    window_.mark_due(fragment);
  }
  return hedge_budget_ < 0 && copied > kSmallPayloadBytes;
}

void LossRecovery::schedule(PathState& state, Time when) {
  state.check_at = std::min(state.check_at, when);
  due_ = std::min(due_, when);
}

}  // namespace halyard
