// All that a rank has started. Its process group does not hold that: `timeout` and `setsid` make groups of their own.
#pragma once

#include <unistd.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/proc.h"

namespace halyard::launcher {

struct Family {
  pid_t group = 0;    // the rank's own; zero once its id may be another's
  ino_t control = 0;  // of the rank's end of its socket to the launcher, by which an orphan is known
};

// One reading of /proc, which is made when it is first needed, and serves for any number of ranks.
class ProcessTree {
 public:
  // Sends it to every process group of the family.
  void signal(const Family& family, int number);
  void forget() { reading_.reset(); }

 private:
  struct Reading {
    std::multimap<pid_t, pid_t> offshoots;      // for a group, those in which its processes have children
    std::multimap<std::string, pid_t> holders;  // for a socket, the groups of the orphans that have it open
  };

  Reading read() const;

  const pid_t launchers_group_ = getpgrp();
  const uint64_t launched_at_ = kernel_status_of(getpid()).value_or(KernelStatus{}).start_ticks;
  std::optional<Reading> reading_;
};

// Stops the program's threads for good. The library's run on, so the other ranks find no failure. It does nothing to a
// process that may not be traced, or has a debugger.
void freeze_program(pid_t process);

}  // namespace halyard::launcher
