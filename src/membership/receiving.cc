// How membership handles each kind of datagram.
#include <algorithm>

#include "membership/membership.h"

namespace halyard {
namespace {

using Kind = Datagram::Kind;

const Verdict* find_left(const Datagram& datagram) {
  const auto found = std::ranges::find(datagram.verdicts, HALYARD_CAUSE_LEFT, &Verdict::cause);
  return found == datagram.verdicts.end() ? nullptr : &*found;
}

}  // namespace

bool Membership::handle_datagram(ByteView bytes, Time now) {
  const std::optional<Datagram> datagram = Datagram::parse(bytes, view_.size(), view_.host_count());
  if (!datagram) return false;
  wake(now);
  const Datagram::Header& header = datagram->header;
  if (phase_ == Phase::kOver || phase_ == Phase::kExcluded)
    handle_after_the_end(*datagram, now);
  else if (header.kind == Kind::kFailureNotice)
    handle_failure_notice(*datagram, now);
  else if (header.to == self_ && header.from.rank != self_.rank)
    handle_sign_of_life(*datagram, now);
  return true;
}

void Membership::learn_verdicts(std::span<const Verdict> verdicts, Time now) {
  using Source = UnconfirmedVerdicts::Source;
  for (const Verdict& verdict : verdicts) {
    const bool is_news = !view_.verdict_on(verdict.process);
    view_.add(verdict);
    if (is_news && timing_.enforced)
      unconfirmed_.add(verdict, phase_ == Phase::kRunning ? Source::kHeard : Source::kBeforeStart, now);
  }
}

void Membership::handle_sign_of_life(const Datagram& datagram, Time now) {
  const Datagram::Header& header = datagram.header;
  const Identity from = header.from;
  if (const auto verdict = view_.verdict_on(from)) return send_failure_notice(from, {*verdict}, 0, now);
  learn_verdicts(datagram.verdicts, now);
  view_.add_updates_of(datagram);
  if (!view_.living(from)) return;
  if (on_contact_) on_contact_(from.rank, now);

  if (const Duration jump = clock_.catch_up(header.stamp, now); jump > timing_.heartbeat) {
    vector_.discount(jump, now);
    if (formed_ && phase_ == Phase::kRunning) handle_clock_jump(now);  // this machine's clocks have stood still
  }
  vector_.note_alive(from.rank, header.stamp);
  vector_.note_in_touch(view_.host_of(from.rank), header.echo);
  vector_.note_congestion(header.congested_until, now);
  witnesses_.note_heard(from.rank, now);
  const bool is_answer =
      header.kind == Kind::kProbe && !datagram.has(Datagram::kAnswerMe) && !datagram.has(Datagram::kOverdue);
  if (is_answer) open_routes_.note_answer(view_.endpoint(from.rank), now);
  if (datagram.has(Datagram::kOverdue) && phase_ == Phase::kRunning && is_blocked(now))
    return exclude_self({self_, HALYARD_CAUSE_PAUSED}, HALYARD_CAUSE_PAUSED, now);

  PeerState* peer = datagram.has(Datagram::kWantsGossip) ? &peers_.to(from.rank, now) : peers_.find(from);
  if (!peer) {
    if (datagram.has(Datagram::kAnswerMe)) send_probe(from, 0, now);
    return;
  }
  const bool newest = header.stamp >= peer->stamp;
  if (header.stamp > peer->stamp) {  // neither a duplicate nor a replay
    peer->stamp = header.stamp;
    peer->read_at = now;
    peer->has_released_us = datagram.has(Datagram::kReleased);
    peer->in_touch_at = std::max(peer->in_touch_at, clock_.local(header.echo));
    peer->note_heard(std::max(clock_.local(header.stamp), advanced_at_), timing_);
    if (datagram.has(Datagram::kAnswerMe) && header.kind == Kind::kProbe)
      send_probe(from, 0, now);
    else if (datagram.has(Datagram::kAnswerMe))
      peer->owed_answer = true;
    if (datagram.has(Datagram::kWantsGossip)) peer->peer_gossips_until = now + timing_.timeout;
  }
  if (header.kind == Kind::kHeartbeat) handle_heartbeat(datagram, *peer, newest, now);
}

void Membership::handle_heartbeat(const Datagram& heartbeat, PeerState& peer, bool newest, Time now) {
  const Datagram::Header& header = heartbeat.header;
  peer.log_sync.receive(heartbeat, newest, view_, limiter_.resend(now), now);
  if (newest) {
    peer.digest = header.digest;
    peer.depth = header.depth;
    peer.owed_answer = peer.owed_answer || header.log_next > header.log_first;
  }
  if (header.alert_until > clock_.stamp(now)) vector_.raise_alert(header.alert_until, now);
  vector_.merge(heartbeat, now);
  reports_.merge(heartbeat, now);
  unconfirmed_.merge(heartbeat);
  evaluator_.note_reports(heartbeat);
}

void Membership::handle_failure_notice(const Datagram& notice, Time now) {
  if (const Verdict* left = find_left(notice)) {
    end_job(*left, now);
    return handle_after_the_end(notice, now);
  }
  const Identity from = notice.header.from;
  const bool is_leave_message = !notice.verdicts.empty() && notice.verdicts.front().process == from;
  // Two processes on one machine each count its votes, so if each has a verdict on the other, neither may stay.
  if (from.rank != kNoRank && view_.verdict_on(from) && !is_leave_message && !shares_machine(from.rank)) return;

  if (notice.has(Datagram::kNoQuorum)) unconfirmed_.note_peer_without_quorum();
  // The sender has lost its majority. If this process has too, they are on the same side of a partition, and its error
  // must name a rank on the other side and not the sender.
  if (notice.has(Datagram::kNoQuorum) && (phase_ == Phase::kRunning || (is_member() && formed_))) {
    if (const auto silent = evaluator_.missing_from_quorum(timing_.timeout, now)) {
      exclude_self({*silent, HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
      return handle_after_the_end(notice, now);
    }
  }
  // What made the sender exit comes before its exit.
  const bool has_exited = is_leave_message && notice.verdicts.front().cause == HALYARD_CAUSE_EXITED;
  for (const Verdict& verdict : std::span(notice.verdicts).subspan(has_exited)) view_.add(verdict);
  if (has_exited) view_.add(notice.verdicts.front());
  if (is_leave_message)
    view_.add(Standing{from, Standing::Kind::kExited,
                       notice.standings.empty() ? Standing::kNoRival : notice.standings.front().rival});
}

void Membership::handle_after_the_end(const Datagram& datagram, Time now) {
  const Datagram::Header& header = datagram.header;
  if (phase_ == Phase::kExcluded) {
    // Some ranks have no remote observers. When a whole host is excluded, the other ranks there pass on their verdicts.
    if (header.kind != Kind::kFailureNotice || now >= leave_until_) return;
    for (const Verdict& verdict : datagram.verdicts) {
      if (view_.endpoint(verdict.process.rank).host != mine_.host || verdict.cause == HALYARD_CAUSE_LEFT ||
          leave_verdicts_.size() >= Datagram::kMostVerdicts ||
          std::ranges::count(leave_verdicts_, verdict.process, &Verdict::process))
        continue;
      leave_verdicts_.push_back(verdict);
      next_heartbeat_ = std::min(next_heartbeat_, now + timing_.flush);
    }
    return;
  }

  const bool knows = find_left(datagram) != nullptr;
  if (PeerState* peer = peers_.find(header.from); peer && knows) peer->knows_job_is_over = true;
  if (header.from.rank == kNoRank || (knows && !datagram.has(Datagram::kAnswerMe))) return;
  send_failure_notice(header.from, leave_verdicts_, 0, now);
}

}  // namespace halyard
