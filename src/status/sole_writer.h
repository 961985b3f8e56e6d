// Lets the first thread that records events do so with plain stores, for as long as no other has recorded one. That
// spares a put two locked instructions: see journal/small-puts.md.
#pragma once

#include <atomic>
#include <thread>

#include "base/callers.h"
#include "status/thresholds.h"

namespace halyard {

class SoleWriter {
 public:
  // Runs `write` if the calling thread is the only writer. Otherwise it returns false, and no `write` runs ever again.
  bool run(const auto& write) {
    if (first_.load(std::memory_order_relaxed) != &this_caller && !is_first()) [[unlikely]]
      return false;
    is_writing_.store(true, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // the pause in `end` stands in for a full fence
    const bool is_alone = !has_company_.load(std::memory_order_relaxed);
    if (is_alone) [[likely]]
      write();
    is_writing_.store(false, std::memory_order_release);  // pairs with the load in `end`
    return is_alone;
  }

 private:
  [[gnu::noinline]] bool is_first() {
    if (has_ended_) return false;
    if (const Caller* nobody = nullptr; first_.compare_exchange_strong(nobody, &this_caller)) return true;
    end();
    return false;
  }
  void end() {
    has_company_ = true;
    std::this_thread::sleep_for(thresholds::kStoresAreSeenWithin);
    while (is_writing_) std::this_thread::yield();
    has_ended_ = true;
  }

  std::atomic<const Caller*> first_{nullptr};
  std::atomic<bool> has_company_{false};
  std::atomic<bool> has_ended_{false};
  std::atomic<bool> is_writing_{false};
};

}  // namespace halyard
