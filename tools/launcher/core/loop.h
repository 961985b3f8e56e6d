// The launcher's event loop: the library's Poller, with timers and with handlers that are owned by objects. A handler
// may destroy any FdWatch or Timer, its own included.
//
// Everything that has arrived is read before any timer runs, so a timer never takes unread input for silence.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "path/poller.h"

namespace halyard::launcher {

class Loop {
 public:
  using Handler = std::function<void()>;

  // Waits until something is ready or due, or until `limit`, and runs the handlers.
  void run_once(Time limit = kNever);
  // Readable while any descriptor is ready, so that one loop can sit inside another.
  int descriptor() const { return poller_.descriptor().get(); }

 private:
  friend class FdWatch;
  friend class Timer;

  Poller poller_;
  uint64_t next_timer_id_ = 0;
  std::map<std::pair<Time, uint64_t>, Handler> timers_;
};

// Calls a handler whenever a descriptor is ready. It must be destroyed before the descriptor is closed.
class FdWatch final : private Poller::Handler {
 public:
  FdWatch(Loop& loop, int descriptor, Loop::Handler handler);
  FdWatch(const FdWatch&) = delete;
  ~FdWatch() { poller_.forget(descriptor_); }

  // Chooses the events that count as ready. At first that is EPOLLIN.
  void await(uint32_t events);

 private:
  void on_ready(int descriptor, uint32_t events) override;

  Poller& poller_;
  int descriptor_;
  Loop::Handler handler_;
  uint32_t events_ = EPOLLIN;
};

class Timer {
 public:
  explicit Timer(Loop& loop) : loop_(loop), key_(kNever, loop.next_timer_id_++) {}
  Timer(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces whatever was set before.
  void set(Duration delay, Loop::Handler handler);
  void cancel() { loop_.timers_.erase(key_); }
  Time due() const { return key_.first; }  // if it is pending
  bool pending() const { return loop_.timers_.contains(key_); }

 private:
  Loop& loop_;
  std::pair<Time, uint64_t> key_;
};

}  // namespace halyard::launcher
