#include "launcher/process/predecessors.h"

#include <sys/wait.h>

#include <csignal>

#include "base/process_handle.h"
#include "launcher/process/exit_status.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

void Predecessors::on_loaded(pid_t pid, Fd pidfd) {
  judge_the_ended();
  if (pidfd && programs_.size() < kMostPredecessors) programs_.push_back({pid, std::move(pidfd)});
}

void Predecessors::on_exiting(pid_t pid) {
  std::erase_if(programs_, [&](const Program& each) { return each.pid == pid; });
}

bool Predecessors::was_any_killed_before(pid_t member) {
  on_exiting(member);
  judge_the_ended();
  programs_.clear();
  return was_any_killed_;
}

// SIGPIPE only says that the script has read enough.
void Predecessors::judge_the_ended() {
  std::erase_if(programs_, [&](const Program& each) {
    if (!has_exited(each.pidfd)) return false;
    const int status = wait_status_of(each.pidfd).value_or(SIGKILL);
    was_any_killed_ |= WIFSIGNALED(status) && WTERMSIG(status) != SIGPIPE;
    return true;
  });
}

}  // namespace halyard::launcher
