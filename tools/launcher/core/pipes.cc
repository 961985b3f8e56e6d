#include "launcher/core/pipes.h"

#include <sys/ioctl.h>
#include <termios.h>

#include <cstdlib>

namespace halyard::launcher {

Pipe Pipe::terminal() {
  constexpr int kFlags = O_RDWR | O_NOCTTY | O_CLOEXEC;
  Fd master(posix_openpt(kFlags));
  Fd slave(master && unlockpt(master.get()) == 0 ? ioctl(master.get(), TIOCGPTPEER, kFlags) : -1);
  termios modes{};
  if (!slave || tcgetattr(slave.get(), &modes) != 0) return Pipe();
  cfmakeraw(&modes);
  tcsetattr(slave.get(), TCSANOW, &modes);
  return {std::move(master), std::move(slave)};
}

}  // namespace halyard::launcher
