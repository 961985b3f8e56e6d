// This host's part of one world. It looks only at the present record, and does to its ranks what record::Duties says.
// It reads no clock, and leaves what follows from the time to RunTimes.
#pragma once

#include "bootstrap/abort_notice.h"
#include "launcher/store/task_input_notes.h"
#include "launcher/watch/mpi_watch.h"
#include "launcher/watch/step_watch.h"
#include "launcher/watch/work_watch.h"
#include "launcher/world/contact_logs.h"
#include "launcher/world/fault_finder.h"
#include "launcher/world/output_rounds.h"
#include "launcher/world/run_times.h"

namespace halyard::launcher {

class WorldPart final : LocalRanks::Listener {
 public:
  WorldPart(const Host& host, record::WorldId id, const record::Tasks& tasks, Time now);
  ~WorldPart() { host_.output.forget_task(id_); }

  // To be called after each pass of the loop, and for each version of the record.
  void update(const Record& record, const Circumstances& circumstances, Time now);
  const record::WorldReport* report() const { return duties_.report(); }
  // A task gives back its slots once it has no process here, and is to start none.
  void free_slots() {
    if (ranks_.processes().empty() && !ranks_.is_starting()) ranks_.seat({});
  }
  // It is not placed here, and nothing is left of it.
  bool is_over() const { return !report() && ranks_.empty(); }

  // The machine is about to go. Ranks that keep no checkpoints get its signal now, and the others once they have saved.
  void give_notice(const Cause& notice, int signal, Time now);
  void on_abort_notice(const AbortNotice& notice);
  // As in LauncherPage.
  void set_suspended(bool suspended) {
    if (run_) run_->admission.page().suspended = suspended;
  }

  LocalRanks& ranks() { return ranks_; }
  bool was_aborted() const { return run_ && run_->fault_finder.was_aborted(); }
  const std::string& doubt() const { return doubt_; }  // as in HostReport
  // Those that the program of a task which is done has declared here.
  store::TaskInputNote take_inputs();
  const record::RecutFacts& recut_facts() const { return recut_; }
  bool keeps_checkpoints() const { return ranks_.count(&RankProcess::keeps_checkpoints) > 0; }

 private:
  // The incarnation that was last started here.
  struct Run {
    Run(WorldPart& part, Start its_start, Time now);

    const Start start;
    Admission admission;
    FaultFinder fault_finder;
    const uint64_t broken_calls = start.can_restart ? count_broken_calls() : 0;
    std::optional<MpiWatch> mpi_watch;
    OutputRounds output_rounds;
    WorkWatch work_watch;
    StepWatch step_watch;
    const uint64_t shortages;  // of the store's memory, before it began
    Timer rejoining;           // a process that rejoins has no deadline of its own
    Timer time_limit;          // of a task
    bool times_rejoining = false;
    std::optional<Output::Mark> end_of_output;  // once the ranks are done
    std::map<uint64_t, uint32_t> job_of_object;
    std::set<Rank> aborting;  // and waiting for an answer
    std::set<Rank> apart;     // these have made groups that are not the whole job
    RunTimes times;
    ContactLogs contacts;
    bool has_finalized = false;  // some rank has
    bool has_timed_out = false;
    bool has_mtu_mismatch = false;
    Cause cause;                  // of the closing, as far as it was known then
    const uint64_t disturbances;  // of the survey's inputs, before it began
    std::optional<uint64_t> input_question;
    Duration time_run{};  // without any suspension

    size_t ended_well() const { return fault_finder.tally().count_successes(); }
  };
  struct Notice {
    Cause cause;
    int signal = 0;
    Time passed_on_at = kNever;
  };

