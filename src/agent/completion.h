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
  enum class Asker { kLibrary, kProgram };  // the library may keep a quiet's error from the program

  Completion(Rank ranks, const MembershipView& view, Progress& progress, WorkingSet& working_set);

  Context& default_context() { return default_context_; }
  Context& create_context();
  // Quiets the context first, and destroys it even if that fails.
  void destroy_context(Context& context, AbortCheck abort_check = kNoAbortCheck);

  // Waits for all of the context's operations. It throws if a rank that the context has used has failed, or if
  // `abort_check` throws. The caller's buffers are then free, but operations with live ranks may still be under way.
  void quiet(Context& context, AbortCheck abort_check = kNoAbortCheck, Asker asker = Asker::kLibrary);
  // The same for the chosen ranks only. It throws if any of them has failed, whether the context has used it or not.
  void quiet_ranks(Context& context, RankFilter chosen, AbortCheck abort_check = kNoAbortCheck);
  // Frees the context's buffers as a quiet does, but never throws. If `abort_check` throws and replies have to be
  // cancelled, the next quiet reports that.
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

  // The connection to that process is about to be dropped. Each context with operations on it will fail its next quiet.
  void note_lost(Progress::Locked& locked, const Verdict& verdict);
  // The calling thread has acknowledged the rank's failure, so quiets stop reporting it. Other threads are still told
  // of the replies that it cost.
  void forget_failure(Progress::Locked& locked, Rank rank);
  // The process has recovered a group, so each thread's quiets stop reporting what they last told it, of any rank.
  void settle_reported_failures();
  // How many quiets have failed only to tell their thread of a reply that was lost earlier.
  uint64_t late_reports() const { return late_reports_; }

 private:
  // A stream on one link has been flushed when its operations before `end` are complete.
  struct FlushPoint {
    Identity peer;
    StreamId stream;
    OperationId end;
  };
  struct PendingFlush {
    std::vector<FlushPoint> points;  // those that have not been reached yet
    std::optional<Identity> lost;    // a peer that failed before its point was reached
    // When the flush began, if the failure that aborts it may have been known by then. Otherwise kNever.
    Time began_after_failure = kNever;
  };

  void for_each_context(FunctionRef<void(Context&)> visit);
  PendingFlush start_flush(FunctionRef<bool(StreamId, Rank)> chosen);
  void wait(PendingFlush& flush, AbortCheck abort_check = kNoAbortCheck, Time deadline = kNever);
  std::optional<Identity> flush_or_detach(Context& context, RankFilter chosen, AbortCheck abort_check);
  void detach(Context& context, PendingFlush& flush, const Error& failure);
  template <typename Quiet>
  void reporting_lost_replies(Context& context, RankFilter chosen, const Quiet& quiet);
  std::unique_ptr<Context>& slot_of(StreamId stream) { return contexts_[stream - kFirstContextStream - 1]; }

  Rank ranks_;
  const MembershipView& view_;
  Progress& progress_;
  WorkingSet& working_set_;
  std::atomic<uint64_t> late_reports_ = 0;
  Context default_context_;
  std::vector<std::unique_ptr<Context>> contexts_;  // the others, by stream; null where destroyed; under the lock
};

}  // namespace halyard
