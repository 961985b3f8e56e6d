// The programs of a rank's script that have loaded the library since its last member, and have not joined. If one is
// killed, the next to join would take its place beside the other ranks' copies of it.
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/handles.h"

namespace halyard::launcher {

class Predecessors {
 public:
  void on_loaded(pid_t pid, Fd pidfd);
  void on_exiting(pid_t pid);
  // `member` is joining. Those that still run beside it are its helpers, and are forgotten.
  bool was_any_killed_before(pid_t member);

 private:
  struct Program {
    pid_t pid;
    Fd pidfd;
  };

  void judge_the_ended();

  std::vector<Program> programs_;
  bool was_any_killed_ = false;
};

}  // namespace halyard::launcher
