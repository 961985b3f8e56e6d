#include "launcher/process/orphan_killer.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>

#include "base/threads.h"
#include "bootstrap/control.h"
#include "bootstrap/sources.h"
#include "launcher/core/pipes.h"

namespace halyard::launcher {

OrphanKiller::OrphanKiller(size_t slots)
    : shared_(make_memory_file("halyard-guard", slots * sizeof(pid_t)), Mapping::Access::kReadWrite) {
  SocketPair lifeline(SOCK_SEQPACKET);
  pid_ = fork();
  if (pid_ < 0) fail_errno("start a process");
  lifeline_ = std::move(lifeline.ours);
  if (pid_ == 0) wait_and_kill(lifeline.theirs.get());
}

OrphanKiller::~OrphanKiller() {
  lifeline_ = {};
  kill(pid_, SIGCONT);
  waitpid(pid_, nullptr, 0);
}

void OrphanKiller::set_member(size_t slot, const Fd& pidfd) const {
  const Time deadline = now() + 1s;  // the killer may have been stopped
  while (!send_packet(lifeline_, bytes_of(slot), &pidfd) && errno == EAGAIN &&
         await_socket(lifeline_.get(), POLLOUT, deadline))
    continue;
}

void OrphanKiller::wait_and_kill(int lifeline) const {
  prctl(PR_SET_NAME, "halyard-guard");
  setpgid(0, 0);  // out of reach of whatever is sent to the launcher's group
  block_signals();
  dup2(lifeline, STDIN_FILENO);
  closefrom(STDOUT_FILENO);

  const Fd launcher(STDIN_FILENO);
  std::vector<Fd> members(groups().size());
  for (;;) {
    await_socket(launcher.get(), POLLIN, kNever);
    size_t slot = 0;
    Fd member;
    errno = 0;
    if (receive_packet(launcher, writable_bytes_of(slot), member))
      members.at(slot) = std::move(member);
    else if (errno != EAGAIN && errno != EINTR)
      break;
  }
  for (const Fd& member : members)
    if (member) syscall(SYS_pidfd_send_signal, member.get(), SIGKILL, nullptr, 0);
  for (const pid_t group : groups())
    if (group > 0) kill(-group, SIGKILL);
  _exit(0);
}

}  // namespace halyard::launcher
