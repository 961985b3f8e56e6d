// Runs a restore's uses of the directory on another thread, so that a stalled disk delays no answer to a failure.
//
// The invariant: each use ends before the next begins, and a restore begins only when the last has ended. So one that
// was left behind does just what it would have done had its caller waited.
#pragma once

#include <future>
#include <optional>
#include <thread>

#include "base/function_ref.h"
#include "base/threads.h"
#include "checkpoint/session.h"

namespace halyard::checkpoint {

class DiskThread {
 public:
  // Returns or throws what `use` does, unless the session breaks while that takes long. `use` then goes on, so it may
  // refer to nothing but the store's directory, options, memory and pools, and the session.
  template <typename Use>
  auto run(const Session& session, Use use) {
    const auto check = [&] { session.check(); };
    await(check);
    const auto task = std::make_shared<std::packaged_task<decltype(use())()>>(std::move(use));
    auto result = task->get_future();
    start([task] { (*task)(); });
    await(check);
    return result.get();
  }

  // Waits for the latest use, for as long as `check` does not throw.
  void await(FunctionRef<void()> check);

 private:
  void start(const std::function<void()>& use);

  std::future<void> done_;
  std::jthread thread_;
};

}  // namespace halyard::checkpoint
