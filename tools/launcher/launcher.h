// One host's launcher: it starts its ranks, replaces those that fail, and decides when and how the job ends here.
#pragma once

#include <unordered_map>

#include "inspect/server.h"
#include "launcher/admissions.h"
#include "launcher/failure_trace.h"
#include "launcher/input.h"
#include "launcher/orphan_killer.h"
#include "launcher/output.h"
#include "launcher/pmi_server.h"
#include "launcher/rank_process.h"
#include "launcher/rendezvous/rendezvous.h"
#include "launcher/signals.h"
#include "launcher/spawner.h"

namespace halyard::launcher {

class Launcher final : rendezvous::Rendezvous::Listener, RankProcess::Listener, PmiServer::Listener {
 public:
  Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
           const LaunchHooks& hooks);
  int run();

 private:
  // A launcher that may be the one that is cut off keeps an ending to itself, so that it takes no healthy host with it.
  enum class Tell { kEveryHost, kNobody };

  // Starting, in launcher.cc.
  void on_begin(IpAddress address, std::optional<rendezvous::Offer> running) override;
  void serve_status(IpAddress address);
  void start_some(Rank first);
  void start(RankRange ranks);
  void adopt(Spawned& spawned);
  void on_report(RankProcess& process, const Report& report, const Fd& attachment) override;
  void on_gathered(rendezvous::Topic topic, ByteView bytes) override;
  void on_absence() override { review_waits(); }
  void on_barrier_entered() override { review_waits(); }
  void on_barrier_full(Bytes news) override;
  void review_waits();
  std::optional<rendezvous::Offer> offer_for(HostIndex host) override;
  void on_remark(std::string_view text) override { output_.say(text); }
  void on_signal(int signal);
  void reap();
  void signal_all(int signal);

  // Failing and ending, in launcher_faults.cc.
  void on_verdict(const Verdict& verdict, Rank witness);
  void on_eviction(Rank witness, const Eviction& eviction);
  void on_relayed(JobId job, const Verdict& verdict, Identity witness) override;
  void on_founder(const rendezvous::Founder& founder) override {
    admissions_.note_founder(founder.job, founder.endpoint);
  }
  void on_long_stop(RankProcess& process) override;
  void on_out(RankProcess& process, const Verdict& reason);
  void review_vacancies();
  void on_hosts_lost() override;
  bool has_vacancy(HostIndex host) const;
  void on_member_exit(RankProcess& process) override;
  void on_exit(RankProcess& process, int wait_status) override;
  void on_abort(Rank rank, int exit_status) override;
  void on_all_heard() override;
  void on_interrupt(int signal);
  void on_ending(const Ending& ending) override;
  void end(const Ending& ending, Tell tell);
  void kill_after(Duration grace);

  const JobOptions& options_;
  const Settings& settings_;
  const LaunchHooks& hooks_;
  RankRange block_;
  Spawner spawner_;
  OrphanKiller orphan_killer_;  // forked before there is any thread
  Loop loop_;
  Output output_;
  Signals signals_;  // gone before the output, so that Ctrl-C can end a wait for a reader
  std::optional<Input> input_;
  PmiServer pmi_;
  Admissions admissions_;
  rendezvous::Rendezvous rendezvous_;
  std::optional<inspect::Server> status_server_;
  FailureTrace trace_{settings_.trace_file, options_.host_index, options_.hosts};

  std::map<Rank, RankProcess> processes_;
  std::unordered_map<pid_t, Rank> children_;
  bool all_started_ = false;
  unsigned restarts_used_ = 0;
  bool someone_cut_off_ = false;
  Time interrupted_at_ = kNever;
  Outcome outcome_;
  std::optional<Time> account_due_;  // from the launcher of a rank that was heard to have exited
  Time kill_time_ = kNever;
  Timer starter_{loop_};
  Timer vacancy_timer_{loop_};
  Timer explainer_{loop_};
  Timer killer_{loop_};
};

}  // namespace halyard::launcher
