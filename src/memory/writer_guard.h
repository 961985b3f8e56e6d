#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.h"

namespace halyard {

// Stands between one writer process and the heap that it stores into, and lives beside that heap. A writer enters and
// then looks whether the gate is closed; the owner closes it and then looks whether anyone is inside. All four steps
// are sequentially consistent, so at least one of the two sees the other.
class alignas(kCacheLine) WriterGuard {
 public:
  // A thread that finds the seat free can give it up with a plain store, which spares a put one locked instruction.
  enum class Entry { kByFlag, kByCount };

  // Nothing may be written unless `is_open` holds after this.
  [[nodiscard]] Entry enter() {
    if (!flag_.exchange(true)) [[likely]]
      return Entry::kByFlag;
    count_.fetch_add(1);
    return Entry::kByCount;
  }
  void leave(Entry place) {
    if (place == Entry::kByFlag) [[likely]]
      flag_.store(false, std::memory_order_release);  // pairs with the load in `occupied`
    else
      count_.fetch_sub(1);
  }
  bool is_open() const { return !closed_.load(); }

  void close() { closed_.store(true); }
  // Once this is false for a closed gate, that writer will never store again.
  bool occupied() const { return flag_.load() || count_.load() != 0; }

 private:
  std::atomic<bool> flag_;
  std::atomic<uint32_t> count_;
  std::atomic<bool> closed_;
};

}  // namespace halyard
