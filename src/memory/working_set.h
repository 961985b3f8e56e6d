// Tells whether a put should use non-temporal stores, which bypass the cache. If what this host's ranks write in one
// round cannot all stay in the cache, fetching the lines that they overwrite is wasted, and is a third of the memory
// traffic.
//
// A round runs from one wait to the next, and the other ranks are assumed to write as much as this one.
#pragma once

#include <atomic>

#include "memory/thresholds.h"

namespace halyard {

// All of this machine's last-level caches together; SIZE_MAX if the kernel does not say.
size_t last_level_cache_bytes();

// Threads that race can lose a count, which costs only speed.
class WorkingSet {
 public:
  // `share` is this process's part of the cache.
  explicit WorkingSet(size_t share) : stores_(share), frames_(share / thresholds::kFramesCacheDivisor) {}

  // Both count a put, and say whether it should use non-temporal stores. The first is for a put that is stored directly
  // into a local peer's memory, and the second for one that is sent as frames.
  bool store_outgrows_cache(const std::byte* to, size_t bytes) {
    if (bytes < thresholds::kLeastNontemporalBytes) return false;
    const bool again = latest_.load(kRelaxed) == to;
    latest_.store(to, kRelaxed);
    return stores_.overflows_with(again ? 0 : bytes);
  }
  bool frames_outgrow_cache(size_t bytes) {
    return bytes >= thresholds::kLeastNontemporalBytes && frames_.overflows_with(bytes);
  }
  // What the second would say in rounds of so many bytes.
  bool frames_would_outgrow_cache(size_t round_bytes) const { return frames_.overflows_at(round_bytes); }

  void end_round() {
    if (stores_.end_round()) latest_.store(nullptr, kRelaxed);
    frames_.end_round();
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  class ByteCount {
   public:
    explicit ByteCount(size_t limit) : limit_(limit) {}

    bool overflows_at(size_t bytes) const { return bytes > limit_; }
    bool overflows_with(size_t bytes) {
      this_round_.store(this_round_.load(kRelaxed) + bytes, kRelaxed);
      return overflows_at(this_round_.load(kRelaxed)) || overflows_at(last_round_.load(kRelaxed));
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
  // The last put's target, which counts once however often it is written.
  std::atomic<const std::byte*> latest_{nullptr};
};

}  // namespace halyard
