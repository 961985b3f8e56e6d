#include "launcher/orphan_killer.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>

#include "base/threads.h"
#include "launcher/pipes.h"

namespace halyard::launcher {

OrphanKiller::OrphanKiller(size_t slots)
    : shared_(make_memory_file("halyard-guard", slots * sizeof(pid_t)), Mapping::Access::kReadWrite) {
  Pipe lifeline;
  pid_ = fork();
  if (pid_ < 0) fail_errno("start a process");
  lifeline_ = std::move(lifeline.write);
  if (pid_ == 0) wait_and_kill(lifeline.read.get());
}

OrphanKiller::~OrphanKiller() {
  lifeline_ = {};
  kill(pid_, SIGCONT);
  waitpid(pid_, nullptr, 0);
}

void OrphanKiller::wait_and_kill(int lifeline) const {
  prctl(PR_SET_NAME, "halyard-guard");
  setpgid(0, 0);  // out of reach of whatever is sent to the launcher's group
  block_signals();
  dup2(lifeline, STDIN_FILENO);
  closefrom(STDOUT_FILENO);

  char nothing = 0;
  while (read(STDIN_FILENO, &nothing, 1) < 0 && errno == EINTR) continue;
  for (const pid_t group : groups())
    if (group > 0) kill(-group, SIGKILL);
  _exit(0);
}

}  // namespace halyard::launcher
