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
  explicit WorkingSet(size_t share) : stores_(share), frames_(share / kFramesWeight) {}

  // Both count a put, and say whether to stream it.
  bool store_outgrows_cache(const std::byte* to, size_t bytes) {
    if (bytes < kWorthStreaming) return false;
    const bool again = latest_.load(kRelaxed) == to;
    latest_.store(to, kRelaxed);
    return stores_.overflows_with(again ? 0 : bytes);
  }
  bool frames_outgrow_cache(size_t bytes) { return bytes >= kWorthStreaming && frames_.overflows_with(bytes); }

  void end_round() {
    if (stores_.end_round()) latest_.store(nullptr, kRelaxed);
    frames_.end_round();
  }

 private:
  static constexpr size_t kWorthStreaming = 8 * kKiB;  // it ends by waiting for the memory
  // Streaming frames pays far sooner, as it also spares the kernel fresh pages. The figure is a measured one.
  static constexpr size_t kFramesWeight = 12;
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  class ByteCount {
   public:
    explicit ByteCount(size_t limit) : limit_(limit) {}

    bool overflows_with(size_t bytes) {
      this_round_.store(this_round_.load(kRelaxed) + bytes, kRelaxed);
      return this_round_.load(kRelaxed) > limit_ || last_round_.load(kRelaxed) > limit_;
    }
    // False for an empty round, as between several waits in a row, which does not count.
    bool end_round() {
      if (this_round_.load(kRelaxed) == 0) return false;
      last_round_.store(this_round_.load(kRelaxed), kRelaxed);
      this_round_.store(0, kRelaxed);
      return true;
    }

   private:
    size_t limit_;
    std::atomic<size_t> this_round_{0};
    std::atomic<size_t> last_round_{0};
  };

  ByteCount stores_;
  ByteCount frames_;
  std::atomic<const std::byte*> latest_{nullptr};  // storing to one place over and over takes no more room
};

}  // namespace halyard
