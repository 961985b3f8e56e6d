#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/function_ref.h"
#include "base/time.h"

namespace halyard {

// A mutex for a thread that takes it again and again. A plain one would be back in that thread's hands each time before
// a waiter had woken, for as long as the work lasted.
class FairLock {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    ++asked_;
    mutex_.lock();
    ++granted_;
  }
  void unlock() { mutex_.unlock(); }

  // Returns when as many threads have had the lock as are waiting for it now.
  void give_way() const {
    for (const uint64_t asked = asked_; granted_ < asked;) std::this_thread::yield();
  }

  // Calls `step` under the lock until it returns true. It gives way only after each `shift`, since on a starved core a
  // hand-over takes far longer than a step.
  void run_in_slices(Duration shift, FunctionRef<bool()> step) {
    for (;; give_way()) {
      const std::lock_guard guard(*this);
      const Time end = now() + shift;
      do {
        if (step()) return;
      } while (now() < end);
    }
  }

 private:
  std::mutex mutex_;
  std::atomic<uint64_t> asked_{0};
  std::atomic<uint64_t> granted_{0};
};

}  // namespace halyard
