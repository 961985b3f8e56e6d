#include "link/send_window.h"

namespace halyard {

using State = Fragment::State;

Fragment& SendWindow::push(const Header& header, Stream& stream, OperationId operation_id) {
  if (end_ - begin_ == ring_.size()) {
    std::vector<Fragment> larger(std::max<size_t>(4, 2 * ring_.size()));
    for (Sequence at = begin_; at != end_; ++at) larger[at & (larger.size() - 1)] = std::move((*this)[at]);
    ring_ = std::move(larger);
  }
  Fragment& fragment = (*this)[end_];
  fragment.header = header;
  fragment.header.sequence = end_++;
  fragment.transmissions = 0;
  fragment.operation_id = operation_id;
  fragment.stream = &stream;
  change(fragment, State::kDue);
  bytes_ += header.length;
  ++stream.unfinished;
  return fragment;
}

void SendWindow::mark_sent(Fragment& fragment, PathId path, Time now) {
  change(fragment, State::kSent);
  fragment.path = path;
  fragment.sent = now;
  fragment.transmissions = std::min(fragment.transmissions + 1, 2);
  ++sent_on_[path];
}

void SendWindow::mark_due(Fragment& fragment) { change(fragment, State::kDue); }

void SendWindow::acknowledge(Sequence ack, ByteView arrived) {
  if (static_cast<int64_t>(ack - end_) > 0) throw MalformedFrame{"acknowledges what was never sent"};
  while (static_cast<int64_t>(ack - begin_) > 0) finish((*this)[begin_++]);

  for (size_t bit = 0; bit < 8 * arrived.size(); ++bit) {
    if (!holds(ack + bit) || !(std::to_integer<unsigned>(arrived[bit / 8]) >> bit % 8 & 1)) continue;
    Fragment& fragment = (*this)[ack + bit];
    // The receiver applies a parked fragment the moment its fence is passed, and before it says that it has been.
    if (fragment.header.behind == 0 || !holds(fragment.header.sequence - fragment.header.behind))
      finish(fragment);
    else if (fragment.state != State::kApplied)
      change(fragment, State::kArrived);
  }
}

void SendWindow::change(Fragment& fragment, State state) {
  if (fragment.state == State::kDue) --due_;
  if (fragment.state == State::kSent) --sent_on_[fragment.path];
  if (state == State::kDue) ++due_;
  fragment.state = state;
}

void SendWindow::finish(Fragment& fragment) {
  if (fragment.state == State::kApplied) return;
  change(fragment, State::kApplied);
  bytes_ -= fragment.header.length;
  --fragment.stream->unfinished;
  fragment.copy.reset();
}

}  // namespace halyard
