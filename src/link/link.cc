// The sending half of a link. The receiving half is in link_input.cc.
#include "link/link.h"

#include "base/assert.h"

namespace halyard {

Link::Link(Transport& transport, Target& target, LinkShared& shared, Sequence first)
    : transport_(transport),
      shared_(shared),
      window_(first),
      send_queue_(window_, requests_, shared.blocks, transport),
      congestion_(shared),
      recovery_(window_, selector_, congestion_, transport, shared),
      receiver_(first, target, requests_, *this, shared),
      ack_(first) {}

OperationId Link::issue(StreamId stream, Operation operation, Time now) {
  operation.halve = is_worth_halving(operation);
  // Halves often cross. And where loss is heavy, or a copy would be many packets, it is cheaper that TCP finds each
  // loss, by the next packet on its path.
  const bool leaves_it_to_tcp = operation.halve || shared_.loss.heavy() || recovery_.has_long_fragments();
  if (leaves_it_to_tcp) operation.header.flags &= ~Header::kInTurn;
  operation.use_second_path &= !operation.halve && !(leaves_it_to_tcp && shared_.loss.any());
  // To a peer that is behind, the answer on the same path comes a step later, and on two paths in turn two steps.
  operation.use_second_path &= !recovery_.keeps_to_one_path(now);
  return send_queue_.issue(stream, operation, [&](Fragment& fragment) { transmit(fragment, now); });
}

// TCP acknowledges every second packet at once, with a packet of its own, but lets the acknowledgement of a lone packet
// travel with the next data. So a put that needs two packets costs three on one path, and only two on two paths.
bool Link::is_worth_halving(const Operation& operation) const {
  const size_t bytes = operation.source.size();
  const bool needs_two = bytes + sizeof(Header) > packet_bytes_ && bytes / 2 + 2 * sizeof(Header) <= packet_bytes_;
  if (!needs_two || packet_bytes_ < kMinPacketBytesToHalve || operation.header.kind != FrameKind::kWrite) return false;
  const auto path = selector_.pick(transport_, false);
  return window_.bytes() <= bytes && path && selector_.second_best(transport_, *path);
}

void Link::on_quiet(StreamId stream, Time now) {
  if (Stream* own = send_queue_.find(stream); own && own->since_quiet != 0)
    own->between_quiets = std::exchange(own->since_quiet, 0);
  recovery_.on_quiet(now, [&](PathId path) { send_probe(path, now); });
}

bool Link::detach(StreamId stream, OperationId end, SourceCopies& copies, OnCancelled on_cancelled) {
  Stream* own = send_queue_.find(stream);
  if (!own) return true;
  if (!send_queue_.copy_sources(*own, end, copies)) return false;
  for (QueuedOperation& operation : own->queue) {
    if (operation.operation_id >= end || !operation.cancel_tag || operation.cancelled) continue;
    on_cancelled(operation.cancel_tag, operation.destination);  // first, so that if it throws, the reply still comes
    operation.cancelled = true;
  }
  requests_.cancel(*own, end, [&](Token token, CancelTag cancel_tag, ByteSpan destination) {
    on_cancelled(cancel_tag, destination);
    receiver_.discard_reply(token);
  });
  return true;
}

void Link::on_path_up(PathId path, uint32_t order, bool reliable) {
  selector_.add(path, order);
  recovery_.on_path_up(path, reliable);
}

void Link::on_path_down(PathId path) {
  if (window_.sent_on(path) > kRestartFlightFragments) restarted_at_ = window_.begin();
  selector_.remove(path);
  recovery_.on_path_down(path);
  parsers_[path] = {};
  probed_.remove(path);
}

void Link::service(Time now) {
  note_ack_progress(now);
  const auto probe = [&](PathId path) { send_probe(path, now); };
  recovery_.cancel_idle_timers();
  if (recovery_.due() <= now) recovery_.on_timer(now, probe);
  if (window_.due() != 0) transmit_due(now);
  send_queue_.refill([&](Fragment& fragment) { transmit(fragment, now); });
  send_acks(now);
}

// Slow start after a busy path has closed: kRestartFlightFragments may be in flight, and one more for each that is
// applied. A whole window at once could break every new path before its first fragment had arrived.
size_t Link::flight_room() const {
  if (!restarted_at_) return kWindowFragments;
  const size_t limit = kRestartFlightFragments + (window_.begin() - *restarted_at_);
  return limit - std::min(limit, window_.sent());
}

void Link::note_ack_progress(Time now) {
  if (std::exchange(ack_, receiver_.window().next()) != receiver_.window().next()) ack_advanced_at_ = now;
}

// Fills in the fields that every frame carries, and gives the frame to the path.
void Link::send_frame(PathId path, Header& header, ByteView payload, Time now) {
  HALYARD_ASSERT(selector_.up().has(path) && header.length == header.skipped_bytes() + payload.size());
  note_ack_progress(now);
  shared_.loss.advance(now);
  header.ack = ack_;
  header.ack_delay = std::clamp<int64_t>((now - ack_advanced_at_) / kAckDelayUnit, 0, Header::kUnknownAckDelay);
  header.loss_level = shared_.loss.level();
  header.flags &= ~(Header::kUseThisPath | Header::kCrowded);
  if (shared_.crowded) header.flags |= Header::kCrowded;
  if (selector_.any_suspect() && !selector_.is_suspect(path)) header.flags |= Header::kUseThisPath;
  HALYARD_SLOW_ASSERT(well_formed(header));
  transport_.send(path, header, payload);
}

// Returns false if the fragment must wait for a path, or for room in the flight.
bool Link::transmit(Fragment& fragment, Time now) {
  Header& header = fragment.header;
  const size_t room = flight_room();
  if (room == 0) return false;
  if (room == 1) header.flags |= Header::kAckNow;
  // Only a path that carries a fragment has a loss timer. So if nothing is in flight, even a backlogged path gets this
  // fragment; otherwise a backlog that never drained would go unnoticed.
  // So does the oldest fragment, or small ones could keep up the backlog until a whole window of them had passed it.
  const bool is_overtaken = fragment.transmissions == 0 && header.sequence == window_.begin();
  const bool is_small = header.length <= kSmallPayloadBytes;
  if (!is_small && awaits_report()) return false;
  const bool must = is_small || window_.none_sent() || is_overtaken;
  // On a full link a second path gains nothing for bulk, and is better kept free for probes.
  auto path =
      !is_small && congestion_.holds(now) ? selector_.pick_best(transport_, must) : selector_.pick(transport_, must);
  if (!path) return false;
  if (std::exchange(fragment.use_second_path, false)) path = selector_.second_best(transport_, *path).value_or(*path);

  const bool first_time = fragment.transmissions == 0;
  header.skip = fragment.arrived / kSkipUnit;
  const ByteView payload = fragment.payload().subspan(header.skipped_bytes());
  fragment.doubt = Fragment::Doubt::kNone;
  (first_time ? shared_.counters.fragments_sent : shared_.counters.retransmits).add();
  (first_time ? shared_.counters.bytes_sent : shared_.counters.retransmitted_bytes).add(payload.size());
  if (!receiver_.window().has_gap()) {
    receiver_.on_ack_sent();
    ack_due_ = kNever;
  }
  send_frame(*path, header, payload, now);
  window_.mark_sent(fragment, *path, now);
  recovery_.on_sent(fragment, now);
  return true;
}

// Other bulk must not get ahead of the rest of the oldest fragment, since the next path may not last long either.
bool Link::awaits_report() {
  const Fragment& oldest = window_[window_.begin()];
  return oldest.doubt == Fragment::Doubt::kAsked && oldest.state == Fragment::State::kSent;
}

// The fragment counts as sent just before a probe. So it has a timer, and the probe's answer, which reports how much of
// it has arrived, makes it due again.
bool Link::ask_about(Fragment& fragment, PathMask& asked, Time now) {
  const auto path = selector_.pick(transport_, true);
  if (!path) return false;
  fragment.doubt = Fragment::Doubt::kAsked;
  window_.mark_sent(fragment, *path, now - 1ns);
  recovery_.on_sent(fragment, now);
  asked.add(*path);
  return true;
}

void Link::transmit_due(Time now) {
  PathMask asked;
  for (Sequence at = window_.begin(); window_.due() != 0; ++at) {
    Fragment& fragment = window_[at];
    if (fragment.state != Fragment::State::kDue) continue;
    // A retransmission is late already, and a quiet cannot have probed for a fragment that had yet to be sent.
    if (fragment.transmissions != 0 || (window_.due() == 1 && recovery_.quiet_pending()))
      fragment.header.flags |= Header::kAckNow;
    if (!(fragment.doubt == Fragment::Doubt::kToAsk ? ask_about(fragment, asked, now) : transmit(fragment, now))) break;
  }
  for (const PathId path : asked) send_probe(path, now);
}

void Link::send_probe(PathId path, Time now) {
  // kAckNow makes the peer read promptly for a while, at a cost that only a quiet or a lossy network justifies.
  Header probe{.kind = FrameKind::kProbe,
               .flags = recovery_.quiet_pending() || shared_.loss.any() ? Header::kAckNow : uint8_t{0},
               .operand = static_cast<uint64_t>(now.time_since_epoch().count())};
  send_frame(path, probe, {}, now);
  recovery_.on_probe_sent(path);
  shared_.counters.probes.add();
}

void Link::send_ack(PathId path, std::optional<uint64_t> probe, Time now) {
  ReceiveWindow::Bitmap storage;
  const ByteView bitmap = receiver_.window().selective_ack(storage);
  Header ack{.kind = FrameKind::kAck,
             .flags = probe ? Header::kProbeAck : uint8_t{0},
             .length = static_cast<uint32_t>(bitmap.size()),
             .sequence = large_packets_.report(now),
             .operand = probe.value_or(0)};
  ack.set_partial_acks(receiver_.partial_acks());
  if (std::exchange(owes_damage_notice_, false)) ack.flags |= Header::kSawDamage;
  send_frame(path, ack, bitmap, now);
  receiver_.on_ack_sent();
  ack_due_ = kNever;
  shared_.counters.acks.add();
}

void Link::send_acks(Time now) {
  for (const PathId path : std::exchange(probed_, {})) send_ack(path, parsers_[path].probe, now);

  if (receiver_.owes_ack_now() || owes_damage_notice_ || ack_due_ <= now) {
    ack_due_ = kNever;  // if there is no path, the peer will open one and probe
    if (const auto path = selector_.up().has(last_read_path_) ? last_read_path_ : selector_.pick(transport_, true))
      send_ack(*path, std::nullopt, now);
  } else if (receiver_.owes_ack() && ack_due_ == kNever) {
    ack_due_ = now + recovery_.ack_delay(now);
  }
}

}  // namespace halyard
