#include "agent/fair_lock.h"

#include <thread>
#include <utility>

#include "agent/thresholds.h"
#include "base/threads.h"

namespace halyard {
namespace {

thread_local int priorities = 0;  // that this thread holds
thread_local void (*while_waiting)() noexcept = nullptr;

}  // namespace

FairLock::Priority::Priority() : Priority(while_waiting) {}

FairLock::Priority::Priority(void (*meanwhile)() noexcept) : outer_meanwhile_(std::exchange(while_waiting, meanwhile)) {
  ++priorities, ++count_;
}

FairLock::Priority::~Priority() {
  while_waiting = outer_meanwhile_;
  --priorities, --count_;
}

bool FairLock::spin_for_lock() {
  for (const Time end = now() + thresholds::kLockSpin; !has_priority_waiter() && now() < end;)
    if (mutex_.try_lock()) return true;
  return false;
}

// The deadline is on the system's clock because the thread sanitizer does not follow a wait on any other.
bool FairLock::try_lock_briefly() {
  return mutex_.try_lock_until(std::chrono::system_clock::now() + thresholds::kLockRetry);
}

// The first waiter is the one that an unlock wakes, so it needs no retries. It must not make any: the holder has
// usually been preempted, and hundreds of processes that each wake at every retry can keep all the holders off the
// cores.
void FairLock::wait_for_lock() {
  const bool is_first = asked_++ == granted_;
  if (priorities != 0) {
    ++priority_waiters_;
    while (!try_lock_briefly())
      if (while_waiting) while_waiting();
    --priority_waiters_;
  } else if (!spin_for_lock()) {
    for (;;) {
      while (priority_waiters_ != 0) std::this_thread::sleep_for(thresholds::kLockRetry);
      if (is_first)
        mutex_.lock();
      else if (!try_lock_briefly())
        continue;
      if (priority_waiters_ == 0) break;
      mutex_.unlock();
    }
  }
  ++granted_;
}

void FairLock::run_in_slices(Duration slice, FunctionRef<bool()> step) {
  for (;; yield_to_waiters()) {
    const std::lock_guard guard(*this);
    const Duration end = thread_processor_time() + slice;
    do {
      if (step()) return;
    } while (thread_processor_time() < end);
  }
}

}  // namespace halyard
