// The receiving half of a link: from bytes to frames.
#include <cstring>

#include "link/link.h"

namespace halyard {

void Link::on_bytes(PathId path, ByteView bytes, Time now) {
  last_heard_ = path;
  while (!bytes.empty())
    bytes = payload_to_come(path) == 0 ? read_header(path, bytes, now) : read_payload(path, bytes, now);
}

size_t Link::payload_to_come(PathId path) const {
  const Inlet& inlet = inlets_[path];
  return inlet.header_bytes == sizeof(Header) ? inlet.header.length - inlet.payload_bytes : 0;
}

ByteSpan Link::landing(PathId path, size_t available) {
  const Inlet& inlet = inlets_[path];
  if (payload_to_come(path) == 0 || !inlet.header.is_fragment()) return {};
  return receiver_.landing(inlet.header.sequence, inlet.payload_bytes, available);
}

void Link::on_landed(PathId path, size_t count) {
  Inlet& inlet = inlets_[path];
  inlet.payload_bytes += count;
  receiver_.landed(inlet.header.sequence, count);
}

// Both of these return the bytes that they did not use.
ByteView Link::read_header(PathId path, ByteView bytes, Time now) {
  Inlet& inlet = inlets_[path];
  const Header& header = inlet.header;
  inlet.header_bytes %= sizeof(Header);
  const size_t count = std::min(bytes.size(), sizeof(Header) - inlet.header_bytes);
  std::memcpy(writable_bytes_of(inlet.header).data() + inlet.header_bytes, bytes.data(), count);
  inlet.header_bytes += count;
  bytes = bytes.subspan(count);
  if (inlet.header_bytes < sizeof(Header)) return bytes;

  if (!well_formed(header)) throw MalformedFrame{"has a malformed header"};
  if (header.is_request() && outbox_.has_queue()) {
    const Stream* replies = outbox_.find(kReplyStream);
    if (replies && replies->queue.size() > kMaxRequests) throw MalformedFrame{"is one request too many"};
  }
  window_.acknowledge(header.ack);
  commons_.pressed |= header.is_request() || (header.flags & Header::kAckNow) || header.length >= kMaxPayload / 2;

  if (bytes.size() < header.length) {
    inlet.payload_bytes = 0;
    inlet.bitmap.clear();
    if (header.is_fragment()) receiver_.begin(header);
    return bytes;
  }
  inlet.payload_bytes = header.length;
  if (header.is_fragment()) {
    receiver_.receive(header, bytes.first(header.length));
  } else if (header.kind == FrameKind::kAck) {
    on_ack(path, header, bytes.first(header.length), now);
  } else {
    inlet.probe = header.operand;
    probed_.add(path);
  }
  return bytes.subspan(header.length);
}

ByteView Link::read_payload(PathId path, ByteView bytes, Time now) {
  Inlet& inlet = inlets_[path];
  const ByteView piece = bytes.first(std::min(bytes.size(), payload_to_come(path)));
  const size_t offset = std::exchange(inlet.payload_bytes, inlet.payload_bytes + piece.size());
  if (inlet.header.is_fragment()) {
    receiver_.take(inlet.header.sequence, offset, piece);
  } else {
    inlet.bitmap.insert(inlet.bitmap.end(), piece.begin(), piece.end());
    if (payload_to_come(path) == 0) on_ack(path, inlet.header, inlet.bitmap, now);
  }
  return bytes.subspan(piece.size());
}

void Link::on_ack(PathId path, const Header& header, ByteView bitmap, Time now) {
  window_.acknowledge(header.ack, bitmap);
  if (header.flags & Header::kTwice) recovery_.on_needless_copy(now);
  if (!(header.flags & Header::kEcho)) return;
  if (header.operand > static_cast<uint64_t>(now.time_since_epoch().count())) throw MalformedFrame{"echoes no probe"};
  recovery_.on_echo(path, Time(Duration(header.operand)), now);
}

// A reply never waits for room: it queues. So two processes that flood each other with requests both keep reading.
// It leaves at the next service, by when it can carry the acknowledgement of its request.
void Link::reply(uint32_t token, ByteView payload) {
  Operation operation{.header = {.kind = FrameKind::kReply, .token = token}, .source = payload};
  outbox_.issue(kReplyStream, operation, [](Fragment&) {});
}

void Link::reply_word(uint32_t token, uint64_t value, size_t width) {
  Operation operation{.header = {.kind = FrameKind::kReply, .token = token}, .word = value, .word_bytes = width};
  outbox_.issue(kReplyStream, operation, [](Fragment&) {});
}

}  // namespace halyard
