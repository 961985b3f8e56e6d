// Turns the signals that a launcher gets into calls from its loop, whichever thread they land on.
#pragma once

#include <array>
#include <csignal>
#include <functional>

#include "launcher/loop.h"
#include "launcher/pipes.h"

namespace halyard::launcher {

class Signals {
 public:
  static constexpr std::array kCaught{SIGCHLD, SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGTSTP, SIGPIPE};

  Signals(Loop& loop, std::function<void(int)> handler);
  ~Signals();

 private:
  void deliver();

  std::function<void(int)> handler_;
  Pipe wake_pipe_{O_NONBLOCK};
  FdWatch watch_;
  std::array<struct sigaction, kCaught.size()> before_{};
};

}  // namespace halyard::launcher
