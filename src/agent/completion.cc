#include "agent/completion.h"

#include "agent/thresholds.h"

namespace halyard {
namespace {

// What `part` throws. An error's message takes memory, and a caller whose buffers are in use must not be left for that.
std::optional<Error> error_from(FunctionRef<void()> part) {
  try {
    part();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return out_of_memory_error();
  }
}

bool has_operations(Progress::Locked& locked, const Context& context) {
  bool any = false;
  locked.network().for_each_active([&](const Connection& connection) {
    const Stream* stream = connection.link().send_queue().find(context.stream());
    any |= stream && stream->unfinished != 0;
  });
  return any;
}

// `spans` do not overlap, and map the start of each to its end.
void cut_out(std::map<const std::byte*, const std::byte*>& spans, ByteView cut) {
  const std::byte* end = cut.data() + cut.size();
  for (const std::byte* edge : {cut.data(), end}) {
    const auto after = spans.lower_bound(edge);
    if (after == spans.begin() || std::prev(after)->second <= edge) continue;
    const std::byte*& its_end = std::prev(after)->second;
    spans.emplace(edge, its_end);
    its_end = edge;
  }
  spans.erase(spans.lower_bound(cut.data()), spans.lower_bound(end));
}

}  // namespace

Completion::Completion(Rank ranks, bool restarts, const MembershipView& view, Progress& progress,
                       WorkingSet& working_set)
    : ranks_(ranks),
      restarts_(restarts),
      view_(view),
      progress_(progress),
      working_set_(working_set),
      default_context_(kFirstContextStream, ranks) {}

Context& Completion::create_context() {
  Progress::Guard guard(progress_);
  for (auto& context : contexts_)
    if (context && context->destroyed_ && !has_operations(guard, *context)) context.reset();
  auto free = std::find(contexts_.begin(), contexts_.end(), nullptr);
  if (free == contexts_.end()) free = contexts_.emplace(free);
  *free = std::make_unique<Context>(kFirstContextStream + 1 + (free - contexts_.begin()), ranks_);
  return **free;
}

bool Completion::is_complete(const Context& context) {
  Progress::Guard guard(progress_);
  return !has_operations(guard, context);
}

bool Completion::is_idle() {
  Progress::Guard guard(progress_);
  bool any = false;
  guard.network().for_each_active([&](const Connection& connection) { any |= connection.link().unfinished(); });
  return !any;
}

void Completion::destroy_context(Context& context, AbortCheck abort_check) {
  try {
    quiet(context, abort_check);
  } catch (const Error&) {
    const Progress::Guard guard(progress_);
    context.destroyed_ = true;
    throw;
  }
  const Progress::Guard guard(progress_);
  slot_of(context.stream()).reset();
}

void Completion::quiet(Context& context, AbortCheck abort_check) {
  working_set_.end_round();
  const auto check_used_ranks = [&] {
    view_.check([&](Rank rank) { return context.touched(rank) || context.lost(rank); });
  };
  const auto anyone = [](Rank) { return true; };
  if (context.has_sent_frames()) flush_or_detach(context, anyone, [&] { check_used_ranks(), abort_check(); });
  std::atomic_thread_fence(std::memory_order_seq_cst);  // completes the direct stores
  if (view_.generation() != 0) {
    const Progress::Guard guard(progress_);
    check_used_ranks();
  }
  require_replies(context, anyone);
  if (!context.untouch_all()) progress_.assist();  // programs repeat an empty quiet while they poll
}

void Completion::quiet_ranks(Context& context, RankFilter chosen, AbortCheck abort_check) {
  working_set_.end_round();
  if (context.has_sent_frames()) flush_or_detach(context, chosen, [&] { view_.check(chosen), abort_check(); });
  std::atomic_thread_fence(std::memory_order_seq_cst);
  view_.check(chosen);
  require_replies(context, chosen);
}

// The end of a quiet that would otherwise succeed.
void Completion::require_replies(const Context& context, RankFilter chosen) {
  progress_.confirm_membership();
  if (view_.generation() == 0) return;
  const Progress::Guard guard(progress_);
  for (const auto& [rank, cancelled] : context.cancelled_)
    if (chosen(rank)) throw Error(cancelled.failure);
}

void Completion::note_refill(Context& context, Rank rank, ByteView destination) {
  const Progress::Guard guard(progress_);
  const auto found = context.cancelled_.find(rank);
  if (found == context.cancelled_.end()) return;
  auto& unfilled = found->second.unfilled;
  cut_out(unfilled, destination);
  if (unfilled.empty()) context.cancelled_.erase(found);
  context.has_cancelled_ = !context.cancelled_.empty();
}

void Completion::free_buffers(Context& context, AbortCheck abort_check) {
  PendingFlush flush = start_flush([&](StreamId stream, Rank) { return stream == context.stream(); });
  if (const std::optional<Error> failure = error_from([&] { wait(flush, abort_check); }))
    detach(context, flush, *failure);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Completion::drain(RankFilter chosen, AbortCheck abort_check) {
  PendingFlush flush = start_flush([&](StreamId stream, Rank rank) { return stream != kReplyStream && chosen(rank); });
  wait(flush, abort_check);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  progress_.confirm_membership();
  view_.check_not_evicted();
}

void Completion::flush(const Context& context, Rank rank) {
  PendingFlush flush =
      start_flush([&](StreamId stream, Rank peer) { return stream == context.stream() && peer == rank; });
  wait(flush);
}

void Completion::flush_messages(RankFilter chosen, Time deadline) {
  PendingFlush flush =
      start_flush([&](StreamId stream, Rank rank) { return stream == kMessageStream && chosen(rank); });
  error_from([&] { wait(flush, kNoAbortCheck, deadline); });
}

void Completion::note_lost(Progress::Locked& locked, Rank rank) {
  const Connection* connection = locked.has_network() ? locked.network().find(rank) : nullptr;
  if (!connection) return;
  const SendQueue& queue = connection->link().send_queue();
  for (const auto& stream : queue.streams()) {
    if (stream->id < kFirstContextStream || stream->unfinished == 0) continue;
    Context* context = stream->id == kFirstContextStream ? &default_context_ : slot_of(stream->id).get();
    HALYARD_ASSERT(context);  // a context outlives its operations, even once it has been destroyed
    context->note_lost(rank);
  }
}

// Notes how far the chosen streams have got, and asks their peers to acknowledge at once. Operations that other threads
// issue later are not part of the flush.
Completion::PendingFlush Completion::start_flush(FunctionRef<bool(StreamId, Rank)> chosen) {
  PendingFlush flush{.began_after_failure = view_.generation() != 0 ? now() : kNever};
  Progress::Guard guard(progress_);
  const Time present = now();
  const auto add_points = [&](Connection& connection) {
    const SendQueue& queue = connection.link().send_queue();
    for (const auto& stream : queue.streams()) {
      if (stream->unfinished == 0 || !chosen(stream->id, connection.peer().rank)) continue;
      connection.on_quiet(stream->id, present);  // first, since it issues the puts that were being combined
      flush.points.push_back({connection.peer().rank, stream->id, queue.next_operation_id()});
      guard.network().used(connection);
    }
  };
  // A flush that could not begin would return with the caller's buffers still in use.
  guard.complete_or_resign([&] {
    guard.network().for_each_active(add_points);
    if (!flush.points.empty()) guard.schedule(present);
  });
  return flush;
}

// Waits until each point has been reached or its peer has failed. While points remain, `abort_check` runs after each
// change to the membership view.
void Completion::wait(PendingFlush& flush, AbortCheck abort_check, Time deadline) {
  std::vector<FlushPoint>& points = flush.points;
  if (points.empty()) return;
  const auto reached = [&](Progress::Locked& locked, const FlushPoint& point) {
    const Connection* connection = locked.network().find(point.peer);
    return !connection || connection->link().send_queue().complete_before(point.stream, point.end);
  };
  Rank awaited = points.back().peer;  // for the status page
  uint64_t checked_generation = 0;
  const auto done = [&](Progress::Locked& locked) {
    while (!points.empty() && reached(locked, points.back())) points.pop_back();
    if (points.empty()) return true;
    awaited = points.back().peer;
    if (const uint64_t generation = view_.generation(); std::exchange(checked_generation, generation) != generation) {
      abort_check();
      flush.began_after_failure = kNever;  // no failure so far concerns this call
    }
    return false;
  };
  progress_.await({Activity::kQuiet, {&awaited, 1}}, done, deadline);
}

// Flushes, unless `abort_check` throws. That error is passed on as soon as the caller's buffers are free, so that a
// slow peer does not delay the report of a failed one.
void Completion::flush_or_detach(Context& context, RankFilter chosen, AbortCheck abort_check) {
  std::optional<FairLock::Priority> priority;  // from when the call is known to fail
  if (view_.generation() != 0 && error_from(abort_check)) priority.emplace();
  PendingFlush flush =
      start_flush([&](StreamId stream, Rank rank) { return stream == context.stream() && chosen(rank); });
  if (const std::optional<Error> failure = error_from([&] { wait(flush, abort_check); })) {
    priority.emplace();
    detach(context, flush, *failure);
    throw Error(*failure);
  }
}

// An exit is heard of at once, and leaves most of the 3 s. With restarts no group goes on, so copying would gain
// nothing.
bool Completion::has_time_to_copy(const SourceCopies& copies, Time began) const {
  const auto is_exit = [](const Verdict& each) {
    return each.cause == HALYARD_CAUSE_EXITED || each.cause == HALYARD_CAUSE_LEFT;
  };
  return copies.total_bytes() <= thresholds::kMostCopiedAfterFailure ||
         (!restarts_ && now() < began + thresholds::kTimeToCopyAfterExit &&
          std::ranges::all_of(view_.verdicts(), is_exit));
}

// Waits briefly for live peers to acknowledge, counted from the failure or from the start of the flush, whichever is
// later. The operations that remain go on without the caller's buffers: sources are copied, and replies are cancelled.
// If there is too much to copy before a peer's failure must be reported, this process resigns. It cannot just drop the
// operations, since their targets would wait for them.
void Completion::detach(Context& context, PendingFlush& flush, const Error& failure) {
  const Time present = now();
  const Time deadline = std::min(flush.began_after_failure, present) + thresholds::kFailedQuietWait;
  if (present < deadline) wait(flush, kNoAbortCheck, deadline);  // even one poll can be long on an overloaded core
  if (flush.points.empty()) return;
  SourceCopies copies;
  try {
    progress_.run_in_slices(thresholds::kLongestLockHold, [&](Progress::Locked& locked) {
      if (failure.status() == HALYARD_PEER_FAILED && !has_time_to_copy(copies, present)) {
        locked.resign(failure);
        return true;
      }
      const FlushPoint& point = flush.points.back();
      const auto note = [&](CancelTag, ByteSpan destination) {
        auto found = context.cancelled_.find(point.peer);
        if (found == context.cancelled_.end()) found = context.cancelled_.insert({point.peer, {failure, {}}}).first;
        cut_out(found->second.unfilled, destination);
        found->second.unfilled.emplace(destination.data(), destination.data() + destination.size());
        context.has_cancelled_ = true;
      };
      Connection* connection = locked.network().find(point.peer);
      if (!connection || connection->detach(point.stream, point.end, copies, note)) flush.points.pop_back();
      return flush.points.empty();
    });
  } catch (const std::bad_alloc&) {
    wait(flush);  // with no memory for copies, this is the only way to free the buffers
  }
}

}  // namespace halyard
