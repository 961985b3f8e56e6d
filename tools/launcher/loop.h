// The launcher's event loop. A handler may destroy any FdWatch or Timer, its own included.
//
// It does not use the agent's Poller, which may hand a handler a stale event and takes only a few at a time. Here a
// handler runs only if its own descriptor was ready, and everything that has arrived is read before any timer judges a
// silence.
#pragma once

#include <sys/epoll.h>

#include <functional>
#include <map>
#include <optional>
#include <unordered_map>

#include "base/handles.h"
#include "base/time.h"

namespace halyard::launcher {

class Loop {
 public:
  using Handler = std::function<void()>;

  Loop();
  // Waits until something is ready or due, or until `limit`, and runs the handlers.
  void run_once(Time limit = kNever);
  // Readable while any descriptor is ready, so that one loop can sit inside another.
  int descriptor() const { return epoll_.get(); }

 private:
  friend class FdWatch;
  friend class Timer;

  Fd epoll_;
  uint64_t next_id_ = 0;
  std::unordered_map<uint64_t, Handler> handlers_;
  std::map<std::pair<Time, uint64_t>, Handler> timers_;
};

// Calls a handler whenever a descriptor is ready. It must be destroyed before the descriptor is closed.
class FdWatch {
 public:
  FdWatch(Loop& loop, int descriptor, Loop::Handler handler);
  FdWatch(const FdWatch&) = delete;
  ~FdWatch();

  // At first, EPOLLIN.
  void await(uint32_t events);

 private:
  Loop& loop_;
  int descriptor_;
  uint64_t id_;
  uint32_t events_ = EPOLLIN;
};

class Timer {
 public:
  explicit Timer(Loop& loop) : loop_(loop), key_(kNever, loop.next_id_++) {}
  Timer(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces whatever was set before.
  void set(Duration delay, Loop::Handler handler);
  void cancel() { loop_.timers_.erase(key_); }
  bool pending() const { return loop_.timers_.contains(key_); }

 private:
  Loop& loop_;
  std::pair<Time, uint64_t> key_;
};

}  // namespace halyard::launcher
