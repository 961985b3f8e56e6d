// What membership does with each datagram.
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

bool Membership::handle_datagram(ByteView bytes, const Endpoint& source, Time now) {
  const std::optional<Datagram> datagram = Datagram::parse(bytes, view_.size(), view_.host_count());
  if (!datagram) return false;
  wake(now);
  const Datagram::Header& header = datagram->header;
  if (phase_ == Phase::kOver || phase_ == Phase::kOut)
    handle_after_the_end(*datagram, now);
  else if (header.kind == Kind::kJoinRequest)
    handle_knock(*datagram, now);
  else if (header.kind == Kind::kJoinReply)
    handle_answer(*datagram, now);
  else if (header.kind == Kind::kFailureNotice)
    handle_obituary(*datagram, now);
  else if (phase_ != Phase::kRequesting && header.to == self_ && header.from.rank != self_.rank)
    handle_sign_of_life(*datagram, source, now);
  return true;
}

void Membership::handle_sign_of_life(const Datagram& datagram, const Endpoint& source, Time now) {
  const Datagram::Header& header = datagram.header;
  const Identity from = header.from;
  if (view_.living(from) && from.incarnation > 0 && view_.endpoint(from.rank).token != header.token)
    view_.add(Verdict{from, HALYARD_CAUSE_UNREACHABLE});  // a rival claimant was admitted too
  if (const auto verdict = view_.verdict_on(from)) return send_obituary(from, source, {*verdict}, 0, now);
  view_.add_facts_of(datagram);  // which may be the first word of the sender's own admission
  if (!view_.living(from)) return;

  if (const Duration jump = clock_.catch_up(header.stamp, now); jump > timing_.beat) roll_.discount(jump, now);
  roll_.witness(from.rank, header.stamp);
  roll_.beware(header.wary_until);

  PeerState* edge = datagram.has(Datagram::kKeepEdge) ? &edges_.to(from.rank, now) : edges_.find(from);
  if (!edge) {
    if (datagram.has(Datagram::kAnswerMe)) send_probe(from, 0, now);
    return;
  }
  const bool newest = header.stamp >= edge->stamp;
  if (header.stamp > edge->stamp) {  // not a copy, nor a replay
    edge->stamp = header.stamp;
    edge->read_at = now;
    edge->hear(std::max(clock_.local(header.stamp), advanced_at_), timing_);
    if (datagram.has(Datagram::kAnswerMe) && header.kind == Kind::kProbe)
      send_probe(from, 0, now);
    else if (datagram.has(Datagram::kAnswerMe))
      edge->owed_answer = true;
    if (datagram.has(Datagram::kKeepEdge)) edge->courtesy_until = now + timing_.timeout;
  }
  if (header.kind == Kind::kHeartbeat) handle_beat(datagram, *edge, newest, now);
}

void Membership::handle_beat(const Datagram& beat, PeerState& edge, bool newest, Time now) {
  const Datagram::Header& header = beat.header;
  edge.feed.receive(beat, newest, view_, pace_.resend(now), now);
  if (newest) {
    edge.digest = header.digest;
    edge.depth = header.depth;
    edge.owed_answer = edge.owed_answer || header.log_next > header.log_first;
  }
  if (header.alarm_until > clock_.stamp(now)) roll_.raise_alarm(header.alarm_until, now);
  roll_.merge(beat);
  disputes_.merge(beat, now);

  if (phase_ == Phase::kCatchingUp && header.depth > 0 && edge.feed.received() >= header.log_size)
    phase_ = Phase::kStarting;
}

void Membership::handle_obituary(const Datagram& obituary, Time now) {
  if (const Verdict* left = find_left(obituary)) {
    if (!is_member()) return go_out(*left, HALYARD_CAUSE_EXITED, now);
    end_job(*left, now);
    return handle_after_the_end(obituary, now);
  }
  const Identity from = obituary.header.from;
  const bool are_last_words = !obituary.verdicts.empty() && obituary.verdicts.front().process == from;
  if (from.rank != kNoRank && view_.verdict_on(from) && !are_last_words) return;

  // The sender may be on this side of a partition. If so, the ranks to blame are those on the other.
  if (obituary.has(Datagram::kNoMajority) && (phase_ == Phase::kRunning || (is_member() && formed_))) {
    if (const auto silent = judge_.stranded(timing_.timeout, now)) {
      go_out({*silent, HALYARD_CAUSE_NO_MAJORITY}, HALYARD_CAUSE_UNREACHABLE, now);
      return handle_after_the_end(obituary, now);
    }
  }
  for (const Verdict& verdict : obituary.verdicts) view_.add(verdict);
}

void Membership::handle_after_the_end(const Datagram& datagram, Time now) {
  const Datagram::Header& header = datagram.header;
  if (phase_ == Phase::kOut) {
    // When a whole host goes out, those of its ranks that watch no other host have only their neighbours to speak for
    // them.
    if (header.kind != Kind::kFailureNotice || now >= farewell_until_) return;
    for (const Verdict& verdict : datagram.verdicts) {
      if (view_.host_of(verdict.process.rank) != mine_.host || verdict.cause == HALYARD_CAUSE_LEFT ||
          last_words_.size() >= Datagram::kMostVerdicts ||
          std::ranges::count(last_words_, verdict.process, &Verdict::process))
        continue;
      last_words_.push_back(verdict);
      next_beat_ = std::min(next_beat_, now + timing_.flush);
    }
    return;
  }

  const bool knows = find_left(datagram) != nullptr;
  if (PeerState* edge = edges_.find(header.from); edge && knows) edge->knows_job_is_over = true;
  if (header.from.rank == kNoRank || (knows && !datagram.has(Datagram::kAnswerMe))) return;
  const bool claimant = header.kind == Kind::kJoinRequest && !datagram.admissions.empty();
  send_obituary(header.from, claimant ? datagram.admissions.front().endpoint : view_.endpoint(header.from.rank),
                last_words_, 0, now);
}

}  // namespace halyard
