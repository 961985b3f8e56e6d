// The processes that this launcher runs. It starts them, connects their streams, reaps them and signals them. What to
// do about an exit is for its listener to say.
#pragma once

#include <deque>
#include <unordered_map>

#include "bootstrap/lone_ranks.h"
#include "launcher/input.h"
#include "launcher/orphan_killer.h"
#include "launcher/output.h"
#include "launcher/pmi_server.h"
#include "launcher/rank_process.h"
#include "launcher/spawner.h"

namespace halyard::launcher {

class LocalRanks final : RankProcess::Listener {
 public:
  class Listener {
   public:
    virtual void on_report(RankProcess& process, const Report& report, const Fd& attachment) = 0;
    // As in RankProcess::Listener.
    virtual void on_member_exit(RankProcess& process) = 0;
    virtual void on_lingering_wrapper(RankProcess& process) = 0;
    virtual void on_long_stop(RankProcess& process) = 0;
    virtual void on_core_dump(RankProcess& process, pid_t pid, int signal) = 0;
    // The process is no longer among the local ranks, and its last output has been forwarded.
    virtual void on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) = 0;
    virtual void on_start_failed(Rank rank, std::string reason) = 0;

   protected:
    ~Listener() = default;
  };
  struct Parts {
    Spawner& spawner;
    OrphanKiller& orphan_killer;
    Input& input;
    Output& output;
    PmiServer& pmi;
    const LaunchHooks& hooks;
  };

  LocalRanks(Loop& loop, const Parts& parts, const Settings& settings, Listener& listener);

  // The rank starts at the loop's next pass, or once its earlier process has gone. Only a few start at each pass, so
  // that output and signals are seen while thousands do.
  void start(Rank rank);
  void cancel_start(Rank rank) { std::erase(queue_, rank); }
  void cancel_starts() { queue_.clear(); }

  // To be called on SIGCHLD.
  void reap();
  void signal_all(int signal) const;
  void kill_all();
  void cut_core_dumps_short();

  RankProcess* find(Rank rank);
  std::map<Rank, RankProcess>& processes() { return processes_; }
  // Nothing is running, and nothing is about to start.
  bool empty() const { return processes_.empty() && dumping_.empty() && queue_.empty(); }

 private:
  void start_some();
  void look_for_core_dumps(Rank from);
  void set_aside(RankProcess& process);
  void conclude(RankProcess& process, int wait_status);
  void adopt(Spawned& spawned);

  void on_report(RankProcess& process, const Report& report, const Fd& attachment) override;
  void on_member_exit(RankProcess& process) override { listener_.on_member_exit(process); }
  void on_lingering_wrapper(RankProcess& process) override { listener_.on_lingering_wrapper(process); }
  void on_long_stop(RankProcess& process) override { listener_.on_long_stop(process); }
  void on_core_dump(RankProcess& process, pid_t pid, int signal) override {
    listener_.on_core_dump(process, pid, signal);
  }
  void on_exit(RankProcess& process, int wait_status) override;

  Loop& loop_;
  Parts parts_;
  const Settings& settings_;
  Listener& listener_;
  std::map<Rank, RankProcess> processes_;
  std::multimap<Rank, RankProcess> dumping_;  // those that no longer hold up their replacements
  std::unordered_map<pid_t, RankProcess*> children_;
  std::deque<Rank> queue_;
  LoneRanks lone_ranks_;
  Timer starter_{loop_};
  Timer core_dump_check_{loop_};
};

}  // namespace halyard::launcher
