#include "link/send_window.h"

#include "base/assert.h"

namespace halyard {

using State = Fragment::State;

Fragment& SendWindow::push(const Header& header, Stream& stream, OperationId operation_id) {
  HALYARD_ASSERT(has_room(header.length, true));
  if (end_ - begin_ == ring_.size()) {
    std::vector<Fragment> larger(std::max<size_t>(4, 2 * ring_.size()));
    for (Sequence at = begin_; at != end_; ++at) larger[at & (larger.size() - 1)] = std::move((*this)[at]);
    ring_ = std::move(larger);
  }
  Fragment& fragment = (*this)[end_];
  fragment.header = header;
  fragment.header.sequence = end_++;
  fragment.transmissions = 0;
  fragment.doubt = Fragment::Doubt::kNone;
  fragment.arrived = 0;
  fragment.operation_id = operation_id;
  fragment.stream = &stream;
  change(fragment, State::kDue);
  bytes_ += header.length;
  if (header.length <= kSmallPayloadBytes) small_bytes_ += header.length;
  ++stream.unfinished;
  return fragment;
}

void SendWindow::mark_sent(Fragment& fragment, PathId path, Time now) {
  HALYARD_ASSERT(fragment.state == State::kDue);
  change(fragment, State::kSent);
  fragment.path = path;
  fragment.sent = now;
  fragment.transmissions = std::min(fragment.transmissions + 1, 2);
  ++sent_on_[path];
}

void SendWindow::mark_due(Fragment& fragment) {
  // The source of an applied fragment may have been freed, so it must never be sent again.
  HALYARD_ASSERT(fragment.state == State::kSent);
  change(fragment, State::kDue);
}

void SendWindow::acknowledge(Sequence ack, ByteView arrived) {
  if (static_cast<int64_t>(ack - end_) > 0) throw MalformedFrame{"acknowledges what was never sent"};
  while (static_cast<int64_t>(ack - begin_) > 0) finish((*this)[begin_++]);

  for (size_t bit = 0; bit < 8 * arrived.size(); ++bit) {
    if (!holds(ack + bit) || !(std::to_integer<unsigned>(arrived[bit / 8]) >> bit % 8 & 1)) continue;
    Fragment& fragment = (*this)[ack + bit];
    // The peer applies a held fragment as soon as its fence is passed, and before it acknowledges that fence. So a
    // fragment that has arrived has also been applied, unless the one that it waits for is still in this window.
    if (fragment.header.behind == 0 || !holds(fragment.header.sequence - fragment.header.behind))
      finish(fragment);
    else if (fragment.state != State::kApplied)
      change(fragment, State::kArrived);
  }
  HALYARD_SLOW_ASSERT(end_ - begin_ > 16 || totals_match_fragments());  // a full window would make tests quadratic
}

void SendWindow::acknowledge_part(Sequence sequence, uint32_t bytes) {
  if (bytes == 0 || !holds(sequence)) return;
  Fragment& fragment = (*this)[sequence];
  if (bytes >= fragment.header.length) throw MalformedFrame{"acknowledges a part that is too long"};
  fragment.arrived = std::max(fragment.arrived, bytes);
}

bool SendWindow::totals_match_fragments() const {
  size_t bytes = 0;
  size_t due = 0;
  std::array<size_t, kMaxPaths> sent_on{};
  for (Sequence at = begin_; at != end_; ++at) {
    const Fragment& fragment = ring_[at & (ring_.size() - 1)];
    if (fragment.state != State::kApplied) bytes += fragment.header.length;
    due += fragment.state == State::kDue;
    sent_on[fragment.path] += fragment.state == State::kSent;
  }
  return bytes == bytes_ && due == due_ && sent_on == sent_on_;
}

void SendWindow::change(Fragment& fragment, State state) {
  if (fragment.state == State::kDue) --due_;
  if (fragment.state == State::kSent) --sent_on_[fragment.path];
  if (state == State::kDue) ++due_;
  fragment.state = state;
}

void SendWindow::finish(Fragment& fragment) {
  if (fragment.state == State::kApplied) return;
  HALYARD_ASSERT(fragment.stream->unfinished != 0 && bytes_ >= fragment.header.length);
  change(fragment, State::kApplied);
  bytes_ -= fragment.header.length;
  if (fragment.header.length <= kSmallPayloadBytes) small_bytes_ -= fragment.header.length;
  --fragment.stream->unfinished;
  fragment.copy.reset();
}

}  // namespace halyard
