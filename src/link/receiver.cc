#include "link/receiver.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace halyard {

void Receiver::receive(const Header& header, ByteView payload) {
  if (!window_.fence_passed(header) || find(header.sequence)) {
    begin(header);
    return take(header.sequence, 0, payload);
  }
  if (!is_wanted(header)) return;
  if (std::byte* place = destination(header)) target_.store(place, std::exchange(payload, {}));
  apply(header, payload);
  record(header);
}

void Receiver::begin(const Header& header) {
  if (const Reassembly* open = find(header.sequence)) {
    if (open->header().length != header.length) throw MalformedFrame{"differs from its earlier copy"};
    if (header.skipped_bytes() > open->received()) throw MalformedFrame{"skips bytes that have not come"};
    ack_now_ = true;
    return;
  }
  if (!is_wanted(header)) return;
  if (header.skip != 0) throw MalformedFrame{"skips bytes that have not come"};
  std::byte* place = destination(header);
  if (place && window_.fence_passed(header)) {
    reassembling_.emplace_back(header, place, PooledBuffer());
    return;
  }
  // Whatever is buffered here still counts against the sender's window. So a correct peer cannot exceed this limit, and
  // there is always room for the fragment that a fence waits for.
  if (buffered_bytes_ + header.length > kWindowBytes) throw MalformedFrame{"overfills the window"};
  reassembling_.emplace_back(header, nullptr, shared_.blocks.take(header.length));
  buffered_bytes_ += header.length;
}

void Receiver::take(Sequence sequence, size_t offset, ByteView piece) {
  Reassembly* reassembly = find(sequence);
  if (!reassembly) return;
  reassembly->take(offset, piece, target_);
  has_unacked_part_ = true;
  if (reassembly->complete()) complete(*reassembly);
}

ByteSpan Receiver::direct_target(Sequence sequence, size_t offset, size_t available) {
  Reassembly* reassembly = find(sequence);
  return reassembly ? reassembly->direct_target(offset, available) : ByteSpan();
}

void Receiver::placed(Sequence sequence, size_t count) {
  Reassembly& reassembly = *find(sequence);
  reassembly.placed(count);
  has_unacked_part_ = true;
  if (reassembly.complete()) complete(reassembly);
}

PartialAcks Receiver::partial_acks() const {
  const auto order = [](const PartialAck& ack) { return ack.bytes == 0 ? UINT32_MAX : ack.ahead; };
  PartialAcks acks{};
  for (const Reassembly& reassembly : reassembling_) {
    const PartialAck ack{static_cast<uint32_t>(reassembly.header().sequence - window_.next()),
                         static_cast<uint32_t>(reassembly.received())};
    PartialAck& newest = *std::ranges::max_element(acks, {}, order);
    if (order(ack) < order(newest)) newest = ack;
  }
  return acks;
}

void Receiver::discard_reply(Token token) {
  for (Reassembly& reassembly : reassembling_) {
    const Header& header = reassembly.header();
    if (header.kind != FrameKind::kReply || header.token != token) continue;
    reassembly.discard_into(shared_.blocks.take(header.length));
    buffered_bytes_ += header.length;
  }
}

// Duplicates are refused here, before any of their bytes is written.
bool Receiver::is_wanted(const Header& header) {
  if (window_.has_arrived(header.sequence)) {
    shared_.counters.duplicates.add();
    ack_now_ = true;
    return false;
  }
  return header.kind != FrameKind::kMessage || target_.has_room_for_message();  // a refused message is sent again
}

