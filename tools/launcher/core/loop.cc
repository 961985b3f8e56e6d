#include "launcher/core/loop.h"

#include <array>

namespace halyard::launcher {

void Loop::run_once(Time limit) {
  if (!timers_.empty()) limit = std::min(limit, timers_.begin()->first.first);
  std::array<epoll_event, 1024> storage;
  std::span<const epoll_event> events = poller_.collect(storage, limit);
  const Time woken = now();
  // The wait may have been interrupted by a long stop, during which input came.
  if (events.empty()) events = poller_.collect(storage, {});
  poller_.dispatch(events);
  while (!timers_.empty() && timers_.begin()->first.first <= woken) timers_.extract(timers_.begin()).mapped()();
}

FdWatch::FdWatch(Loop& loop, int descriptor, Loop::Handler handler)
    : poller_(loop.poller_), descriptor_(descriptor), handler_(std::move(handler)) {
  poller_.watch(descriptor_, events_, *this);
}

void FdWatch::await(uint32_t events) {
  if (std::exchange(events_, events) != events) poller_.watch(descriptor_, events, *this);
}

void FdWatch::on_ready(int /*descriptor*/, uint32_t /*events*/) {
  const Loop::Handler handler = handler_;  // a copy, since it may destroy this object
  handler();
}

void Timer::set(Duration delay, Loop::Handler handler) {
  cancel();
  key_.first = now() + delay;
  loop_.timers_.emplace(key_, std::move(handler));
}

}  // namespace halyard::launcher
