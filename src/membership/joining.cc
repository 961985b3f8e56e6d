// Membership's start-up: starting with the job, joining it as a replacement, and admitting other replacements.
#include <algorithm>

#include "membership/membership.h"
#include "membership/observer_graph.h"

namespace halyard {

void Membership::pursue_join(Time now) {
  if (!joiner_) return;
  if (phase_ == Phase::kCatchingUp) {
    const auto heard_lately = [&](const auto& entry) {
      return now - entry.second.quiet_since() < timing_.leave_period;
    };
    if (std::ranges::none_of(peers_, heard_lately)) restart_join(now);
  }
  if (phase_ != Phase::kRequesting) return;

  if (joiner_->refused(now)) {
    phase_ = Phase::kExcluded;
    events_.emplace_back(Refused{view_.holder(self_.rank)});
  } else if (joiner_->must_admit_itself(now)) {
    view_.add(joiner_->request());
    self_ = view_.holder(self_.rank);
    phase_ = Phase::kStarting;
    barrier_.begin_wait();
    follow_view(now);
  } else if (now >= next_heartbeat_) {
    for (const Joiner::Seed& seed : joiner_->take_seeds(now)) send_join_request(seed, joiner_->request(), now);
  }
}

// The seed may be another joiner, so the request also carries the verdicts that show which incarnations are used.
void Membership::send_join_request(const Joiner::Seed& seed, const Admission& request, Time now) {
  Datagram join_request = draft(Datagram::Kind::kJoinRequest, now);
  join_request.admissions = {request};
  for (const Rank rank : {self_.rank, seed.rank}) {
    const auto verdict = view_.latest_verdict(rank);
    if (!verdict) continue;
    join_request.verdicts.push_back(*verdict);
    if (view_.has_stopped(verdict->process))
      join_request.standings.push_back({verdict->process, Standing::Kind::kExited});
  }
  send(join_request, {seed.rank, 0}, seed.endpoint);
}

void Membership::handle_join_request(const Datagram& join_request, Time now) {
  if (join_request.admissions.size() != 1) return;
  const Admission& request = join_request.admissions.front();
  learn_verdicts(join_request.verdicts, now);
  // A member trusts only other members on who has stopped. The sender may have been admitted on the far side of a cut.
  if (phase_ == Phase::kRequesting)
    for (const Standing& standing : join_request.standings) view_.add(standing);
  if (joiner_ && request.rank != self_.rank) {
    joiner_->met(request, now);  // kept even after admission, in case the introducer is lost
    // Only news is answered, or two joiners whose ranks are held by rivals would answer each other without end.
    const std::optional<Verdict> latest = view_.latest_verdict(request.rank);
    const bool is_news = latest && !std::ranges::count(join_request.verdicts, latest->process, &Verdict::process);
    if (is_news && phase_ == Phase::kRequesting)
      send_join_request({request.rank, request.endpoint}, joiner_->request(), now);
  }
  follow_view(now);
  if (!is_member()) return;

  // A request names the incarnation that it wants, so a replayed request asks for one that is already used.
  const Identity holder = view_.holder(request.rank);
  if (view_.has_stopped(holder) && request.endpoint.incarnation == holder.incarnation + 1) view_.add(request);

  Datagram answer = draft(Datagram::Kind::kJoinReply, now);
  view_.copy_update_about(request.rank, answer);
  view_.copy_update_about(self_.rank, answer);
  send(answer, join_request.header.from, request.endpoint);
}

void Membership::handle_join_reply(const Datagram& answer, Time now) {
  if (phase_ != Phase::kRequesting || !joiner_ || answer.header.to.rank != self_.rank) return;
  const Identity introducer = answer.header.from;
  const Incarnation asked_for = joiner_->request().endpoint.incarnation;
  learn_verdicts(answer.verdicts, now);
  view_.add_updates_of(answer);
  if (!view_.living(introducer) || introducer.rank == self_.rank) return;
  joiner_->answered_by(introducer.rank, now);
  // The verdict is new, so ask again at once.
  if (joiner_->request().endpoint.incarnation != asked_for) next_heartbeat_ = now;
  clock_.catch_up(answer.header.stamp, now);

  // An earlier admission counts only if this reply repeats it. The introducer that made it may have failed untold.
  const bool confirmed = std::ranges::count(answer.admissions, self_.rank, &Admission::rank) > 0;
  if (!joiner_->granted() || !confirmed) return;
  admissions_ += std::exchange(self_, view_.holder(self_.rank)) != self_;
  phase_ = Phase::kCatchingUp;
  barrier_.begin_wait();
  peers_.to(introducer.rank, now).gossip_until = kNever;
  next_heartbeat_ = now;
}

void Membership::restart_join(Time now) {
  const auto verdict = view_.verdict_on(self_);
  if (verdict && admissions_ >= thresholds::kMostAdmissions) return exclude_self(*verdict, verdict->cause, now);
  phase_ = Phase::kRequesting;
  peers_.clear();
  graph_digest_.reset();
  depth_ = 0;
  if (joiner_) joiner_->start_over(now);
}

// A large job opens thousands of routes at once, and a few may take very long. After `stragglers`, half of the remote
// observers are enough. Starting sooner would slow the detection of a host that is lost during start-up.
bool Membership::observers_have_answered() const {
  int remote = 0;
  int unheard = 0;
  for (const auto& [rank, peer] : peers_) {
    remote += peer.fixed && view_.host_of(rank) != mine_.host;
    unheard += peer.fixed && !peer.ever_heard();
  }
  return unheard <= (timing_.large_network && awake_at_ >= started_at_ + timing_.stragglers ? remote / 2 : 0);
}

void Membership::finish_starting(Time now) {
  if (replacement_) barrier_.keep_active(clock_.stamp(now) + timing_.alert);
  if (view_.has_changes()) return;
  if (replacement_) {
    if (!barrier_.wait_is_over() || (timing_.enforced && lease_.since() < now - timing_.recent)) return;
    view_.add(Standing{self_, Standing::Kind::kVoter});
    for (auto& [rank, peer] : peers_) peer.gossip_until = std::min(peer.gossip_until, awake_at_ + timing_.linger);
  } else {
    // If there is already a verdict, start-up ends without the slow observers, so that the caller learns of it in time.
    if (observers_have_answered())
      grace_until_ = std::min(grace_until_, awake_at_ + timing_.linger);
    else if (view_.digest() == 0)
      return;
    lease_.restart(now);
  }
  phase_ = Phase::kRunning;
  joiner_.reset();
  events_.emplace_back(Ready{self_.incarnation});
}

}  // namespace halyard
