// For tests of what the thread sanitizer reports.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

namespace halyard::test {

// Runs `first` in another thread and then `second` in this one, with nothing between them that orders their accesses.
inline void in_turn_but_unordered(const std::function<void()>& first, const std::function<void()>& second) {
  std::atomic<int> done = 0;
  const auto await = [&](int count) {
    while (done.load(std::memory_order_relaxed) < count) std::this_thread::yield();
  };
  const std::jthread other([&] {
    first();
    done.store(1, std::memory_order_relaxed);
    await(2);
  });
  await(1);
  second();
  done.store(2, std::memory_order_relaxed);
}

}  // namespace halyard::test
