// When a host has one rank for each core, the kernel often leaves two ranks on one core while another is idle, and a
// job in lock-step runs at their pace. So each rank prefers a core of its own, and moves there while it waits. It is
// not pinned. A job with cores to spare stays where the kernel puts it, since other jobs may be using the rest.
#pragma once

#include <cstddef>
#include <optional>
#include <thread>

#include "base/time.h"

namespace halyard {

// Only the thread that made this object ever moves.
class PreferredCore {
 public:
  // This rank is number `index` of `ranks` on its host.
  PreferredCore(size_t index, size_t ranks) : index_(index), ranks_(ranks) {}

  // Returns the core that this thread has moved to, if it has moved.
  std::optional<int> seek(Time now);
  // A long yield on the preferred core means that another program is busy there, which is far worse than sharing with a
  // rank. The more often that happens, the longer this thread stays away.
  void after_yield(Time began, Time ended);

 private:
  std::optional<int> move_there() const;

  size_t index_;
  size_t ranks_;
  std::thread::id thread_ = std::this_thread::get_id();
  std::optional<int> core_;
  Time next_try_{};
  Time last_long_yield_{};
  Duration backoff_{};
};

}  // namespace halyard
