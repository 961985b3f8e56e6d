#include "path/sealed_messages.h"

#include <sys/socket.h>

#include <cerrno>

#include "path/sockets.h"

namespace halyard {
namespace {

constexpr size_t kPieceBytes = kMaxRecordContent - sizeof(uint32_t);  // of a message, in one record

// For one system call.
ByteSpan message_scratch() {
  thread_local Bytes scratch(3 * kMaxRecordBytes);
  return scratch;
}

}  // namespace

size_t SealedMessages::bytes_on_wire(size_t message_bytes) {
  const size_t records = std::max<size_t>((message_bytes + kPieceBytes - 1) / kPieceBytes, 1);
  return sizeof(Length) + message_bytes + records * kRecordOverhead;
}

ByteView SealedMessages::seal_some(ByteSpan room) {
  size_t used = 0;
  while (!outbox_.empty() && room.size() - used >= kMaxRecordBytes) {
    const ByteView message = *outbox_.front();
    const auto length = static_cast<Length>(message.size());
    const ByteView piece = message.subspan(sealed_, std::min(message.size() - sealed_, kPieceBytes));
    used += sealer_.seal({sealed_ == 0 ? bytes_of(length) : ByteView()}, room.subspan(used), piece).size();
    sealed_ += piece.size();
    if (sealed_ < message.size()) continue;
    sealed_ = 0;
    outbox_.pop_front();
  }
  return room.first(used);
}

int SealedMessages::flush(const Fd& socket) {
  while (!drained()) {
    const ByteView bytes = unsent_.empty() ? seal_some(message_scratch()) : unsent_;
    const ssize_t count = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    const int error = count < 0 && !would_block() ? errno : 0;
    unsent_ = Bytes(bytes.begin() + std::max<ssize_t>(count, 0), bytes.end());
    if (!unsent_.empty()) return error;
  }
  return 0;
}

// It reads on only to finish a message, so that one busy peer does not hold up the others.
SealedMessages::Reading SealedMessages::read(const Fd& socket) {
  Reading reading;
  for (const ByteSpan room = message_scratch();;) {
    const ssize_t count = recv(socket.get(), room.data(), room.size(), 0);
    if (count <= 0) {
      reading.has_ended = count == 0 || !would_block();
      if (count < 0 && reading.has_ended) reading.error = errno;
      return reading;
    }
    reading.bytes += count;
    arrived_ += count;
    if (!reader_.take(room.first(count), [&](ByteView content) { take(content, reading.messages); }) || is_malformed_) {
      reading.has_ended = true;
      reading.error = is_malformed_ ? EMSGSIZE : EBADMSG;
    }
    if (reading.has_ended || !reading.messages.empty() || std::cmp_less(count, room.size())) return reading;
  }
}

void SealedMessages::take(ByteView content, std::vector<Bytes>& messages) {
  if (missing_ == 0) {
    Length length = 0;
    is_malformed_ |= content.size() < sizeof length;
    if (is_malformed_) return;
    copy_bytes(content.first(sizeof length), writable_bytes_of(length));
    content = content.subspan(sizeof length);
    missing_ = length;
    is_malformed_ = length > longest_;
    if (!is_malformed_) message_.reserve(length);
  }
  is_malformed_ |= content.size() > missing_;
  if (is_malformed_) return;
  message_.insert(message_.end(), content.begin(), content.end());
  missing_ -= content.size();
  if (missing_ > 0) return;
  messages.push_back(std::exchange(message_, {}));
  arrived_ = 0;
}

}  // namespace halyard
