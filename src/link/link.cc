// The sending half of a link. link_input.cc has the other.
#include "link/link.h"

namespace halyard {
namespace {

constexpr size_t kFirstFlight = 32;
constexpr size_t kLargePacket = 32 * kKiB;  // smaller ones leave in bunches, which this would break up

}  // namespace

Link::Link(Transport& transport, Target& target, LinkShared& shared, Sequence first)
    : transport_(transport),
      shared_(shared),
      window_(first),
      send_queue_(window_, requests_, shared.blocks, transport),
      recovery_(window_, selector_, transport, shared),
      receiver_(first, target, requests_, *this, shared) {}

OperationId Link::issue(StreamId stream, Operation operation, Time now) {
  constexpr Duration kCacheMemory = 2ms;
  constexpr Duration kBurst = 500us;
  if (now - std::exchange(issued_at_, now) > kCacheMemory) rested_until_ = now;
  operation.cold = now - rested_until_ < kBurst;
  operation.halve = is_worth_halving(operation);
  return send_queue_.issue(stream, operation, [&](Fragment& fragment) { transmit(fragment, now); });
}

// TCP answers every second packet at once, with one of its own, but lets a lone packet's answer ride on the next data.
// So a lone put that needs two packets costs three on one path, and two on two.
bool Link::is_worth_halving(const Operation& operation) const {
  const size_t bytes = operation.source.size();
  const bool needs_two = bytes + sizeof(Header) > packet_bytes_ && bytes / 2 + 2 * sizeof(Header) <= packet_bytes_;
  if (!needs_two || packet_bytes_ < kLargePacket || operation.header.kind != FrameKind::kWrite) return false;
  const auto path = selector_.pick(transport_, false);
  return window_.bytes() <= bytes && path && selector_.beside(transport_, *path);
}

void Link::start_flush(StreamId stream, Time now) {
  if (Stream* own = send_queue_.find(stream); own && own->since_quiet != 0)
    own->before_quiet = std::exchange(own->since_quiet, 0);
  recovery_.start_flush(now, [&](PathId path) { send_probe(path, now); });
}

bool Link::detach(StreamId stream, OperationId end, SourceCopies& copies, FunctionRef<void(OwnerThread)> on_cancelled) {
  Stream* own = send_queue_.find(stream);
  if (!own) return true;
  if (!send_queue_.copy_sources(*own, end, copies)) return false;
  for (Queued& operation : own->queue)
    if (operation.operation_id < end && operation.owner_thread && !std::exchange(operation.cancelled, true))
      on_cancelled(operation.owner_thread);
  requests_.cancel(*own, end, [&](uint32_t token, OwnerThread owner_thread) {
    on_cancelled(owner_thread);
    receiver_.discard_reply(token);
  });
  return true;
}

void Link::on_path_up(PathId path, uint32_t order, bool reliable) {
  selector_.add(path, order);
  recovery_.on_path_up(path, reliable);
}

void Link::on_path_down(PathId path) {
  if (window_.sent_on(path) > kFirstFlight) restarted_at_ = window_.begin();
  selector_.remove(path);
  recovery_.on_path_down(path);
  parsers_[path] = {};
  probed_.remove(path);
}

void Link::service(Time now) {
  const auto probe = [&](PathId path) { send_probe(path, now); };
  if (recovery_.due() <= now) recovery_.on_timer(now, probe);
  if (window_.due() != 0) transmit_due(now);
  send_queue_.refill([&](Fragment& fragment) { transmit(fragment, now); });
  send_acks(now);
}

// After a path has taken many fragments down with it, they go again a few at a time, and one more for each that is
// applied. All at once, they might break every new path before the first of them had arrived.
size_t Link::flight_room() const {
  if (!restarted_at_) return kWindowFragments;
  const size_t limit = kFirstFlight + (window_.begin() - *restarted_at_);
  return limit - std::min(limit, window_.sent());
}

// False if it must wait for a path, or for room in the flight.
bool Link::transmit(Fragment& fragment, Time now) {
  Header& header = fragment.header;
  const size_t room = flight_room();
  if (room == 0) return false;
  if (room == 1) header.flags |= Header::kAckNow;
  // A path is watched only while it carries a fragment, so with none sent, a backlog that never drains would go unseen.
  auto path = selector_.pick(transport_, header.length <= SendQueue::kSmallPayload || window_.none_sent());
  if (!path) return false;
  if (std::exchange(fragment.aside, false)) path = selector_.beside(transport_, *path).value_or(*path);

  const bool first_time = !fragment.ever_sent;
  (first_time ? shared_.counters.fragments_sent : shared_.counters.retransmits).add();
  (first_time ? shared_.counters.bytes_sent : shared_.counters.retransmitted_bytes).add(header.length);
  header.ack = receiver_.window().next();
  if (!receiver_.window().has_gap()) {
    receiver_.acked(false);
    ack_due_ = kNever;
  }
  transport_.send(*path, header, fragment.payload());
  window_.mark_sent(fragment, *path, now);
  recovery_.on_sent(fragment, first_time, now);
  return true;
}

void Link::transmit_due(Time now) {
  for (Sequence at = window_.begin(); window_.due() != 0; ++at) {
    Fragment& fragment = window_[at];
    if (fragment.state != Fragment::State::kDue) continue;
    // A quiet that began meanwhile could not ask after this one.
    if (fragment.ever_sent || (window_.due() == 1 && recovery_.awaited())) fragment.header.flags |= Header::kAckNow;
    if (!transmit(fragment, now)) return;
  }
}

void Link::send_probe(PathId path, Time now) {
  const Header probe{.kind = FrameKind::kProbe,
                     .flags = recovery_.urgent(now) ? Header::kAckNow : uint8_t{0},
                     .ack = receiver_.window().next(),
                     .operand = static_cast<uint64_t>(now.time_since_epoch().count())};
  transport_.send(path, probe, {});
  shared_.counters.probes.add();
}

void Link::send_ack(PathId path, std::optional<uint64_t> probe) {
  ReceiveWindow::Bitmap storage;
  const ByteView bitmap = receiver_.window().describe(storage);
  const uint8_t flags = (probe ? Header::kProbeAck : 0) | (receiver_.take_duplicate() ? Header::kDuplicateSeen : 0);
  const Header ack{.kind = FrameKind::kAck,
                   .flags = flags,
                   .length = static_cast<uint32_t>(bitmap.size()),
                   .ack = receiver_.window().next(),
                   .operand = probe.value_or(0)};
  transport_.send(path, ack, bitmap);
  receiver_.acked(true);
  ack_due_ = kNever;
  shared_.counters.acks.add();
}

void Link::send_acks(Time now) {
  for (const PathId path : std::exchange(probed_, {})) send_ack(path, parsers_[path].probe);

  if (receiver_.owes_ack_now() || ack_due_ <= now) {
    ack_due_ = kNever;  // with no path, the peer will dial one and ask again
    if (const auto path = selector_.up().has(last_heard_) ? last_heard_ : selector_.pick(transport_, true))
      send_ack(*path, std::nullopt);
  } else if (receiver_.owes_ack() && ack_due_ == kNever) {
    ack_due_ = now + kAckDelay;
  }
}

}  // namespace halyard
