#include "launcher/signals.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <tuple>

namespace halyard::launcher {
namespace {

// A signal handler can be given nothing but globals.
std::atomic<int> wake_pipe{-1};
std::atomic<uint32_t> pending{0};

// ThreadSanitizer puts handlers off until an atomic operation or a call that it intercepts. If a handler has one of
// those itself, the next handler can nest in it, and with GCC 12 every signal then stays blocked for good.
__attribute__((no_sanitize("thread"))) void note(int signal) {
  const int saved = errno;
  if (pending.fetch_or(1U << signal) == 0) std::ignore = syscall(SYS_write, wake_pipe.load(), "", 1);
  errno = saved;
}

}  // namespace

Signals::Signals(Loop& loop, std::function<void(int)> handler)
    : handler_(std::move(handler)), watch_(loop, wake_pipe_.read.get(), [this] { deliver(); }) {
  wake_pipe = wake_pipe_.write.get();
  pending = 0;
  struct sigaction action {};
  action.sa_handler = note;
  action.sa_flags = SA_RESTART;
  sigset_t caught;
  sigemptyset(&caught);
  for (size_t i = 0; i < kCaught.size(); ++i) {
    sigaddset(&caught, kCaught[i]);
    sigaction(kCaught[i], nullptr, &before_[i]);
    const bool under_nohup = kCaught[i] == SIGHUP && before_[i].sa_handler == SIG_IGN;
    if (!under_nohup) sigaction(kCaught[i], &action, nullptr);
  }
  pthread_sigmask(SIG_UNBLOCK, &caught, nullptr);
}

Signals::~Signals() {
  for (size_t i = 0; i < kCaught.size(); ++i) sigaction(kCaught[i], &before_[i], nullptr);
  wake_pipe = -1;
}

void Signals::deliver() {
  char drained[64];
  std::ignore = read(wake_pipe_.read.get(), drained, sizeof drained);
  const uint32_t signals = pending.exchange(0);
  for (const int signal : kCaught)
    if (signals & (1U << signal)) handler_(signal);
}

}  // namespace halyard::launcher
