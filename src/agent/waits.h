// Waiting for words in this process's memory, and for messages and changes of membership.
#pragma once

#include <optional>
#include <span>

#include "agent/going_on.h"
#include "agent/progress.h"
#include "halyard/wait.h"
#include "memory/working_set.h"

namespace halyard {

class Waits {
 public:
  // A condition that holds, and the value that its word had.
  struct Met {
    size_t index;
    uint64_t value;
  };

  Waits(Core& core, const MembershipView& view, Progress& progress, WorkingSet& working_set)
      : core_(core), view_(view), progress_(progress), working_set_(working_set) {}

  // Returns the first of the conditions that holds. Throws HALYARD_TIMED_OUT at the deadline.
  // `are_librarys` says that the program cannot name their words.
  Met wait_any(std::span<const halyard_condition> conditions, AbortCheck abort_check, const WaitReason& reason,
               Time deadline = kNever, bool are_librarys = false, std::optional<Meanwhile> meanwhile = {});
  // The same, until all of them hold. Their words are the library's signals, and a condition that holds must stay so.
  void wait_all(std::span<const halyard_condition> conditions, bool are_stored_directly, AbortCheck abort_check,
                const WaitReason& reason, Time deadline);
  std::optional<Met> test_any(std::span<const halyard_condition> conditions, AbortCheck abort_check,
                              const WaitReason& reason);
  // Waits for `done`, which is tried with no lock held after each message and each change to the membership view.
  // Throws HALYARD_TIMED_OUT at the deadline.
  void wait_for(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline = kNever);
  // The same, and the launcher of a failed job does not end this process meanwhile. So `abort_check` must throw once
  // the awaited ranks have been ended, and none of them may stay in such a wait without making `done` hold.
  void wait_beyond_grace(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason);

  // A wait or a collective call has succeeded. Without restarts, that keeps the launcher of a failed job from ending
  // this process, so that a group which has lost nobody can finish.
  void note_success() {
    if (is_in_failed_job()) [[unlikely]]
      report_work();
  }
  bool is_in_failed_job() const { return view_.generation() != 0 && has_job_failed(); }
  // The same for any other call in such a job, but only for kGracesInVain. The process then resigns.
  [[gnu::noinline]] void report_going_on();

 private:
  [[gnu::noinline]] bool has_job_failed() const;
  [[gnu::noinline]] void report_work();
  void note_poll(std::span<const halyard_condition> conditions, bool is_met, const WaitReason& reason);
  bool resigns_after(Duration in_vain);
  std::optional<Met> first_met(std::span<const halyard_condition> conditions);

  Core& core_;
  const MembershipView& view_;
  Progress& progress_;
  WorkingSet& working_set_;
  std::atomic<Time> next_report_{Time()};
  GoingOn going_on_;
};

}  // namespace halyard
