// epoll, with a table from descriptor to handler. Every event loop is built on it: the agent's, the failure detector's
// and the launcher's.
//
// A descriptor may be forgotten between `collect` and its event's turn in `dispatch`, by another thread or by an
// earlier handler. That event is dropped, even if the descriptor's number has been reused meanwhile.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>
#include <vector>

#include "base/function_ref.h"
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
  void watch(int descriptor, uint32_t events, Handler& handler);
  void watch(const Fd& descriptor, uint32_t events, Handler& handler) { watch(descriptor.get(), events, handler); }
  // Call this before closing the descriptor. It does nothing to one that is not watched.
  void forget(int descriptor);
  void forget(const Fd& descriptor) { forget(descriptor.get()); }

  // Needs no lock. A deadline in the past does not wait. It returns no events if a signal interrupts the wait.
  std::span<const epoll_event> collect(std::span<epoll_event> storage, Time deadline) const;
  void dispatch(std::span<const epoll_event> events) const;
  // The same, but asks before each event whether to stop, with the number handled so far. epoll lists busy descriptors
  // in the same order each time, so a call that has stopped makes the next begin further on.
  void dispatch_until(std::span<const epoll_event> events, FunctionRef<bool(size_t handled)> must_stop);

 private:
  struct Entry {
    Handler* handler = nullptr;
    uint32_t generation = 0;  // how many times this number has been forgotten; each event carries it
  };

  Fd epoll_;
  std::vector<Entry> entries_;  // by descriptor
  size_t first_event_ = 0;
};

}  // namespace halyard
