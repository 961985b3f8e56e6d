// Tells whether a put should go round the cache. If the strips that this host's ranks write in one round cannot all
// stay in it, fetching the lines that they overwrite is wasted, and is a third of what goes to and from memory.
//
// A round runs from one wait to the next, and the other ranks are taken to write as much as this one.
#pragma once

#include <atomic>

#include "base/bytes.h"

namespace halyard {

// All of this machine's last-level caches together; SIZE_MAX if it will not say.
size_t last_level_cache_bytes();

// Threads that race can lose a count, which costs only speed.
class WorkingSet {
 public:
  // `share` is this process's part of the cache.
  explicit WorkingSet(size_t share) : share_(share) {}

  // Counts a put, and says whether to stream it.
  bool outgrows_cache(const std::byte* to, size_t bytes) {
    if (bytes < kWorthStreaming) return false;
    if (latest_.load(kRelaxed) != to) this_round_.store(this_round_.load(kRelaxed) + bytes, kRelaxed);
    latest_.store(to, kRelaxed);
    return this_round_.load(kRelaxed) > share_ || last_round_.load(kRelaxed) > share_;
  }

  void end_round() {
    if (this_round_.load(kRelaxed) == 0) return;  // one of several waits in a row
    last_round_.store(this_round_.load(kRelaxed), kRelaxed);
    this_round_.store(0, kRelaxed);
    latest_.store(nullptr, kRelaxed);
  }

 private:
  static constexpr size_t kWorthStreaming = 8 * kKiB;  // it ends by waiting for the memory
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  size_t share_;
  std::atomic<size_t> this_round_{0};
  std::atomic<size_t> last_round_{0};
  std::atomic<const std::byte*> latest_{nullptr};  // writing one place over and over takes no more room
};

}  // namespace halyard
