// The receiving half of a link, which parses each path's bytes into frames.
#include <cstring>

#include "link/link.h"

namespace halyard {

void Link::on_bytes(PathId path, ByteView bytes, Time now) {
  last_read_path_ = path;
  while (!bytes.empty())
    bytes = payload_to_come(path) == 0 ? read_header(path, bytes, now) : read_payload(path, bytes, now);
  note_ack_progress(now);
}

size_t Link::payload_to_come(PathId path) const {
  const FrameParser& parser = parsers_[path];
  return parser.header_bytes == sizeof(Header) ? parser.header.length - parser.payload_bytes : 0;
}

ByteSpan Link::direct_target(PathId path, size_t available) {
  const FrameParser& parser = parsers_[path];
  if (payload_to_come(path) == 0 || !parser.header.is_fragment()) return {};
  return receiver_.direct_target(parser.header.sequence, parser.payload_bytes, available);
}

void Link::on_placed(PathId path, size_t count) {
  FrameParser& parser = parsers_[path];
  parser.payload_bytes += count;
  receiver_.placed(parser.header.sequence, count);
}

// This and `read_payload` return the bytes that they did not consume.
ByteView Link::read_header(PathId path, ByteView bytes, Time now) {
  FrameParser& parser = parsers_[path];
  const Header& header = parser.header;
  parser.header_bytes %= sizeof(Header);
  const size_t count = std::min(bytes.size(), sizeof(Header) - parser.header_bytes);
  std::memcpy(writable_bytes_of(parser.header).data() + parser.header_bytes, bytes.data(), count);
  parser.header_bytes += count;
  bytes = bytes.subspan(count);
  if (parser.header_bytes < sizeof(Header)) return bytes;

  if (!well_formed(header)) throw MalformedFrame{"has a malformed header"};
  if (header.is_request() && send_queue_.has_queue()) {
    const Stream* replies = send_queue_.find(kReplyStream);
    if (replies && replies->queue.size() > kMaxRequests) throw MalformedFrame{"is one request too many"};
  }
  measure_round_trip(header, now);
  window_.acknowledge(header.ack);
  shared_.loss.on_report(header.loss_level, now);
  congestion_.on_frame(header.flags & Header::kCrowded, now);
  // A probe is ignored here, since it may have come over a suspect path that is dead only in the other direction.
  if (header.kind != FrameKind::kProbe)
    selector_.recommend(header.flags & Header::kUseThisPath ? std::optional(path) : std::nullopt);
  // The sender waits for a reply or an acknowledgement, or is sending so much that it will soon wait for its window.
  shared_.urgent |= header.is_request() || (header.flags & Header::kAckNow) || header.length >= kMaxPayload / 2;

  if (bytes.size() < header.length || header.skip != 0) {
    parser.payload_bytes = header.skipped_bytes();
    parser.bitmap.clear();
    if (header.is_fragment()) receiver_.begin(header);
    return bytes;
  }
  parser.payload_bytes = header.length;
  if (header.is_fragment()) {
    receiver_.receive(header, bytes.first(header.length));
  } else if (header.kind == FrameKind::kAck) {
    on_ack(path, header, bytes.first(header.length), now);
  } else {
    parser.probe = header.operand;
    probed_.add(path);
  }
  return bytes.subspan(header.length);
}

ByteView Link::read_payload(PathId path, ByteView bytes, Time now) {
  FrameParser& parser = parsers_[path];
  const ByteView piece = bytes.first(std::min(bytes.size(), payload_to_come(path)));
  const size_t offset = std::exchange(parser.payload_bytes, parser.payload_bytes + piece.size());
  if (parser.header.is_fragment()) {
    receiver_.take(parser.header.sequence, offset, piece);
  } else {
    parser.bitmap.insert(parser.bitmap.end(), piece.begin(), piece.end());
    if (payload_to_come(path) == 0) on_ack(path, parser.header, parser.bitmap, now);
  }
  return bytes.subspan(piece.size());
}

// Takes a sample from the newest fragment that the header acknowledges for the first time. A fragment that was sent
// twice gives none, since it is not known which copy arrived (Karn's rule).
void Link::measure_round_trip(const Header& header, Time now) {
  if (!window_.holds(header.ack - 1) || header.ack_delay == Header::kUnknownAckDelay) return;
  const Fragment& newest = window_[header.ack - 1];
  if (newest.state != Fragment::State::kSent || newest.transmissions != 1) return;
  const Duration sample = std::max(now - newest.sent - header.ack_delay * kAckDelayUnit, Duration::zero());
  recovery_.on_round_trip(sample);
  if (newest.header.length > kSmallPayloadBytes && sample <= recovery_.rtt().minimum() + kPromptFragment)
    congestion_.on_prompt_fragment(now);
}

void Link::on_ack(PathId path, const Header& header, ByteView bitmap, Time now) {
  window_.acknowledge(header.ack, bitmap);
  for (const PartialAck part : header.partial_acks()) window_.acknowledge_part(header.ack + part.ahead, part.bytes);
  large_packets_.on_report(header.sequence, now);
  if (!bitmap.empty()) recovery_.on_gap(now);
  has_damage_notice_ |= (header.flags & Header::kSawDamage) != 0;
  if (!(header.flags & Header::kProbeAck)) return;
  if (header.operand > static_cast<uint64_t>(now.time_since_epoch().count())) throw MalformedFrame{"answers no probe"};
  recovery_.on_probe_ack(path, Time(Duration(header.operand)), now);
}

// A reply is queued and never waits for room, so two processes that flood each other with requests both keep reading.
// It is sent at the next `service`, when it can also carry the acknowledgement of its request.
void Link::reply(Token token, ByteView payload, bool copy) {
  Operation operation{
      .header = {.kind = FrameKind::kReply, .token = token}, .source = payload, .copy = copy, .at_once = copy};
  send_queue_.issue(kReplyStream, operation, [](Fragment&) {});
}

void Link::reply_word(Token token, uint64_t value, size_t width) {
  Operation operation{.header = {.kind = FrameKind::kReply, .token = token}, .word = value, .word_bytes = width};
  send_queue_.issue(kReplyStream, operation, [](Fragment&) {});
}

}  // namespace halyard
