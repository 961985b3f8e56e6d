#include "launcher/loop.h"

#include <array>

#include "base/error.h"

namespace halyard::launcher {

Loop::Loop() : epoll_(Fd::checked(epoll_create1(EPOLL_CLOEXEC), "make an event loop")) {}

void Loop::run_once(Time limit) {
  if (!timers_.empty()) limit = std::min(limit, timers_.begin()->first.first);
  const Duration wait = std::clamp<Duration>(limit - now(), 0s, 1min);
  std::array<epoll_event, 1024> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(),
                               static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wait).count()));
  if (count < 0) return;  // interrupted, perhaps by a long stop: read what came meanwhile before judging any silence
  const Time woken = now();
  for (int i = 0; i < count; ++i) {
    const uint64_t id = events[i].data.u64;
    if (const auto found = handlers_.find(id); found != handlers_.end()) Handler(found->second)();
  }
  while (!timers_.empty() && timers_.begin()->first.first <= woken) timers_.extract(timers_.begin()).mapped()();
}

FdWatch::FdWatch(Loop& loop, int descriptor, Loop::Handler handler)
    : loop_(loop), descriptor_(descriptor), id_(loop.next_id_++) {
  epoll_event event{.events = events_, .data = {.u64 = id_}};
  if (epoll_ctl(loop_.descriptor(), EPOLL_CTL_ADD, descriptor_, &event) != 0) fail_errno("watch a descriptor");
  loop_.handlers_.emplace(id_, std::move(handler));
}

FdWatch::~FdWatch() {
  epoll_ctl(loop_.descriptor(), EPOLL_CTL_DEL, descriptor_, nullptr);
  loop_.handlers_.erase(id_);
}

void FdWatch::await(uint32_t events) {
  if (std::exchange(events_, events) == events) return;
  epoll_event event{.events = events, .data = {.u64 = id_}};
  epoll_ctl(loop_.descriptor(), EPOLL_CTL_MOD, descriptor_, &event);
}

void Timer::set(Duration delay, Loop::Handler handler) {
  cancel();
  key_.first = now() + delay;
  loop_.timers_.emplace(key_, std::move(handler));
}

}  // namespace halyard::launcher
