#include "bootstrap/lifeline.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>

#include "base/threads.h"

namespace halyard {

Lifeline::Lifeline(const Fd& control)
    : release_(Fd::checked(eventfd(0, EFD_CLOEXEC), "make an eventfd")),
      watcher_(start_thread("halyard-life", [release = release_.get(), launcher = control.get()] {
        pollfd ends[] = {{release, POLLIN, 0}, {launcher, 0, 0}};
        while (poll(ends, std::size(ends), -1) < 0 && errno == EINTR) continue;
        if ((ends[1].revents & POLLHUP) == 0) return;
        kill(getpid(), SIGKILL);
        _exit(128 + SIGKILL);  // the first process of a container cannot kill itself
      })) {}

Lifeline::~Lifeline() { eventfd_write(release_.get(), 1); }

}  // namespace halyard
