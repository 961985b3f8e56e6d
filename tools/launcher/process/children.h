// Every process that this launcher has started, of whichever world. It reaps them, and has them killed if it dies.
#pragma once

#include <unordered_map>
#include <vector>

#include "base/settings.h"
#include "bootstrap/lone_ranks.h"
#include "launcher/process/orphan_killer.h"
#include "launcher/process/rank_process.h"

namespace halyard::launcher {

class Children {
 public:
  // It forks, so it is to be made before there is any thread.
  Children(Rank most, const Settings& settings) : settings_(settings), orphan_killer_(most) {}

  void add(RankProcess& process);
  // `pidfd` is of the process that joins the job from inside that wrapper.
  void add_member(const RankProcess& process, const Fd& pidfd);
  // The guard enforces it if the launcher does not run.
  void set_kill_deadline(const RankProcess& process, const KillDeadline& kill_deadline) {
    orphan_killer_.set_kill_deadline(slots_.at(&process), kill_deadline);
  }
  void show_log(const RankProcess& process, const Fd& file);
  // It has ended, or is left to finish its core dump.
  void release(const RankProcess& process);
  // Nobody is to be told when it exits.
  void abandon(const RankProcess& process);
  // Those that are still there, and so keep their ports.
  size_t count_abandoned();
  // To be called on SIGCHLD.
  void reap();
  // It is to be forgotten after each pass of the loop.
  ProcessTree& tree() { return tree_; }

 private:
  const Settings& settings_;
  OrphanKiller orphan_killer_;
  ProcessTree tree_;
  LoneRanks lone_ranks_;
  std::unordered_map<pid_t, RankProcess*> unreaped_;
  std::unordered_map<const RankProcess*, size_t> slots_;  // of the orphan killer
  std::vector<size_t> freed_slots_;
  std::unordered_map<pid_t, uint64_t> abandoned_;  // with KernelStatus::start_ticks
};

}  // namespace halyard::launcher
