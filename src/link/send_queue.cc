#include "link/send_queue.h"

#include <algorithm>
#include <cstring>

#include "base/nontemporal_copy.h"

namespace halyard {
namespace {

void keep_source(Stream& stream, Queued& operation, SourceCopies& copies) {
  operation.kept = copies.advance(operation.whole_source, operation.source.size());
  if (!operation.kept) return;
  operation.source = {operation.kept.get(), operation.source.size()};
  operation.copy = true;  // since `kept` leaves with the operation, when its last fragment has been admitted
  stream.kept_bytes += operation.whole_source.size();
}

}  // namespace

Stream* SendQueue::find(StreamId id) const {
  for (const auto& stream : streams_)
    if (stream->id == id) return stream.get();
  return nullptr;
}

Stream& SendQueue::stream(StreamId id) {
  if (Stream* known = find(id)) return *known;
  streams_.push_back(std::make_unique<Stream>(Stream{.id = id, .end = window_.begin(), .fence = window_.begin()}));
  return *streams_.back();
}

OperationId SendQueue::issue(StreamId id, Operation& operation, Offer offer) {
  Stream& own = stream(id);
  operation.operation_id = next_operation_id_++;
  if (own.unfinished == 0) own.oldest_epoch = operation.epoch;
  if (++own.since_quiet == own.before_quiet && own.before_quiet <= kMaxOperationsBeforePredictedQuiet)
    operation.header.flags |= Header::kAckNow;
  operation.halve &= !(operation.header.flags & Header::kAckNow);  // that draws a packet anyway

  const bool may_go = own.queue.empty() || (operation.epoch == own.queue.front().epoch && !operation.ordered &&
                                            operation.source.size() <= kSmallPayloadBytes);
  // One that must wait for the window anyway only makes a start, so that its caller can get on.
  const ByteView source = operation.source;
  const bool fits = source.size() <= kWindowBytes;
  Step step = may_go ? admit_fragment(own, operation, offer) : Step::kNoRoom;
  while (step == Step::kMore && fits) step = admit_fragment(own, operation, offer);
  paused_ |= step == Step::kMore;
  if (step != Step::kDone) {
    operation.header.flags |= Header::kAckNow;  // a quiet may begin while it is queued, and could not ask for it
    Queued queued{operation, source};
    if (SourceCopies copies; operation.at_once && !operation.source.empty()) keep_source(own, queued, copies);
    own.queue.push_back(std::move(queued));
    ++own.unfinished;
    ++queued_;
  }
  return operation.operation_id;
}

void SendQueue::refill(Offer offer) {
  const size_t enough = window_.bytes() + kMaxBytesPerRefill;
  paused_ = false;
  for (size_t idle = 0; queued_ != 0 && idle < streams_.size();) {
    paused_ = window_.bytes() >= enough;
    if (paused_) return;
    Stream& next = *streams_[next_stream_++ % streams_.size()];
    const Step step = next.queue.empty() ? Step::kNoRoom : admit_fragment(next, next.queue.front(), offer);
    idle = step == Step::kNoRoom ? idle + 1 : 0;
    if (step != Step::kDone) continue;
    if (next.queue.front().kept) next.kept_bytes -= next.queue.front().whole_source.size();
    next.queue.pop_front();
    --next.unfinished;
    --queued_;
  }
}

// A write that needs several fragments sends its data bare, and then its signal in an empty fragment that is fenced
// behind them. Whichever of them arrives last applies the signal. One that is only halved has it on its second half.
SendQueue::Step SendQueue::admit_fragment(Stream& stream, Operation& operation, Offer offer) {
  Header header = operation.header;
  if (operation.word_bytes != 0) operation.source = bytes_of(operation.word).first(operation.word_bytes);
  operation.split |= operation.source.size() > kMaxPayload;
  const bool bare = (operation.split || operation.halve) && !operation.source.empty();
  const size_t most = operation.halve ? operation.source.size() / 16 * 8 : kMaxPayload;
  header.length = operation.source.size() > most ? most - header.address % 8  // so as to split no word
                                                 : operation.source.size();
  const bool last = header.length == operation.source.size() && !(bare && header.width != 0);
  if (!window_.has_room(header.length, header.length <= kSmallPayloadBytes)) return Step::kNoRoom;
  if (header.is_request()) {
    if (!requests_.has_room(operation.destination.size())) return Step::kNoRoom;
    header.token = requests_.open(operation, stream);
  }
  if (bare) header.width = 0;
  if (!last) header.flags &= ~Header::kAckNow;

  if (operation.epoch != stream.epoch) {
    stream.epoch = operation.epoch;
    stream.fence = stream.end;
  }
  const Sequence fence = operation.ordered || (operation.split && !bare) ? stream.end : stream.fence;
  if (window_.holds(fence - 1)) header.behind = window_.end() - (fence - 1);

  Fragment& fragment = window_.push(header, stream, operation.operation_id);
  stream.end = window_.end();
  fragment.source = operation.source.data();
  fragment.aside = std::exchange(operation.halve, false);
  operation.ordered |= fragment.aside && operation.header.width != 0;
  // Staging costs more than it saves while everything stays in the cache, and for a lent source in a slow rhythm.
  const bool stage = operation.cold ? operation.copy : operation.crowded;
  if (stage && header.length > kSmallPayloadBytes) fragment.copy = transport_.stage(header.length);
  const bool copy_first = fragment.copy || header.length <= fragment.tiny.size();
  if (copy_first) keep_payload(fragment, true);
  offer(fragment);
  if (operation.copy && !copy_first) keep_payload(fragment, operation.cold);

  operation.source = operation.source.subspan(header.length);
  operation.header.address += header.length;
  return last ? Step::kDone : Step::kMore;
}

void SendQueue::keep_payload(Fragment& fragment, bool cold) {
  if (!fragment.source) return;
  const size_t length = fragment.header.length;
  if (length > fragment.tiny.size() && !fragment.copy) fragment.copy = blocks_.take(length);
  if (cold && length > kSmallPayloadBytes)
    nontemporal_copy(fragment.copy.get(), {fragment.source, length});
  else
    std::memcpy(fragment.copy ? fragment.copy.get() : fragment.tiny.data(), fragment.source, length);
  fragment.source = fragment.copy.get();
}

bool SendQueue::admitted(StreamId id, OperationId operation_id) const {
  const Stream* own = queued_ ? find(id) : nullptr;
  return !own || std::none_of(own->queue.rbegin(), own->queue.rend(),
                              [&](const Operation& each) { return each.operation_id == operation_id; });
}

bool SendQueue::answered(StreamId id, OperationId operation_id) const {
  const Stream* own = find(id);
  return !own || (admitted(id, operation_id) && !requests_.awaits(*own, operation_id, operation_id + 1));
}

bool SendQueue::complete_before(StreamId id, OperationId end) const {
  const Stream* own = find(id);
  if (!own || own->unfinished == 0) return true;
  if (!own->queue.empty() && own->queue.front().operation_id < end) return false;
  for (Sequence at = window_.begin(); at != window_.end(); ++at) {
    const Fragment& fragment = window_[at];
    if (fragment.stream == own && fragment.operation_id < end && fragment.state != Fragment::State::kApplied)
      return false;
  }
  return !requests_.awaits(*own, 0, end);
}

bool SendQueue::copy_sources(Stream& stream, OperationId end, SourceCopies& copies) {
  for (Queued& operation : stream.queue) {
    if (operation.operation_id >= end) break;
    if (operation.copy || operation.source.empty()) continue;  // copied already, or its caller is still waiting
    keep_source(stream, operation, copies);
    return false;
  }
  // These come last, since more of them may have been admitted between the calls.
  for (Sequence at = window_.begin(); at != window_.end(); ++at) {
    Fragment& fragment = window_[at];
    if (fragment.stream != &stream || fragment.operation_id >= end || fragment.state == Fragment::State::kApplied)
      continue;
    if (!fragment.copy) keep_payload(fragment, false);
  }
  return true;
}

}  // namespace halyard
