#pragma once

#include <atomic>
#include <cstdint>

#include "base/assert.h"
#include "base/bytes.h"

namespace halyard {

// Lets the owner of a segment stop one writer process from storing into it, and lives in that segment. A writer enters
// and then looks whether the guard is closed; the owner closes it and then looks whether anyone is inside. All four
// steps are sequentially consistent, so at least one of the two sees the other. A guard that has been closed never
// reopens.
class alignas(kCacheLine) WriterGuard {
 public:
  // The first thread inside takes a flag, which it can clear with a plain store. That spares a put one locked
  // instruction. Further threads use a count.
  enum class Entry { kByFlag, kByCount };

  // Nothing may be written unless `is_open` holds after this.
  [[nodiscard]] Entry enter() {
    if (!flag_.exchange(true)) [[likely]]
      return Entry::kByFlag;
    count_.fetch_add(1);
    return Entry::kByCount;
  }
  void leave(Entry entry) {
    // An unmatched `leave` would hide another thread that is inside. But Segment::release may have replaced a closed
    // guard by an empty one.
    HALYARD_SLOW_ASSERT((entry == Entry::kByFlag ? flag_.load() : count_.load() != 0) || !is_open());
    if (entry == Entry::kByFlag) [[likely]]
      flag_.store(false, std::memory_order_release);  // pairs with the load in `occupied`
    else
      count_.fetch_sub(1);
  }
  bool is_open() const { return !closed_.load(); }

  void close() { closed_.store(true); }
  // Once this is false for a closed guard, that writer will never store again.
  bool occupied() const { return flag_.load() || count_.load() != 0; }

 private:
  std::atomic<bool> flag_;
  std::atomic<uint32_t> count_;
  std::atomic<bool> closed_;
};

}  // namespace halyard
