#pragma once

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/function_ref.h"
#include "base/lock_hold.h"
#include "base/time.h"

namespace halyard {

// A mutex that bounds the wait for it on an overloaded core, where a thread that has been woken can take 100 ms to run.
//
// A thread that releases a plain mutex and takes it again at once gets it back before any waiter has woken. And a plain
// mutex wakes its waiters one after another, so the last of them waits for every other to be scheduled.
class FairLock {
 public:
  // While one of these lives, its thread gets any FairLock before the threads that have none. It is for a thread that
  // is reporting a failure, and so has a deadline.
  class Priority {
   public:
    Priority();
    // `meanwhile` is called again and again while the thread waits for a lock. It must not take one.
    explicit Priority(void (*meanwhile)() noexcept);
    Priority(const Priority&) = delete;
    ~Priority();

    // Whether any thread has one. If so, whoever holds a lock should do only a little before letting go of it.
    static bool exists() { return count_.load(std::memory_order_relaxed) != 0; }

   private:
    static inline std::atomic<int> count_{0};
    void (*outer_meanwhile_)() noexcept;
  };

  void lock() {
    if (has_priority_waiter() || !mutex_.try_lock()) wait_for_lock();
    hold_.store({this_thread(), ++holds_}, std::memory_order_relaxed);
  }
  void unlock() {
    hold_.store({}, std::memory_order_relaxed);
    mutex_.unlock();
  }
  // Any thread may ask. The answer guards no data.
  LockHold hold() const { return hold_.load(std::memory_order_relaxed); }
  bool has_priority_waiter() const { return priority_waiters_.load(std::memory_order_relaxed) != 0; }

  static constexpr auto kNoHurry = [] { return false; };
  // Returns when as many threads have had the lock as are waiting for it now, or as soon as the caller is `in_a_hurry`.
  void yield_to_waiters(FunctionRef<bool()> in_a_hurry = kNoHurry) const {
    for (const uint64_t asked = asked_; granted_ < asked && !in_a_hurry();) std::this_thread::yield();
  }

  // Calls `step` under the lock until it returns true. It yields to waiters only after each `slice` of this thread's
  // processor time, since on an overloaded core passing the lock on takes far longer than a step.
  void run_in_slices(Duration slice, FunctionRef<bool()> step);

 private:
  static pid_t this_thread() {
    [[gnu::tls_model("initial-exec")]] static thread_local pid_t id = 0;
    return id != 0 ? id : id = gettid();
  }
  void wait_for_lock();
  bool spin_for_lock();
  bool try_lock_briefly();

  std::timed_mutex mutex_;
  uint32_t holds_ = 0;
  std::atomic<LockHold> hold_;
  std::atomic<int> priority_waiters_{0};  // it only orders the waiters, and guards no data
  std::atomic<uint64_t> asked_{0};
  std::atomic<uint64_t> granted_{0};
};

}  // namespace halyard
