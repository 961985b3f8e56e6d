// With about as many ranks as cores, the kernel often leaves two on one core while another is idle, and a job in
// lock-step goes at their pace. So each rank has a core that no other on its host has, and goes there when it finds
// itself sharing. It is not pinned: the kernel may move it again at once.
#pragma once

#include <cstddef>
#include <optional>
#include <thread>

#include "base/time.h"

namespace halyard {

// Only the thread that made it ever moves.
class HomeCore {
 public:
  // This rank is number `index` of `ranks` on its host.
  HomeCore(size_t index, size_t ranks) : index_(index), ranks_(ranks) {}

  // `shared` says that the yield let someone else run. Returns the core that this thread has moved to, if it has.
  std::optional<int> after_yield(bool shared, Time now);

 private:
  std::optional<int> go() const;

  size_t index_;
  size_t ranks_;
  std::thread::id resident_ = std::this_thread::get_id();
  bool was_shared_ = false;
  Time next_try_{};
};

}  // namespace halyard
