// The port on loopback that PMIx's clients call. They speak only TCP, over which libpmix takes a caller's own word for
// who it is. So the launcher keeps the port, and asks the kernel.
#pragma once

#include <list>
#include <string>

#include "launcher/core/loop.h"

namespace halyard::launcher {

// libpmix waits for ever for the rest of a greeting that is too short, and a wrong field can crash it. So only what a
// client of this user's would send, in the world of that `name`, is passed on.
bool is_clients_greeting(std::string_view greeting, std::string_view name);

class PmixPort {
 public:
  // `on_client` gets each call of this user's whose greeting has the world's `name`, with nothing read from it.
  PmixPort(Loop& loop, std::string name, size_t ranks, std::function<void(Fd)> on_client);

  uint16_t number() const { return number_; }

 private:
  struct Caller {
    Fd socket;
    std::optional<FdWatch> watch;
  };

  void watch();
  void accept_call();
  void read_greeting(std::list<Caller>::iterator caller);

  Loop& loop_;
  std::string name_;
  size_t most_silent_;
  std::function<void(Fd)> on_client_;
  Fd socket_;
  uint16_t number_ = 0;
  std::optional<FdWatch> watch_;
  Timer pause_{loop_};
  std::list<Caller> silent_;  // the oldest first
};

}  // namespace halyard::launcher
