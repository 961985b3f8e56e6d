#include "agent/frame_sender.h"

#include "agent/thresholds.h"

namespace halyard {
namespace {

bool has_room(const Stream& stream) {
  return stream.queue.size() <= thresholds::kMaxQueuedOperations && stream.kept_bytes <= thresholds::kMaxDetachedBytes;
}

}  // namespace

void FrameSender::send(Context& context, Rank rank, Operation operation, Until until) {
  Progress::Guard guard(progress_);
  prepare(guard, context, rank, operation);
  issue(guard, guard.network().connection(rank), context.stream(), operation, until);
}

void FrameSender::prepare(Progress::Locked& locked, Context& context, Rank rank, Operation& operation) {
  routes_.note_frames(locked, rank);
  context.note_frames();
  operation.epoch = context.epoch();
}

void FrameSender::issue(Progress::Guard& guard, Connection& connection, StreamId stream, const Operation& operation,
                        Until until) {
  const Time present = now();
  const bool held_batch = connection.holds_batch();
  OperationId id = 0;
  guard.complete_or_resign([&] {
    id = connection.issue(stream, operation, present);
    // The first operation of a batch has queued the connection for service, which then sets all of its timers.
    if (!held_batch || !connection.holds_batch()) guard.network().used(connection);
    guard.after_sending(present);
  });

  const SendQueue& queue = connection.link().send_queue();
  if (until != Until::kAnswered) {
    if (queue.admitted(stream, id) || (until == Until::kQueued && has_room(*queue.find(stream)))) return;
    core_.counters.window_stalls.add();
  }
  const Rank peer = connection.peer().rank;
  guard.unlock();
  const Activity activity = until == Until::kAnswered ? Activity::kReply : Activity::kWindow;
  progress_.await({activity, {&peer, 1}}, [&](Progress::Locked&) {
    view_.check_rank(peer);  // throws if the connection, and so `queue`, has been dropped
    return until == Until::kAnswered ? queue.answered(stream, id) : queue.admitted(stream, id);
  });
  progress_.confirm_membership();
}

}  // namespace halyard
