// epoll, with a table from descriptor to handler. Events are collected without the agent's lock and handled with it, so
// an event may be stale. It then finds no handler, or the handler of a reused descriptor, whose read returns nothing.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>
#include <vector>

#include "base/handles.h"
#include "base/time.h"

namespace halyard {

class Poller {
 public:
  class Handler {
   public:
    virtual void on_ready(int descriptor, uint32_t events) = 0;

   protected:
    ~Handler() = default;
  };
  using Events = std::array<epoll_event, 32>;

  Poller();
  const Fd& descriptor() const { return epoll_; }

  // Adds the descriptor, or changes its events or handler.
  void watch(const Fd& descriptor, uint32_t events, Handler& handler);
  void forget(const Fd& descriptor);

  // Needs no lock. A deadline in the past does not wait.
  std::span<const epoll_event> collect(Events& storage, Time deadline) const;
  void dispatch(std::span<const epoll_event> events) const;

 private:
  Fd epoll_;
  std::vector<Handler*> handlers_;
};

}  // namespace halyard
