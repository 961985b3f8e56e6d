#include "launcher/input.h"

#include <poll.h>

#include <cerrno>
#include <climits>
#include <tuple>

namespace halyard::launcher {

Input::Input(Loop& loop) : pause_(loop), loop_(loop) {
  if (!isatty(STDIN_FILENO)) return;
  Fd& pipe = relay_.emplace().write;
  interest_.emplace(loop_, STDIN_FILENO, [this, &pipe] { relay(pipe); });
}

void Input::relay(Fd& pipe) {
  const pid_t foreground = tcgetpgrp(STDIN_FILENO);
  pollfd ready[]{{.fd = pipe.get(), .events = POLLOUT}, {.fd = STDIN_FILENO, .events = POLLIN}};
  // In the background, a read would stop the launcher. And it must not block on either end.
  if ((foreground > 0 && foreground != getpgrp()) || poll(ready, 2, 0) < 2) {
    interest_.reset();
    pause_.set(100ms, [this, &pipe] { interest_.emplace(loop_, STDIN_FILENO, [this, &pipe] { relay(pipe); }); });
    return;
  }
  char typed[PIPE_BUF];
  const ssize_t count = read(STDIN_FILENO, typed, sizeof typed);
  if (count > 0) {
    std::ignore = write(pipe.get(), typed, count);
  } else if (count == 0 || errno != EAGAIN) {
    interest_.reset();
    pipe = {};
  }
}

}  // namespace halyard::launcher