// Checks every address in the header, so that applying the fragment cannot fail. Returns the payload's destination if
// that is one contiguous range, and otherwise null.
std::byte* Receiver::destination(const Header& header) {
  const auto locate = [&](uint64_t address, uint64_t bytes) {
    std::byte* place = target_.locate(address, bytes);
    if (!place) throw MalformedFrame{"lies outside every region"};
    return place;
  };
  switch (header.kind) {
    case FrameKind::kWrite:
      if (header.width != 0 && reinterpret_cast<uintptr_t>(locate(header.word, header.width)) & (header.width - 1))
        throw MalformedFrame{"updates a misaligned word"};
      return header.length != 0 ? locate(header.address, header.length) : nullptr;
    case FrameKind::kScatter:
      locate(header.address, scatter_extent(header));
      return nullptr;
    case FrameKind::kGet:
      locate(header.address, get_extent(header));
      return nullptr;
    case FrameKind::kReply:
      if (header.behind != 0 || header.length == 0) throw MalformedFrame{"is a fenced or empty reply"};
      return requests_.claim(header);
    default:
      return nullptr;
  }
}

Reassembly* Receiver::find(Sequence sequence) {
  for (Reassembly& reassembly : reassembling_)
    if (reassembly.header().sequence == sequence) return &reassembly;
  return nullptr;
}

void Receiver::complete(Reassembly& reassembly) {
  std::swap(reassembly, reassembling_.back());
  Reassembly whole = std::move(reassembling_.back());
  reassembling_.pop_back();

  const Header header = whole.header();
  if (window_.fence_passed(header)) {
    buffered_bytes_ -= whole.buffered().size();
    apply(header, whole.buffered());
  } else {
    held_behind_fence_.emplace(header.sequence - header.behind - first_, std::move(whole));
    shared_.counters.held_fragments.add();
  }
  record(header);
}

// `payload` is empty if it is already in its place.
void Receiver::apply(const Header& header, ByteView payload) {
  HALYARD_ASSERT(window_.fence_passed(header));
  switch (header.kind) {
    case FrameKind::kWrite:
      if (!payload.empty()) target_.store(target_.locate(header.address, payload.size()), payload);
      if (header.width != 0) {
        const uint64_t old = target_.update(target_.locate(header.word, header.width), header);
        if (header.flags & Header::kFetch) replies_.reply_word(header.token, old, header.width);
      }
      break;
    case FrameKind::kScatter:
      target_.scatter(target_.locate(header.address, scatter_extent(header)), header.extra, payload, header.operand);
      break;
    case FrameKind::kGet:
      answer_get(header);
      break;
    case FrameKind::kReply:
      requests_.close(header.token);
      break;
    case FrameKind::kMessage:
      target_.deliver(header.operand, payload);
      break;
    default:
      break;
  }
  shared_.counters.fragments_received.add();
  shared_.counters.bytes_received.add(header.length);
}

void Receiver::answer_get(const Header& header) {
  const std::byte* const source = target_.locate(header.address, get_extent(header));
  if (header.word == 0) return replies_.reply(header.token, {source, header.operand}, false);
  const PooledBuffer packed = shared_.blocks.take(header.operand);
  target_.gather({packed.get(), header.operand}, source, header.extra, header.word);
  replies_.reply(header.token, {packed.get(), header.operand}, true);
}

void Receiver::record(const Header& header) {
  ++unacked_fragments_;
  unacked_bytes_ += header.length;
  ack_now_ |= (header.flags & Header::kAckNow) != 0;

  window_.mark_arrived(header.sequence);
  while (window_.advance()) {
    while (!held_behind_fence_.empty() && window_.fence_passed(held_behind_fence_.begin()->second.header())) {
      const auto released = held_behind_fence_.extract(held_behind_fence_.begin());
      buffered_bytes_ -= released.mapped().buffered().size();
      apply(released.mapped().header(), released.mapped().buffered());
    }
  }
  strip_is_ahead_ = window_.has_gap() && (strip_is_ahead_ || (header.flags & Header::kInTurn));
  HALYARD_SLOW_ASSERT(window_.has_gap() || held_behind_fence_.empty());
  HALYARD_SLOW_ASSERT(buffered_bytes_ == 0 || !reassembling_.empty() || !held_behind_fence_.empty());
}

}  // namespace halyard
