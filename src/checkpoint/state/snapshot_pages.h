// The pages of one snapshot's memory file. Making a page can cost several times as much as filling it, so a thread
// makes ahead those that the next copy is expected to need. A compressed copy needs only some, and the file has no
// more.
#pragma once

#include <atomic>

#include "base/function_ref.h"
#include "base/threads.h"
#include "checkpoint/state/memory_budget.h"

namespace halyard::checkpoint {

class SnapshotPages {
 public:
  // `file` is from map_for_huge_pages. Its first `expected` bytes are made ahead, and are taken from the budget unless
  // the file `has_them`. The thread is counted in `unready` while it runs.
  SnapshotPages(ByteSpan file, size_t expected, bool has_them, const MemoryBudget* budget, std::atomic<int>& unready);
  ~SnapshotPages() { is_unwanted_ = true; }

  // Returns false if the host has run short of memory for them.
  bool await(FunctionRef<void()> check) const;
  // Makes any that the file's first `bytes` lack. Throws if there is no room.
  void extend(size_t bytes, FunctionRef<void()> check);
  // After that, frees those beyond `bytes`, if they are many.
  void trim(size_t bytes);

 private:
  enum class State : uint8_t { kComing, kMade, kRefused };

  size_t in_whole_pages(size_t bytes) const;
  bool make_slice(size_t end, bool is_budgeted);
  State make_ahead(size_t end, bool is_budgeted);

  ByteSpan file_;
  const MemoryBudget* budget_;  // or null
  // These three are the thread's until `state_` has left kComing.
  size_t made_ = 0;  // the file has all pages before this
  uint64_t allowed_ = 0;
  bool gets_huge_pages_;
  std::atomic<State> state_ = State::kComing;
  std::atomic<bool> is_unwanted_ = false;
  Thread thread_;  // last, so that it is joined first
};

}  // namespace halyard::checkpoint
