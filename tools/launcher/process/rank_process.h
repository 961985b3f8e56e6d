// One start of one rank. The launcher's child may be a wrapper, such as a shell or a profiler, in which case the
// *member*, the process that joins the job, is a descendant of it.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>

#include "bootstrap/control.h"
#include "launcher/core/loop.h"
#include "launcher/process/family.h"
#include "launcher/process/leftovers.h"
#include "launcher/process/predecessors.h"
#include "launcher/process/unannounced_programs.h"

namespace halyard::launcher {

class RankProcess {
 public:
  class Listener {
   public:
    virtual void on_report(RankProcess& process, const Report& report, Fd attachment, Time now) = 0;
    // The member has exited, and its last report has been heard.
    virtual void on_member_exit(RankProcess& process) = 0;
    // The member has failed, and its wrapper has not exited in time to give the status.
    virtual void on_lingering_wrapper(RankProcess& process) = 0;
    virtual void on_long_stop(RankProcess& process) = 0;
    // The member has been killed, and the kernel is writing its core dump.
    virtual void on_core_dump(RankProcess& process) = 0;

   protected:
    ~Listener() = default;
  };
  // The child and the member have both exited, and what they have left is no longer awaited. It may destroy the
  // process.
  using ExitHandler = std::function<void(RankProcess&, int wait_status)>;

  // Where the member is on its way through a job. It is outside before halyard_init and after halyard_finalize.
  enum class Stage : uint8_t { kOutside, kWaiting, kWelcomed, kWorking };
  // The same for a process that outlives its incarnation by halyard_rejoin.
  enum class Rejoin : uint8_t {
    kNever,
    kPromised,  // it is a member of an incarnation
    kBetween,   // it has left that, and belongs to none
    kEntering,  // it is a rank of the next, and has yet to be welcomed
  };
  // How a member inside a wrapper ended, if that was not with status 0.
  struct MemberFailure {
    std::optional<int> exit_status;  // empty if it never called exit, as when a signal killed it
    bool had_finalized = false;

    // A restart would only repeat work that was finished, and end in the same way.
    bool is_final() const { return had_finalized && exit_status; }
  };

  RankProcess(Loop& loop, ProcessTree& tree, Rank rank, const Family& family, const Leftovers::Terms& terms, Fd control,
              Listener& listener, ExitHandler on_exit);

  Rank rank() const { return rank_; }
  pid_t pid() const { return pid_; }
  pid_t member_pid() const { return member_pid_; }  // of the latest member, or else of the child
  const Family& family() const { return family_; }

  Stage stage() const { return stage_; }
  Rejoin rejoin() const { return rejoin_; }
  void set_rejoin(Rejoin rejoin) { rejoin_ = rejoin; }
  // Its latest report of kEndpoint, and the answers to it. A refusal also answers an abort.
  const Report& application() const { return application_; }
  // It goes on waiting after an early one.
  void welcome(const Welcome& welcome, const Fd& table, const Fd& page);
  void refuse(const Error& error);

  // One that cannot be caught goes to all that the rank has started, and any other to the child's group and the
  // member. SIGUSR1 and SIGUSR2 spare a wrapper that would die of them.
  void signal(int number);
  // A process that is dumping core is left to finish.
  void kill();
  // Leaves it a moment to see the error that it is getting, and to say so.
  void kill_soon();
  // Replaces the time that an earlier call has set.
  void kill_at(Time deadline);
  bool killed() const { return killed_at_ != kNever; }
  Duration dying_for() const { return killed() ? now() - killed_at_ : 0s; }
  // The machine is shutting down, and a wrapper that SIGTERM ends is not to take a resilient member with it.
  void expect_sigterm() { expects_sigterm_ = true; }
  // The child has been stopped, and may stay so for `limit`. With zero there is no limit, or it has been continued.
  void time_stop(Duration limit);
  // Once its member has finalized, it may stay stopped for so much longer.
  void excuse_stops_after_finalize(Duration more) { stop_excused_ = more; }
  Duration longest_stop(Duration usual) const {
    return usual != 0s && stage_ == Stage::kOutside && member_has_finalized() ? usual + stop_excused_ : usual;
  }
  // The kernel tells only a wrapper of its member's stops, so they are polled for, until a failure detector takes over.
  void time_stops_until_joined(Duration limit);
  bool is_stopped() const;
  bool is_in_short_stop() const { return now() < short_stop_until_; }
  void limit_wait_for_wrapper();
  void look_for_programs();  // see UnannouncedPrograms
  // Tells the listener, once, if the member is dumping core.
  void check_for_core_dump();
  int core_signal() const { return core_signal_; }  // 0 if it has not been seen to
  Duration dumping_for() const { return core_signal_ == 0 ? 0s : now() - dump_seen_at_; }
  bool has_ended() const { return wait_status_.has_value(); }  // though what it has left may be awaited
  // The child has been reaped.
  void exited(int wait_status);

  // What the process has said about itself.

