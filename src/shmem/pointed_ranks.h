// The other PEs that shmem_ptr has given a pointer to. The library cannot hold a store through one back, so a fence
// must wait for the puts to those PEs that went as frames.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

namespace halyard::shmem {

class PointedRanks {
 public:
  // No other thread may be in a call.
  void reset(int job_size) {
    ranks_.assign(job_size, 0);
    count_ = 0;
  }

  void add(int rank) {
    if (contains(rank)) return;
    const std::lock_guard lock(mutex_);
    if (contains(rank)) return;
    ranks_[count_] = rank;
    ++count_;  // pairs with the load in `all`
  }

  std::span<const int> all() const { return {ranks_.data(), count_.load(std::memory_order_acquire)}; }

 private:
  bool contains(int rank) const { return std::ranges::count(all(), rank) != 0; }

  std::mutex mutex_;
  std::vector<int> ranks_;
  std::atomic<size_t> count_{0};
};

}  // namespace halyard::shmem
