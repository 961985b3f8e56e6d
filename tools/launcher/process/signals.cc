#include "launcher/process/signals.h"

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

sigset_t change_mask(int how) {
  sigset_t caught;
  sigset_t before{};
  sigemptyset(&caught);
  for (const int signal : Signals::kCaught) sigaddset(&caught, signal);
  pthread_sigmask(how, &caught, &before);
  return before;
}

}  // namespace

void Signals::hold_back() { change_mask(SIG_BLOCK); }

Signals::Signals(Loop& loop, std::function<void(int)> handler)
    : handler_(std::move(handler)), watch_(loop, wake_pipe_.read.get(), [this] { deliver(); }) {
  wake_pipe = wake_pipe_.write.get();
  pending = 0;
  struct sigaction action {};
  action.sa_handler = note;
  action.sa_flags = SA_RESTART;
  for (size_t i = 0; i < kCaught.size(); ++i) {
    sigaction(kCaught[i], nullptr, &before_[i]);
    const bool under_nohup = kCaught[i] == SIGHUP && before_[i].sa_handler == SIG_IGN;
    if (!under_nohup) sigaction(kCaught[i], &action, nullptr);
  }
  mask_before_ = change_mask(SIG_UNBLOCK);
}

Signals::~Signals() {
  pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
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
