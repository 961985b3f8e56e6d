// One host's launcher. This class only connects the parts, each of which owns its own state:
//
//   Rendezvous        talks to the other launchers
//   PlacementService  agrees with them on who holds each host index, and where each rank runs
//   Takeover          starts and drops ranks to match that placement
//   LocalRanks        runs the processes
//   Admissions        lets them into the job
//   Supervisor        decides what their reports and exits mean
//   Restarts          replaces those that fail
//   MissingRanks      gives up on ranks that are never replaced
//   Drains            moves running ranks away
//   slow_hosts        finds a host that holds the job back, and has it drained
//   FileService       finds and fetches checkpoint files on other machines
//   Shutdown          ends the job early
#pragma once

#include "launcher/signals.h"
#include "launcher/slow_hosts/service.h"
#include "launcher/supervisor.h"

namespace halyard::launcher {

class Launcher final : rendezvous::Rendezvous::Listener, PmiServer::Listener, placement::Node::Host {
 public:
  Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
           const LaunchHooks& hooks);
  // Returns the job's exit status.
  int run();

 private:
  void run_until_the_end();
  rendezvous::Starting::Phase starting_phase() const;
  bool local_work_done() const;
  void let_finished_job_outrun_signal();
  Ending final_ending() const;
  bool is_drained() const;
  void check_output();
  void note_output_lost(std::string_view reason);
  void flush_output();
  void on_signal(int signal);
  void suspend();
  void on_interrupt(int signal);
  void on_reader_left();
  void on_shutdown(const Ending& ending);
  void on_placement_changed();

  // Rendezvous::Listener
  void on_begin(const IpAddress& address, bool founder) override;
  void on_gathered(rendezvous::Topic topic, ByteView bytes) override;
  void on_absence() override { supervisor_.review_waits(); }
  void on_relayed(JobId job, const Verdict& verdict, Identity witness) override {
    supervisor_.on_relayed(job, verdict, witness);
  }
  void on_founder(const rendezvous::Founder& founder) override {
    admissions_.note_founder(founder.job, founder.endpoint);
  }
  void on_given_up(std::span<const Rank> ranks) override { missing_ranks_.note_given_up_elsewhere(ranks); }
  void on_finalized(JobId job) override { supervisor_.on_finalized(job); }
  void on_ending(const Ending& ending) override { shutdown_.follow(ending); }
  void on_all_heard() override { supervisor_.on_all_heard(); }
  void on_hosts_lost() override { supervisor_.on_hosts_lost(); }
  void on_remark(std::string_view text) override { output_.say(text); }

  // PmiServer::Listener
  void on_barrier_entered() override;
  void on_barrier_full(Bytes puts) override { rendezvous_.contribute(rendezvous::Topic::kPmi, std::move(puts)); }
  void on_abort(Rank rank, int exit_status) override { supervisor_.on_abort(rank, exit_status); }

  // placement::Node::Host
  std::vector<placement::FailedHost> failed_hosts(const placement::Placement& placement) override {
    return missing_ranks_.failed_hosts(placement);
  }
  bool has_members() override { return admissions_.any_member() || admissions_.awaits_first_job(); }
  bool any_rank_missing() override { return missing_ranks_.any_missing(); }
  placement::Capacity capacity() override { return takeover_.capacity(); }
  uint64_t needed_input() override { return admissions_.owns(0) ? input_.needed_elsewhere() : 0; }

  Self self_;
  Spawner spawner_;
  OrphanKiller orphan_killer_;  // forked before there is any thread
  Loop loop_;
  Output output_;
  Signals signals_;
  Input input_;
  PmiServer pmi_;
  FailureTrace trace_;
  Admissions admissions_;
  rendezvous::Rendezvous rendezvous_;
  PlacementService placement_;
  LocalRanks ranks_;
  Shutdown shutdown_;
  Restarts restarts_;
  MissingRanks missing_ranks_;
  FileService files_;
  Takeover takeover_;
  Drains drains_;
  slow_hosts::Service slow_hosts_;
  Supervisor supervisor_;
  Timer suspension_over_{loop_};
  std::string output_loss_;
  bool has_outrun_signal_ = false;
};

}  // namespace halyard::launcher
