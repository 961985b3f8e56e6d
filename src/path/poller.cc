#include "path/poller.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"
#include "base/proc.h"

namespace halyard {

Poller::Poller() : epoll_(Fd::checked(epoll_create1(EPOLL_CLOEXEC), "create an event loop")) {}

void Poller::watch(int descriptor, uint32_t events, Handler& handler) {
  const auto index = static_cast<size_t>(descriptor);
  if (index >= entries_.size()) entries_.resize(index + 1);
  Entry& entry = entries_[index];
  epoll_event event{events, {.u64 = uint64_t{entry.generation} << 32 | index}};
  if (epoll_ctl(epoll_.get(), entry.handler ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor, &event) != 0)
    fail_errno("watch a descriptor");
  entry.handler = &handler;
}

// Closing the descriptor would not remove it from epoll if the program had forked.
void Poller::forget(int descriptor) {
  const auto index = static_cast<size_t>(descriptor);
  if (index >= entries_.size() || !entries_[index].handler) return;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  entries_[index] = {.generation = entries_[index].generation + 1};
}

std::span<const epoll_event> Poller::collect(std::span<epoll_event> storage, Time deadline) const {
  const auto wait_ms = [&](int milliseconds) {
    return epoll_wait(epoll_.get(), storage.data(), static_cast<int>(storage.size()), milliseconds);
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
  return storage.first(std::max(count, 0L));
}

void Poller::dispatch_until(std::span<const epoll_event> events, FunctionRef<bool(size_t handled)> must_stop) {
  size_t handled = 0;
  for (; handled < events.size() && !must_stop(handled); ++handled)
    dispatch(events.subspan((first_event_ + handled) % events.size(), 1));
  first_event_ = handled == events.size() ? 0 : first_event_ + handled;
}

void Poller::dispatch(std::span<const epoll_event> events) const {
  for (const epoll_event& event : events) {
    const auto index = static_cast<uint32_t>(event.data.u64);
    const Entry entry = entries_[index];
    if (entry.generation == event.data.u64 >> 32) entry.handler->on_ready(static_cast<int>(index), event.events);
  }
}

}  // namespace halyard
