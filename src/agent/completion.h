// Owns the contexts, and waits until their operations have been applied at their targets.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "agent/context.h"
#include "agent/progress.h"
#include "memory/working_set.h"

namespace halyard {

// Every `abort_check` here runs with the lock of Progress held, and only if the call has to wait.
class Completion {
 public:
  using RankFilter = FunctionRef<bool(Rank)>;

  Completion(Rank ranks, bool restarts, const MembershipView& view, Progress& progress, WorkingSet& working_set);

  Context& default_context() { return default_context_; }
  Context& create_context();
  // Quiets the context first, and destroys it even if that fails.
  void destroy_context(Context& context, AbortCheck abort_check = kNoAbortCheck);

  // Waits for all of the context's operations. It throws if a rank that the context has used has failed, or if
  // `abort_check` throws. The caller's buffers are then free, but operations with live ranks may still be under way.
  void quiet(Context& context, AbortCheck abort_check = kNoAbortCheck);
  // The same for the chosen ranks only. It throws if any of them has failed, whether the context has used it or not.
  void quiet_ranks(Context& context, RankFilter chosen, AbortCheck abort_check = kNoAbortCheck);
  // Frees the context's buffers as a quiet does, but never throws. If `abort_check` throws and replies have to be
  // cancelled, later quiets report that.
  void free_buffers(Context& context, AbortCheck abort_check);
  // Waits for every context's operations with those of the chosen ranks that are alive. It throws only if
  // `abort_check` does, or if this process has been evicted.
  void drain(RankFilter chosen, AbortCheck abort_check);
  // Whether none of the context's operations is under way. It does not wait, and does not report failures.
  bool is_complete(const Context& context);
  // The same for all of this process's operations and control messages.
  bool is_idle();
  // Waits for the context's operations with one rank, or until that rank fails, which it does not report.
  void flush(const Context& context, Rank rank);
  // The same for the control messages to the chosen ranks, but only until the deadline.
  void flush_messages(RankFilter chosen, Time deadline);

  // A get or a fetch is about to fill `destination`, which makes up for what cancelled replies left unfilled there.
  void note_refill(Context& context, Rank rank, ByteView destination);
  // The connection to that rank is about to be dropped. Each context with operations on it fails its quiets for good.
  void note_lost(Progress::Locked& locked, Rank rank);

 private:
  // A stream on one link has been flushed when its operations before `end` are complete.
  struct FlushPoint {
    Rank peer;
    StreamId stream;
    OperationId end;
  };
  struct PendingFlush {
    std::vector<FlushPoint> points;  // those that have not been reached yet
    // When the flush began, if the failure that aborts it may have been known by then. Otherwise kNever.
    Time began_after_failure = kNever;
  };

  PendingFlush start_flush(FunctionRef<bool(StreamId, Rank)> chosen);
  void wait(PendingFlush& flush, AbortCheck abort_check = kNoAbortCheck, Time deadline = kNever);
  void flush_or_detach(Context& context, RankFilter chosen, AbortCheck abort_check);
  bool has_time_to_copy(const SourceCopies& copies, Time began) const;
  void detach(Context& context, PendingFlush& flush, const Error& failure);
  void require_replies(const Context& context, RankFilter chosen);
  std::unique_ptr<Context>& slot_of(StreamId stream) { return contexts_[stream - kFirstContextStream - 1]; }

  Rank ranks_;
  bool restarts_;
  const MembershipView& view_;
  Progress& progress_;
  WorkingSet& working_set_;
  Context default_context_;
  std::vector<std::unique_ptr<Context>> contexts_;  // the others, by stream; null where destroyed; under the lock
};

}  // namespace halyard
