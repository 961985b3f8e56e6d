// epoll, with a table from descriptor to handler. Events are collected without the agent's lock and handled with it, so
// one may be stale: it then finds no handler, or a new one that reads nothing.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <mutex>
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
  // Shared memory that stands in for a descriptor. Unless it has been told to want a bell, only looking finds it ready.
  class Source {
   public:
    virtual bool ready() const = 0;
    virtual void want_bell(bool wanted) = 0;

   protected:
    ~Source() = default;
  };
  static constexpr uint32_t kFromSource = EPOLLMSG;  // marks an event that the kernel did not report
  using Events = std::array<epoll_event, 32>;

  Poller();
  const Fd& descriptor() const { return epoll_; }

  // Adds the descriptor, or changes its events or handler.
  void watch(const Fd& descriptor, uint32_t events, Handler& handler);
  void forget(const Fd& descriptor);
  void add_source(const Fd& descriptor, Source& source);
  // Before anyone sleeps on `descriptor()`. False if a source is ready already.
  bool arm() const;

  // Needs no lock. A deadline in the past does not wait.
  std::span<const epoll_event> collect(Events& storage, Time deadline) const;
  void dispatch(std::span<const epoll_event> events) const;

 private:
  std::span<const epoll_event> ask_kernel(Events& storage, Time deadline) const;

  mutable std::mutex sources_lock_;
  std::vector<std::pair<int, Source*>> sources_;
  mutable std::atomic<unsigned> looks_{0};  // since it was last armed
  Fd epoll_;
  std::vector<Handler*> handlers_;
};

}  // namespace halyard
