#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "agent/thresholds.h"
#include "base/function_ref.h"

namespace halyard {

// A mutex whose holder can let waiting threads go first. A thread that releases a plain mutex and takes it again at
// once gets it back before any waiter has woken, and so can starve the waiters for as long as its work lasts.
class FairLock {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    ++asked_;
    if (!spin_for_lock()) mutex_.lock();
    ++granted_;
  }
  void unlock() { mutex_.unlock(); }

  // Returns when as many threads have had the lock as are waiting for it now.
  void yield_to_waiters() const {
    for (const uint64_t asked = asked_; granted_ < asked;) std::this_thread::yield();
  }

  // Calls `step` under the lock until it returns true. It yields to waiters only after each `slice`, since on an
  // overloaded core passing the lock on takes far longer than a step.
  void run_in_slices(Duration slice, FunctionRef<bool()> step) {
    for (;; yield_to_waiters()) {
      const std::lock_guard guard(*this);
      const Time end = now() + slice;
      do {
        if (step()) return;
      } while (now() < end);
    }
  }

 private:
  [[gnu::noinline]] bool spin_for_lock() {
    for (const Time end = now() + thresholds::kLockSpin; now() < end;)
      if (mutex_.try_lock()) return true;
    return false;
  }

  std::mutex mutex_;
  std::atomic<uint64_t> asked_{0};
  std::atomic<uint64_t> granted_{0};
};

}  // namespace halyard
