// One host's launcher.
#pragma once

#include <map>

#include "launch/guard.h"
#include "launch/output.h"
#include "launch/roster.h"
#include "launch/signals.h"
#include "launch/spawner.h"

namespace halyard {

class Launcher {
 public:
  Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
           const LaunchHooks& hooks);
  int run();

 private:
  struct Process {
    Rank rank = kNoRank;
    Fd control;
    std::optional<Interest> interest;
    std::optional<Card> card;
  };

  void start(Rank rank);
  void hear(Process& process);
  void admit_all();
  void on_signal(int signal);
  void reap();
  void end(int exit_status, Duration grace);
  void signal_all(int signal);

  const JobOptions& options_;
  const Settings& settings_;
  const LaunchHooks& hooks_;
  Spawner spawner_;
  Guard guard_;
  Loop loop_;
  Output output_;
  Signals signals_;
  Timer grace_{loop_};
  std::map<pid_t, Process> processes_;
  Rank waiting_ = 0;
  std::optional<int> exit_status_;
};

}  // namespace halyard
