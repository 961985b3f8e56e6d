#include "path/poller.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"
#include "base/proc.h"

namespace halyard {

Poller::Poller() : epoll_(Fd::checked(epoll_create1(EPOLL_CLOEXEC), "create an event loop")) {}

void Poller::watch(const Fd& descriptor, uint32_t events, Handler& handler) {
  const auto index = static_cast<size_t>(descriptor.get());
  if (index >= handlers_.size()) handlers_.resize(index + 1);
  epoll_event event{events, {.fd = descriptor.get()}};
  if (epoll_ctl(epoll_.get(), handlers_[index] ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor.get(), &event) != 0)
    fail_errno("watch a socket");
  handlers_[index] = &handler;
}

// Closing the descriptor would not remove it from epoll if the program had forked.
void Poller::forget(const Fd& descriptor) {
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor.get(), nullptr) == 0) handlers_[descriptor.get()] = nullptr;
}

std::span<const epoll_event> Poller::collect(Events& storage, Time deadline) const {
  const auto wait_ms = [&](int milliseconds) {
    return epoll_wait(epoll_.get(), storage.data(), storage.size(), milliseconds);
  };
  long count = 0;
  if (deadline == Time() || deadline == kNever) {
    count = wait_ms(deadline == kNever ? -1 : 0);
  } else {
    const Duration left = std::clamp<Duration>(deadline - now(), 0s, 1h);
    const timespec timeout = to_timespec(left);
    const bool tried = !is_under_valgrind();
    if (tried) count = syscall(SYS_epoll_pwait2, epoll_.get(), storage.data(), storage.size(), &timeout, nullptr, 0);
    if (!tried || (count < 0 && errno != EINTR))
      count = wait_ms(std::chrono::ceil<std::chrono::milliseconds>(left).count());  // before Linux 5.11
  }
  return std::span(storage).first(std::max(count, 0L));
}

void Poller::dispatch(std::span<const epoll_event> events) const {
  for (const epoll_event& event : events)
    if (Handler* handler = handlers_[event.data.fd]) handler->on_ready(event.data.fd, event.events);
}

}  // namespace halyard
