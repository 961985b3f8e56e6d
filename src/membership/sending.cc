// What membership sends, and when.
#include <algorithm>

#include "base/digest.h"
#include "membership/membership.h"

namespace halyard {

using Kind = Datagram::Kind;

Datagram Membership::draft(Kind kind, Time now) const {
  return {.header = {.kind = kind,
                     .depth = wired_digest_ == view_.digest() ? depth_ : uint8_t{0},
                     .from = self_,
                     .token = mine_.token,
                     .stamp = clock_.stamp(now),
                     .alarm_until = roll_.alarm_until(),
                     .wary_until = roll_.wary_until(),
                     .digest = view_.digest(),
                     .log_size = view_.log_size()}};
}

void Membership::send(Datagram& datagram, Identity to, const Endpoint& endpoint, bool urgent) {
  datagram.header.to = to;
  outgoing_.push_back({endpoint, datagram.encode(), urgent});
}

void Membership::send_obituary(Identity to, const Endpoint& endpoint, std::vector<Verdict> verdicts, uint8_t flags,
                               Time now) {
  Datagram obituary = draft(Kind::kFailureNotice, now);
  obituary.header.flags = flags;
  obituary.verdicts = std::move(verdicts);
  send(obituary, to, endpoint);
}

void Membership::send_probe(Identity to, uint8_t flags, Time now) {
  Datagram probe = draft(Kind::kProbe, now);
  probe.header.flags = flags;
  send(probe, to, view_.endpoint(to.rank));
}

void Membership::repeat_outgoing() {
  const std::vector<Outgoing> once = outgoing_;
  for (int copies = 1; copies < kFinalMessageCopies; ++copies)
    outgoing_.insert(outgoing_.end(), once.begin(), once.end());
}

// A cut loses every datagram, and a full queue only a share, but beats are too few to show which. So before a silence
// costs a living rank its place, it is put to many more. They go one at a time, since a queue loses a burst as one.
void Membership::press(Time now) {
  next_press_ = kNever;
  for (const auto& [rank, edge] : edges_) {
    if (!edge.contested() || edge.disputably_quiet_since() > now - timing_.suspect_after) continue;
    send_probe(edge.peer, Datagram::kAnswerMe, now);
    next_press_ = now + jittered(timing_.press, mix(self_.rank, rank, now.time_since_epoch().count()));
  }
}

// A pause adds to whatever silence came before it. So while a link is full, a lost beat is made up for at once.
void Membership::nudge(Time now) {
  next_nudge_ = kNever;
  if (!roll_.wary(now)) return;
  for (const auto& [rank, edge] : edges_) {
    if (!edge.fixed || view_.host_of(rank) == mine_.host) continue;
    const Duration quiet = now - edge.read_at;  // frames will not do, since the roll does not tell of them
    if (quiet < timing_.nudge_after || quiet >= timing_.suspect_after) continue;
    send_probe(edge.peer, Datagram::kAnswerMe, now);
    next_nudge_ = now + jittered(timing_.nudge, mix(self_.rank, rank, now.time_since_epoch().count()));
  }
}

void Membership::send_due(bool beat, bool urgent, Time now) {
  const size_t sent_before = outgoing_.size();
  const std::vector<Datagram> notes = beat ? write_notes(now) : std::vector<Datagram>();
  for (auto& [rank, edge] : edges_) send_along(edge, beat, urgent, notes, now);
  for (const Rank rank : edges_.take_cooling(now)) send_probe(view_.holder(rank), Datagram::kAnswerMe, now);
  if (beat) tell_condemned(now);
  if (!beat && outgoing_.size() > sent_before) next_flush_ = pace_.after_flush(now);
}

void Membership::send_along(PeerState& edge, bool beat, bool urgent, std::span<const Datagram> notes, Time now) {
  const bool owed = std::exchange(edge.owed_answer, false);
  const bool missed = beat && (!edge.ever_heard() || now - edge.heard_at >= timing_.probe_after);
  const uint8_t ask = missed ? Datagram::kAnswerMe : 0;
  edge.unanswered += missed && edge.suspicion;
  const bool gossips = edge.gossips(now);
  const bool due = gossips ? beat || edge.feed.due(view_) <= now : missed && timing_.enforced;
  if (!due && !owed) return;
  gossips ? send_beat(edge, ask, urgent || owed || missed, notes, now) : send_probe(edge.peer, ask, now);
}

// The roll and the disputes, which are the same for every edge.
std::vector<Datagram> Membership::write_notes(Time now) {
  roll_.forget_old(now);
  disputes_.forget_old(now);
  std::vector<Datagram> notes;
  if (!roll_.alarmed(now)) return notes;

  roll_.witness(self_.rank, clock_.stamp(now));
  for (const auto& [rank, edge] : edges_)
    if (edge.stamp >= Duration::zero()) roll_.witness(rank, edge.stamp);
  const Datagram blank = draft(Kind::kHeartbeat, now);
  roll_.copy_to(notes, blank);
  disputes_.copy_to(notes, blank);
  return notes;
}

void Membership::send_beat(PeerState& edge, uint8_t flags, bool urgent, std::span<const Datagram> notes, Time now) {
  if (edge.wants_gossip(now)) flags |= Datagram::kKeepEdge;
  const auto post = [&](Datagram& datagram) {
    datagram.header.flags = flags;
    datagram.header.log_acked = edge.feed.received();
    send(datagram, edge.peer, view_.endpoint(edge.peer.rank), urgent || datagram.header.log_next > 0);
  };
  // A new edge starts from the first fact. Several such at once must not fill the peer's socket, and push out beats.
  constexpr int kMostAtOnce = 4;
  for (int sent = 0; sent < kMostAtOnce && ((sent == 0 && notes.empty()) || edge.feed.due(view_) <= now); ++sent) {
    Datagram beat = draft(Kind::kHeartbeat, now);
    edge.feed.fill(beat, view_, timing_, pace_.resend(now), now);
    post(beat);
  }
  for (Datagram note : notes) post(note);
}

// Some ranks watch no other host, so when their whole host is condemned only their neighbours can tell them.
std::vector<Verdict> Membership::verdicts_on_host(const Verdict& first) const {
  std::vector<Verdict> verdicts{first};
  for (const Rank rank : view_.ranks_on(view_.host_of(first.process.rank))) {
    if (view_.living(rank) || rank == first.process.rank || verdicts.size() == Datagram::kMostVerdicts) continue;
    if (const auto verdict = view_.verdict_on(view_.holder(rank))) verdicts.push_back(*verdict);
  }
  return verdicts;
}

void Membership::tell_condemned(Time now) {
  std::erase_if(condemned_, [&](const Condemned& condemned) {
    return now >= condemned.until || view_.holder(condemned.process.rank) != condemned.process;
  });
  for (const auto& [process, until] : condemned_)
    if (const auto verdict = view_.verdict_on(process))
      send_obituary(process, view_.endpoint(process.rank), verdicts_on_host(*verdict), 0, now);
}

void Membership::say_farewell(Time now) {
  const auto untold = [&](const PeerState& edge) {
    return edge.gossips(farewell_until_ - timing_.farewell) && !edge.knows_job_is_over;
  };
  const bool done =
      now >= farewell_until_ || std::ranges::none_of(edges_, [&](const auto& entry) { return untold(entry.second); });
  if (done) {
    next_beat_ = kNever;
    if (std::exchange(leaving_, false)) events_.emplace_back(Gone{});
  } else if (now >= next_beat_) {
    next_beat_ = now + (phase_ == Phase::kOver ? timing_.hurried_beat : timing_.resend);
    const uint8_t flags = phase_ == Phase::kOver ? uint8_t{Datagram::kAnswerMe} : last_flags_;
    for (const auto& [rank, edge] : edges_)
      if (untold(edge)) send_obituary(edge.peer, view_.endpoint(rank), last_words_, flags, now);
  }
}

}  // namespace halyard
