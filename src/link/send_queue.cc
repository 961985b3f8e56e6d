#include "link/send_queue.h"

#include <algorithm>
#include <cstring>

#include "base/nontemporal_copy.h"

namespace halyard {
namespace {

void copy_source(Stream& stream, QueuedOperation& operation, SourceCopies& copies) {
  operation.source_copy = copies.advance(operation.whole_source, operation.source.size());
  if (!operation.source_copy) return;
  operation.source = {operation.source_copy.get(), operation.source.size()};
  operation.copy = true;  // `source_copy` is freed with the operation, so each fragment needs its own copy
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
  if (++own.since_quiet == own.between_quiets && own.between_quiets <= kMaxOperationsBeforePredictedQuiet)
    operation.header.flags |= Header::kAckNow;
  operation.halve &= !(operation.header.flags & Header::kAckNow);  // that acknowledgement costs the saved packet

  // A small operation may overtake queued ones, unless a fence lies between them.
  const bool may_go = own.queue.empty() || (operation.epoch == own.queue.front().epoch && !operation.ordered &&
                                            operation.source.size() <= kSmallPayloadBytes);
  // An operation larger than the window cannot finish here. Only its first fragment is admitted, so that the caller can
  // issue other operations sooner.
  const ByteView source = operation.source;
  const bool fits = source.size() <= kWindowBytes;
  Step step = may_go ? admit_fragment(own, operation, offer) : Step::kNoRoom;
  while (step == Step::kMore && fits) step = admit_fragment(own, operation, offer);
  paused_ |= step == Step::kMore;
  if (step != Step::kDone) {
    operation.header.flags |= Header::kAckNow;  // a quiet that begins while it is queued could not ask for this
    QueuedOperation queued{operation, source};
    if (SourceCopies copies; operation.at_once && !operation.source.empty()) copy_source(own, queued, copies);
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
    if (next.queue.front().source_copy) next.kept_bytes -= next.queue.front().whole_source.size();
    next.queue.pop_front();
    --next.unfinished;
    --queued_;
  }
}

// Room is freed a little at a time, and lesser operations would take all of it. So the first head of a queue that finds
// too little has the next claim to it.
bool SendQueue::claim_room(const Stream& stream, const Operation& operation, const Header& fragment) {
  const auto claim = [&](const Stream*& waiting, bool fits) {
    const bool is_head = !stream.queue.empty() && &stream.queue.front() == &operation;
    if (waiting && (waiting != &stream || !is_head)) return false;
    waiting = !fits && is_head ? &stream : nullptr;
    return fits;
  };
  if (fragment.length > kSmallPayloadBytes) return claim(waiting_for_window_, window_.has_room(fragment.length, false));
  if (waiting_for_window_ && fragment.length != 0 && window_.small_bytes() + fragment.length > kSmallShareBytes)
    return false;
  if (!window_.has_room(fragment.length, true)) return false;
  return !fragment.is_request() || claim(waiting_for_requests_, requests_.has_room(operation.destination.size()));
}

// A write that needs several fragments sends its data without the signal, and then the signal in an empty fragment that
// is fenced behind the data. A halved write has the signal on its second half, which is fenced behind the first.
SendQueue::Step SendQueue::admit_fragment(Stream& stream, Operation& operation, Offer offer) {
  Header header = operation.header;
  if (operation.word_bytes != 0) operation.source = bytes_of(operation.word).first(operation.word_bytes);
  operation.split |= operation.source.size() > kMaxPayload;
  const bool data_only = (operation.split || operation.halve) && !operation.source.empty();
  const size_t most = operation.halve ? operation.source.size() / 16 * 8 : kMaxPayload;
  header.length = operation.source.size() > most ? most - header.address % 8  // so as to split no word
                                                 : operation.source.size();
  const bool last = header.length == operation.source.size() && !(data_only && header.width != 0);
  if (!claim_room(stream, operation, header)) return Step::kNoRoom;
  if (header.is_request()) header.token = requests_.open(operation, stream);

  if (data_only) header.width = 0;
  if (!last) header.flags &= ~Header::kAckNow;

  if (operation.epoch != stream.epoch) {
    stream.epoch = operation.epoch;
    stream.fence = stream.end;
  }
  const Sequence fence = operation.ordered || (operation.split && !data_only) ? stream.end : stream.fence;
  if (window_.holds(fence - 1)) header.behind = window_.end() - (fence - 1);

  Fragment& fragment = window_.push(header, stream, operation.operation_id);
  stream.end = window_.end();
  fragment.source = operation.source.data();
  fragment.use_second_path = operation.use_second_path || operation.halve;
  operation.ordered |= std::exchange(operation.halve, false) && operation.header.width != 0;
  // A staging buffer is filled before the send, since the kernel sends from it.
  if (operation.exceeds_cache && header.length > kSmallPayloadBytes)
    fragment.copy = transport_.stage(header.length, !operation.copy);
  const bool copy_first = fragment.copy || header.length <= fragment.small_copy.size();
  if (copy_first) copy_payload(fragment, fragment.copy != nullptr);
  offer(fragment);
  if (operation.copy && !copy_first) copy_payload(fragment, operation.exceeds_cache);

  operation.source = operation.source.subspan(header.length);
  operation.header.address += header.length;
  return last ? Step::kDone : Step::kMore;
}

// This process reads the copy again only for a resend.
void SendQueue::copy_payload(Fragment& fragment, bool past_the_cache) {
  if (!fragment.source) return;
  const size_t length = fragment.header.length;
  if (!fragment.copy && length > fragment.small_copy.size()) fragment.copy = blocks_.take(length);
  if (fragment.copy && past_the_cache)
    nontemporal_copy(fragment.copy.get(), {fragment.source, length});
  else
    std::memcpy(fragment.copy ? fragment.copy.get() : fragment.small_copy.data(), fragment.source, length);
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
  for (QueuedOperation& operation : stream.queue) {
    if (operation.operation_id >= end) break;
    if (operation.copy || operation.source.empty()) continue;  // it is copied already, or its caller is still waiting
    copy_source(stream, operation, copies);
    return false;
  }
  // The window's fragments are copied last, since more of them may have been admitted between the calls.
  for (Sequence at = window_.begin(); at != window_.end(); ++at) {
    Fragment& fragment = window_[at];
    if (fragment.stream != &stream || fragment.operation_id >= end || fragment.state == Fragment::State::kApplied)
      continue;
    if (fragment.copy || !fragment.source) continue;
    fragment.copy = copies.share(fragment.payload());
    fragment.source = fragment.copy.get();
  }
  return true;
}

}  // namespace halyard
