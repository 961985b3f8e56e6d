// Membership's phases, and its turn of work.
#include "membership/membership.h"

#include <algorithm>

#include "membership/observer_graph.h"

namespace halyard {
namespace {

constexpr int kFormedDepth = 6;
constexpr int kMostDepth = UINT8_MAX;

bool may_still_run(const std::optional<Verdict>& verdict) {
  return verdict && verdict->cause != HALYARD_CAUSE_EXITED && verdict->cause != HALYARD_CAUSE_PAUSED;
}

Endpoint with_host(Endpoint endpoint, HostIndex host) {
  endpoint.host = host;
  endpoint.incarnation = 0;
  return endpoint;
}

}  // namespace

Membership::Membership(const Setup& setup, Time now)
    : view_(setup.endpoints, setup.rank),
      timing_(setup.failure_timeout, setup.startup_timeout, view_.host_count()),
      mine_(with_host(setup.mine, setup.endpoints[setup.rank].host)),
      replacement_(setup.replacement),
      started_at_(now),
      patient_until_(now + setup.startup_timeout),
      self_{setup.rank, 0},
      phase_(setup.replacement ? Phase::kRequesting : Phase::kStarting),
      clock_(now, timing_.grain),
      edges_(timing_, view_, setup.rank),
      pace_(timing_, view_.ranks_on(mine_.host).size()),
      roll_(timing_, view_, clock_, setup.rank),
      disputes_(timing_, view_, clock_, roll_),
      judge_(timing_, view_, clock_, edges_, roll_, disputes_, setup.rank),
      formed_(setup.replacement),
      awake_at_(now),
      advanced_at_(now),
      next_beat_(now),
      next_flush_(now) {
  if (setup.seen_exit) view_.add(Verdict{{setup.rank, *setup.seen_exit}, HALYARD_CAUSE_EXITED});
  if (replacement_) joiner_.emplace(timing_, view_, setup.rank, mine_, now);
  follow_view(now);
}

void Membership::handle_exit(Identity process) {
  if (!is_member() && phase_ != Phase::kRequesting) return;
  // This may be the only witness, and its program may exit as soon as it is told. So the news cannot wait for company.
  if (view_.living(process)) next_flush_ = kLongAgo;
  view_.add(Verdict{process, HALYARD_CAUSE_EXITED});
}

// It needs no second opinion, since a process that wakes after so long finds by itself that it is out.
void Membership::handle_liveness_stamp(Identity process, Time when, Time now) {
  if (when <= now - timing_.suspect_after) disputes_.complain(self_.rank, process.rank, now);
  if (when <= now - timing_.silent_after) view_.add(Verdict{process, HALYARD_CAUSE_SILENT});
}

void Membership::engage(Identity peer, bool lasting, Time patient_until, Time now) {
  if (is_member()) edges_.engage(peer, lasting, patient_until, now);
}

void Membership::leave(Time now) {
  if (is_member()) end_job({self_, HALYARD_CAUSE_LEFT}, now);
  leaving_ = true;
  next_beat_ = now;
}

void Membership::resign(Time now) {
  if (is_member() || phase_ == Phase::kCatchingUp) go_out({self_, HALYARD_CAUSE_EXITED}, HALYARD_CAUSE_EXITED, now);
}

void Membership::advance(Time now) {
  wake(now);
  advanced_at_ = now;
  follow_view(now);
  if (!is_member()) pursue_claim(now);
  if (is_member()) hold_court(now);
  const bool forming = is_member() && measure_depth();
  if (phase_ == Phase::kStarting) finish_starting();

  if (phase_ == Phase::kOver || phase_ == Phase::kOut) return say_farewell(now);
  const bool alarmed = roll_.alarmed(now);
  const bool new_alarm = !std::exchange(alarm_passed_on_, alarmed) && alarmed;
  const bool beat = now >= next_beat_ || new_alarm || forming;
  if (beat) next_beat_ = now + (alarmed || joiner_ || !condemned_.empty() ? timing_.hurried_beat : timing_.beat);
  // A program may exit on the first news that it hears, and must not then be taken for the first to fail.
  const bool first_news = view_.has_news() && std::exchange(latest_news_, now) < now - timing_.farewell;
  if (beat || first_news || now >= next_flush_) send_due(beat, new_alarm || forming, now);
  if (first_news) repeat_outgoing();
  if (next_press_ == kNever || now >= next_press_) press(now);
  if (next_nudge_ == kNever || now >= next_nudge_) nudge(now);
}

Time Membership::next_wake() const {
  if (phase_ == Phase::kOver || phase_ == Phase::kOut) return next_beat_;
  Time due = kNever;
  for (const auto& [rank, edge] : edges_) {
    if (edge.owed_answer) due = kLongAgo;
    if (edge.gossips(awake_at_)) due = std::min(due, edge.feed.due(view_));
  }
  return std::min({next_beat_, next_press_, next_nudge_, std::max(due, next_flush_)});
}

std::optional<Membership::Event> Membership::take_event() {
  if (!events_.empty()) {
    const Event event = events_.front();
    events_.pop_front();
    return event;
  }
  if (!is_member()) return std::nullopt;
  const std::optional<Update> fact = view_.take_news();
  if (!fact) return std::nullopt;
  return std::visit([](const auto& news) { return Event(news); }, *fact);
}

std::vector<Identity> Membership::exits_to_watch() const {
  std::vector<Identity> watched;
  if (is_member()) watched = exit_neighbours_;
  if (phase_ == Phase::kRequesting && joiner_) watched = joiner_->exits_to_watch();
  // A new machine can take over a host's index while the old one still runs, and pids there mean nothing here.
  std::erase_if(watched, [&](Identity peer) { return view_.endpoint(peer.rank).addresses != mine_.addresses; });
  return watched;
}

std::vector<Identity> Membership::liveness_stamps_to_read(Time now) const {
  std::vector<Identity> unheard;
  if (!is_member() || !roll_.alarmed(now)) return unheard;
  for (const auto& [rank, edge] : edges_) {
    const Endpoint& endpoint = view_.endpoint(rank);
    if (edge.fixed && edge.counts_from > edge.heard_at && endpoint.host == mine_.host &&
        endpoint.addresses == mine_.addresses)
      unheard.push_back(edge.peer);
  }
  return unheard;
}

// Comes before anything else, so that a process that slept too long acts on nothing that it finds when it wakes.
void Membership::wake(Time now) {
  const Duration gap = now - std::exchange(awake_at_, now);
  if (gap > 2 * timing_.beat) roll_.discount(gap, now);
  if (gap > timing_.absence && roll_.wary(now)) edges_.excuse(gap - timing_.beat);
  if (timing_.enforced && phase_ == Phase::kRunning && gap > timing_.timeout)
    go_out({self_, HALYARD_CAUSE_PAUSED}, HALYARD_CAUSE_PAUSED, now);
}

void Membership::follow_view(Time now) {
  if (!is_member() && phase_ != Phase::kCatchingUp) return;
  if (const auto verdict = view_.verdict_on(self_)) {
    if (joiner_) return knock_again(now);
    return go_out(*verdict, verdict->cause, now);
  }
  for (const Identity failed : edges_.prune(now))
    if (may_still_run(view_.verdict_on(failed))) condemned_.push_back({failed, now + timing_.farewell});
  if (!is_member() || wired_digest_ == view_.digest()) return;
  wired_digest_ = view_.digest();
  farthest_.reset();
  depth_ = 0;
  edges_.rewire(now, formed_ ? now : std::max(now, patient_until_));
  exit_neighbours_.clear();
  for (const Rank rank : exit_watchers(view_, self_.rank)) exit_neighbours_.push_back(view_.holder(rank));
}

void Membership::hold_court(Time now) {
  if (!timing_.enforced) return;
  roll_.witness(self_.rank, clock_.stamp(now));
  for (bool more = true; more && is_member();) {  // a verdict closes a ring, which may expose the next lost host
    judge_.suspect(now);
    const auto [verdicts, evictions] = judge_.rule(now);
    events_.insert(events_.end(), evictions.begin(), evictions.end());
    for (const Verdict& verdict : verdicts) view_.add(verdict);
    more = !verdicts.empty();
    if (more) follow_view(now);
  }
  // While the job is still starting, a majority may simply not be there yet.
  if (!is_member() || !(formed_ || judge_.troubled_for(timing_.strand_after, now))) return;
  if (const auto silent = judge_.stranded(timing_.strand_after, now))
    go_out({*silent, HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
}

// Returns whether the neighbours are waiting to hear of the change, as they are while the job is forming.
bool Membership::measure_depth() {
  if (view_.has_news()) return false;
  int nearest = kMostDepth - 1;
  for (const auto& [rank, edge] : edges_)
    if (edge.fixed) nearest = std::min<int>(nearest, edge.digest == view_.digest() ? edge.depth : 0);
  const bool awaited = !formed_ && nearest >= depth_ && depth_ > 0;
  depth_ = std::max<int>(depth_, nearest + 1);
  formed_ = formed_ || depth_ >= std::min(view_.size(), kFormedDepth) ||
            (depth_ > 1 && fixed_watchers(view_, self_.rank).size() + 1 == size_t(view_.living_count()));
  return awaited;
}

void Membership::go_out(const Verdict& reason, halyard_cause told, Time now) {
  last_words_ = verdicts_on_host({self_, told});
  last_flags_ = reason.cause == HALYARD_CAUSE_NO_MAJORITY ? Datagram::kNoMajority : 0;
  // A claimant with no sponsor has no incarnation of its own to give up.
  if (phase_ == Phase::kRequesting) edges_.clear();
  phase_ = Phase::kOut;
  events_.emplace_back(Out{reason});
  next_beat_ = now;
  farewell_until_ = now + timing_.farewell;
}

// One verdict stands for all who leave: it shows that every rank has reached the final barrier.
void Membership::end_job(const Verdict& left, Time now) {
  while (const auto fact = view_.take_news()) std::visit([&](const auto& news) { events_.emplace_back(news); }, *fact);
  if (left.process != self_) events_.emplace_back(left);
  if (phase_ == Phase::kStarting) events_.emplace_back(Ready{self_.incarnation});
  phase_ = Phase::kOver;
  last_words_ = {left};
  next_beat_ = now;
  farewell_until_ = now + timing_.farewell;
}

}  // namespace halyard