  bool is_running() const { return duties_.state() == record::Duties::State::kRunning; }
  bool is_watched() const;
  bool is_mtu_hopeless() const;
  RunTimes::Ranks state_of_ranks() const;
  record::WorldReport::Readiness readiness(record::Version move, Time now) const;
  record::Duties::Facts facts(const Record& record, const Circumstances& circumstances, Time now) const;
  bool has_processes() const;
  std::map<Incarnation, record::Outwaited> keep_vigil(const record::World& world, Time now);
  void follow_orders(const Record& record, const Circumstances& circumstances, Time now);
  void tell_of_cut(const Record& record, const Circumstances& circumstances, Time now);
  void start(const Record& record, Time now);
  void advance(const record::World& world, Time now);
  void count_time(Time counted_until);
  Tally::Check check_output();
  Tally::Check check_inputs();
  Cause blame_inputs() const;
  void add_inputs(const Fd& file);
  std::optional<Cause> conclude();
  void settle_abort_with_0(const record::World& world);
  Time end_after_abort_with_0(RankProcess& process, Time usual);
  void time_rejoining(const record::World& world);
  void watch_mpi(const Record& record);
  void close(const Cause& cause, Time now);
  void pass_notice_on(Time now);
  void limit_processes(const Record& record, const record::World& world, const Circumstances& circumstances, Time now);
  bool needs_input_again(const RankProcess& process) const;
  bool may_rejoin(const RankProcess& process, const record::World& world) const;
  void on_checkpoint_report(RankProcess& process, const Report& report, Fd attachment);
  void on_store_request(const RankProcess& process, Fd socket);
  void on_endpoint(RankProcess& process, const Fd& pidfd);

  void on_report(RankProcess& process, const Report& report, Fd attachment, Time now) override;
  void on_member_exit(RankProcess& process) override;
  void on_lingering_wrapper(RankProcess& process) override { run_->fault_finder.on_lingering_wrapper(process); }
  void on_long_stop(RankProcess& process) override { run_->fault_finder.on_long_stop(process); }
  void on_core_dump(RankProcess& process) override;
  void on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) override;
  void on_start_failed(Rank rank, std::string reason) override { run_->fault_finder.on_start_failed(rank, reason); }
  void on_input_unavailable() override { run_->fault_finder.on_input_unavailable(); }
  void on_barrier_full(Bytes puts) override { run_->admission.enter_barrier(std::move(puts)); }
  void on_fence_full(Bytes data) override { run_->admission.enter_fence(std::move(data)); }
  void on_pmix_lost(Rank rank, std::string reason) override { run_->fault_finder.on_pmix_lost(rank, reason); }
  void on_mpi_deserted(Rank rank) override { run_->fault_finder.on_mpi_deserted(rank); }
  void on_mpi_abort(Rank rank, int exit_status) override { run_->fault_finder.on_mpi_abort(rank, exit_status); }

  const Host& host_;
  const record::WorldId id_;
  record::Duties duties_;
  record::Vigil vigil_;
  LocalRanks ranks_;
  Time began_;
  mesh::SharedBaseline baseline_;                 // on its way from one run to the next
  std::unique_ptr<Run> run_;                      // there is one whenever there is a process
  uint32_t mtu_mismatches_ = 0;                   // incarnations that have had one here
  std::vector<std::vector<Token>> mtu_failures_;  // the hosts of those that nothing else has ended
  bool keeps_seats_ = false;                      // its task waits for room, and may well come back here
  std::optional<Duration> set_up_;                // how long the first rank here took to reach halyard_init
  std::optional<Notice> notice_;
  std::string doubt_;
  archive::TaskInputs inputs_;
  const int64_t made_at_ = archive::TaskInputs::time_of_files();
  bool has_own_inputs_ = false;
  record::RecutFacts recut_;
  bool is_reshaped_ = false;  // since the latest start here, so that no process can serve again
  bool keeps_local_file_ = false;
  Timer output_check_{host_.loop};
  Timer vigil_check_{host_.loop};
  Timer cut_check_{host_.loop};
};

using Worlds = std::map<record::WorldId, WorldPart>;

}  // namespace halyard::launcher
