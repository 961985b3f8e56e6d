// One start of one rank. The launcher's child may be a wrapper, such as a shell or a profiler, in which case the
// *member*, the process that joins the job, is a descendant of it.
#pragma once

#include <sys/types.h>

#include <string>

#include "bootstrap/control.h"
#include "launcher/loop.h"

namespace halyard::launcher {

class RankProcess {
 public:
  class Listener {
   public:
    virtual void on_report(RankProcess& process, const Report& report, const Fd& attachment) = 0;
    // The member has exited, and its last report has been heard.
    virtual void on_member_exit(RankProcess& process) = 0;
    // The member has failed, and its wrapper has not exited in time to give the status.
    virtual void on_lingering_wrapper(RankProcess& process) = 0;
    virtual void on_long_stop(RankProcess& process) = 0;
    // The member, whose id is `pid`, has been killed by that signal, and the kernel is writing its core dump.
    virtual void on_core_dump(RankProcess& process, pid_t pid, int signal) = 0;
    // The child and the member have both exited. The listener may destroy `process`.
    virtual void on_exit(RankProcess& process, int wait_status) = 0;

   protected:
    ~Listener() = default;
  };

  RankProcess(Loop& loop, Rank rank, pid_t pid, Fd control, Listener& listener);

  Rank rank() const { return rank_; }
  pid_t pid() const { return pid_; }
  pid_t member_pid() const { return member_pid_; }  // of the latest member, or else of the child
  const Fd& control() const { return control_; }

  void signal(int number) const;
  // A process that is dumping core is left to finish.
  void kill();
  // Leaves it a moment to see the error that it is getting, and to say so.
  void kill_soon();
  // If `kill_soon` has set a time, it is now this far off.
  void postpone_kill(Duration span);
  // Kills it now, unless `kill_soon` has already set a time for that.
  void kill_once_it_has_reported();
  bool killed() const { return killed_; }
  // Kills it for good: its rank is no longer this launcher's to run, so nothing that it says or does matters.
  void dismiss();
  bool dismissed() const { return dismissed_; }
  // The child has been stopped, and may stay so for `limit`. With zero there is no limit, or it has been continued.
  void time_stop(Duration limit);
  // The kernel tells only a wrapper of its member's stops, so they are polled for, until a failure detector takes over.
  void time_stops_until_joined(Duration limit);
  void limit_wait_for_wrapper();
  // Tells the listener, once, if the member is dumping core.
  void check_for_core_dump();
  int core_signal() const { return core_signal_; }  // 0 if it has not been seen to
  Duration dumping_for() const { return core_signal_ == 0 ? 0s : now() - dump_seen_at_; }
  // The child has been reaped.
  void exited(int wait_status);

  // What the process has said about itself.
  bool reached_init() const { return reached_init_; }
  // It has started a job of one in a cleared environment, and has not also joined this job, as one with a helper would.
  bool ran_alone() const { return has_started_alone_ && !reached_init_; }
  void note_started_alone() { has_started_alone_ = true; }
  bool has_checkpointed() const { return has_checkpointed_; }
  // It has checkpoint objects now, and so answers questions about moves.
  bool keeps_checkpoints() const { return keeps_checkpoints_; }
  const MoveAnswer& move_answer() const { return move_answer_; }
  bool has_handed_over() const { return has_handed_over_; }
  bool is_finalizing() const { return is_finalizing_; }
  // When it started, or last began to wait for a replacement. A process has no work in progress at such a time.
  Time last_idle_at() const { return last_idle_at_; }
  bool dependency_lost() const { return dependency_lost_; }
  // Whether it is a replacement that has joined the job, and has yet to recover any group.
  bool awaits_first_recovery() const { return awaits_first_recovery_; }
  // Whether its latest recovery timed out because it could not connect to a living member.
  bool group_unreachable() const { return group_unreachable_; }
  Time started_at() const { return started_at_; }
  // How a member inside a wrapper ended, if that was neither after finalizing nor with status 0.
  struct MemberFailure {
    std::optional<int> exit_status;  // empty if it never called exit, as when a signal killed it
  };
  const std::optional<MemberFailure>& member_failure() const { return member_failure_; }

  // What the supervisor has learnt of it.
  std::string fault;              // completes "rank 3 ...", if the job has evicted it
  bool cut_off = false;           // by its own account
  bool aborting = false;          // and waiting for an answer
  bool irreplaceable = false;     // a replacement would have the same fault
  bool uses_files = false;        // it has named a checkpoint directory, or asked about files
  bool named_directory = false;   // the former
  bool needs_left_files = false;  // it has reported that it could not write its own
  std::optional<std::pair<JobId, Incarnation>> admitted_as;  // by its own account
  bool was_member = false;                                   // it had joined the job when it exited
  std::optional<Verdict> heard;  // another rank's failure, which may be the cause of its own

 private:
  // A member that is not the launcher's child, and has not finalized.
  struct WrappedMember {
    pid_t pid;
    std::optional<int> exit_status;
  };

  void read_reports();
  void note(const Report& report);
  void conclude_wrapped_member();
  void adopt(const Fd& member);
  void member_exited();
  void poll_for_stop(Duration limit, bool was_stopped);

  Loop& loop_;
  Rank rank_;
  pid_t pid_;
  pid_t member_pid_ = pid_;
  Listener& listener_;
  Fd control_;
  std::optional<FdWatch> reports_;
  Fd member_;              // a pidfd, if the member is not the child
  pid_t watched_pid_ = 0;  // the member that `member_` was last opened for
  std::optional<FdWatch> member_exit_;
  std::optional<WrappedMember> wrapped_;
  std::optional<MemberFailure> member_failure_;
  Timer killer_{loop_};
  Timer stop_{loop_};
  Timer stop_poller_{loop_};
  Timer wrapper_deadline_{loop_};
  Time started_at_ = now();
  Time last_idle_at_ = started_at_;
  bool killed_ = false;
  bool dismissed_ = false;
  int core_signal_ = 0;
  Time dump_seen_at_ = started_at_;  // or, until then, when it was last looked for
  bool reached_init_ = false;
  bool has_started_alone_ = false;
  bool has_checkpointed_ = false;
  bool keeps_checkpoints_ = false;
  MoveAnswer move_answer_;
  bool has_handed_over_ = false;
  bool is_finalizing_ = false;
  bool dependency_lost_ = false;
  bool awaits_first_recovery_ = false;
  bool group_unreachable_ = false;
  std::optional<int> wait_status_;
};

}  // namespace halyard::launcher
