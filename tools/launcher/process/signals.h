// Turns the signals that a launcher gets into calls from its loop, whichever thread they land on.
#pragma once

#include <array>
#include <csignal>
#include <functional>

#include "launcher/core/loop.h"
#include "launcher/core/pipes.h"

namespace halyard::launcher {

class Signals {
 public:
  // In this order, since a rank may have exited for a signal that has come to the launcher too.
  static constexpr std::array kCaught{SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGCHLD, SIGUSR1, SIGUSR2, SIGTSTP, SIGPIPE};

  // From now on these signals reach the calling thread only while there is a Signals.
  static void hold_back();

  Signals(Loop& loop, std::function<void(int)> handler);
  ~Signals();

 private:
  void deliver();

  std::function<void(int)> handler_;
  Pipe wake_pipe_{O_NONBLOCK};
  FdWatch watch_;
  std::array<struct sigaction, kCaught.size()> before_{};
  sigset_t mask_before_{};
};

}  // namespace halyard::launcher
