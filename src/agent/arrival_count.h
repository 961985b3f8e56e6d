// Counts the messages that reach the mailbox, so that a thread can sleep until the next without running the event loop.
#pragma once

#include <condition_variable>
#include <mutex>

#include "base/time.h"

namespace halyard {

class ArrivalCount {
 public:
  uint64_t read() {
    const std::lock_guard lock(mutex_);
    return count_;
  }
  void add() {
    std::unique_lock lock(mutex_);
    ++count_;
    lock.unlock();
    changed_.notify_all();
  }
  // Returns once the count is no longer `seen`, or after `longest`.
  void sleep(uint64_t seen, Duration longest) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, longest, [&] { return count_ != seen; });
  }

 private:
  std::mutex mutex_;  // taken after any other
  std::condition_variable changed_;
  uint64_t count_ = 0;
};

}  // namespace halyard