  // It has started a job of one in a cleared environment, and has not also joined this job, as one with a helper would.
  bool ran_alone() const { return has_started_alone_ && !reached_init_; }
  void note_started_alone() { has_started_alone_ = true; }
  // Likewise, its wrapper has closed the socket, so that halyard_init has failed.
  bool was_program_refused() const { return has_refused_program_ && !reached_init_; }
  void note_refused_program() { has_refused_program_ = true; }
  bool is_resilient() const { return is_resilient_; }
  bool keeps_checkpoints() const { return keeps_checkpoints_; }
  const std::set<uint64_t>& loop_threads() const { return loop_threads_; }
  bool will_rejoin() const { return will_rejoin_; }
  // For want of a lease, unless it had ended by then.
  void note_killed_by_guard() { was_killed_by_guard_ = true; }
  bool was_killed_by_guard() const { return was_killed_by_guard_; }
  uint64_t stands_for() const { return stands_for_; }  // a move
  uint64_t held_up_by() const { return held_up_by_; }
  // The latest job that it was welcomed to has ended well.
  bool has_finalized() const { return finalized_pid_ != 0; }
  bool member_has_finalized() const { return finalized_pid_ == member_pid_; }  // and no other has begun since
  bool begins_second_job() const { return stage_ == Stage::kWaiting && member_has_finalized(); }
  std::optional<int> member_exit_status() const { return member_exit_status_; }  // if it has called exit
  const std::optional<MemberFailure>& member_failure() const { return member_failure_; }
  // One that had not joined has failed, and no other of the script's is running.
  bool has_lost_a_program() {
    return stage_ == Stage::kOutside && predecessors_.has_failed_for_good() && !predecessors_.is_any_left_running();
  }
  bool has_open_loop() const { return open_loops_ > 0; }
  // An earlier program of its script has left one, and had not finalized.
  bool has_deserted_a_loop() const { return has_deserted_a_loop_; }
  bool has_aborted_with_0() const { return quitter_ != 0; }
  bool is_aborter_running() const;  // that one
  void note_mpi_abort_with_0();
  bool is_aborter_inside_mpi() const { return is_aborter_inside_mpi_; }
  // It kills only that one, whose death is then no failure.
  void kill_aborter_at(Time deadline);
  bool is_wrapped() const { return (quitter_ != 0 ? quitter_ : member_pid_) != pid_; }
  // The member of its latest job has exited with 0.
  bool has_outlived_program() const { return has_outlived_program_; }
  // What completes "rank 3 ...", if it has exited with 0, and some of its work has been killed since.
  const std::string& unfinished_work() const { return unfinished_work_; }
  // The name of any other process that it had left, and that has been killed.
  std::string killed_leftover() const { return leftovers_ && unfinished_work_.empty() ? leftovers_->name() : ""; }

 private:
  // A member that is not the launcher's child.
  struct WrappedMember {
    pid_t pid;
    std::optional<int> exit_status{};  // by its own word
    std::optional<int> wait_status{};  // by the kernel's
    Fd pidfd{};                        // once `member_` is a later one's
  };

  void read_reports();
  void note(const Report& report, pid_t sender);
  void note_quitter(pid_t pid);
  void note_start(pid_t member);
  void conclude(const WrappedMember& member, bool had_finalized);
  void conclude_wrapped_member();
  void conclude_overtaken_members(bool is_rank_over);
  void adopt(const Fd& member);
  void ask_kernel_about_member();
  void poll_for_member_exit();
  void member_exited();
  bool has_succeeded_so_far();
  void look_at_leftovers();
  void finish();
  void kill_leftovers(int wait_status);
  void poll_for_stop(Duration limit, bool was_stopped);

  Loop& loop_;
  ProcessTree& tree_;
  Rank rank_;
  Family family_;
  const Leftovers::Terms terms_;
  pid_t pid_ = family_.group;
  pid_t member_pid_ = pid_;
  Listener& listener_;
  ExitHandler on_exit_;
  Fd control_;
  std::optional<FdWatch> reports_;
  Fd member_;              // a pidfd, if the member is not the child
  pid_t watched_pid_ = 0;  // the member that `member_` was last opened for
  std::optional<FdWatch> member_exit_;
  std::optional<WrappedMember> wrapped_;
  std::vector<WrappedMember> overtaken_;  // they had finalized, and still ran when the next began
  Predecessors predecessors_;
  UnannouncedPrograms unannounced_;
  std::optional<MemberFailure> member_failure_;
  std::optional<int> wait_status_;
  std::optional<Leftovers> leftovers_;
  std::string unfinished_work_;

  Timer killer_{loop_};
  Timer deadline_timer_{loop_};
  Timer stop_{loop_};
  Timer stop_poller_{loop_};
  Timer wrapper_deadline_{loop_};
  Timer group_poller_{loop_};
  Timer member_poller_{loop_};
  Timer aborter_killer_{loop_};
  Time deadline_ = kNever;
  Duration stop_excused_{};
  bool is_in_long_stop_ = false;
  Time short_stop_until_ = kLongAgo;
  Time killed_at_ = kNever;
  bool expects_sigterm_ = false;
  bool was_asked_to_end_ = false;
  int core_signal_ = 0;
  Time dump_seen_at_{};  // or, until then, when it was last looked for

  Stage stage_ = Stage::kOutside;
  Rejoin rejoin_ = Rejoin::kNever;
  Report application_;
  pid_t finalized_pid_ = 0;
  pid_t quitter_ = 0;  // the process that has aborted with 0
  uint64_t open_loops_ = 0;
  bool is_aborter_inside_mpi_ = false;
  bool was_aborter_killed_ = false;
  bool has_deserted_a_loop_ = false;
  bool has_outlived_program_ = false;
  std::set<uint64_t> loop_threads_;
  uint64_t stands_for_ = 0;
  uint64_t held_up_by_ = 0;
  bool reached_init_ = false;
  bool has_started_alone_ = false;
  bool has_refused_program_ = false;
  bool is_resilient_ = false;
  bool was_killed_by_guard_ = false;
  bool will_rejoin_ = false;
  bool keeps_checkpoints_ = false;
  std::optional<int> member_exit_status_;
};

}  // namespace halyard::launcher
