// The other PEs that shmem_ptr has given a pointer to. The library cannot hold a store through one back, so a fence
// must wait for the puts to those PEs that went as frames.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "shmem/team.h"

namespace halyard::shmem {

class PointedRanks {
 public:
  // No other thread may be in a call.
  void reset(int job_size) {
    ranks_.assign(job_size, 0);
    count_ = 0;
    is_ready_ = std::vector<std::atomic<bool>>(job_size);
  }

  // The rank is listed first. So each fence either sees it, or followed puts that are completed here.
  void add(int rank, Teams& teams) {
    if (is_ready_[rank].load(std::memory_order_acquire)) return;
    list(rank);
    complete(HALYARD_DEFAULT_CONTEXT, {&rank, 1});
    teams.for_each_context([&](halyard_context context) { complete(context, {&rank, 1}); });
    is_ready_[rank].store(true, std::memory_order_release);  // pairs with the load above
  }

  void complete(halyard_context context) const { complete(context, all()); }

 private:
  void list(int rank) {
    const std::lock_guard lock(mutex_);
    if (contains(rank)) return;
    ranks_[count_] = rank;
    ++count_;  // pairs with the load in `all`
  }

  // A fence involves no PE, so a failed one is left for a call that does.
  static void complete(halyard_context context, std::span<const int> ranks) {
    if (ranks.empty() || halyard_quiet_ranks(context, ranks.data(), ranks.size()) == HALYARD_OK) return;
    for (const int& rank : ranks) halyard_quiet_ranks(context, &rank, 1);
  }

  std::span<const int> all() const { return {ranks_.data(), count_.load(std::memory_order_acquire)}; }
  bool contains(int rank) const { return std::ranges::count(all(), rank) != 0; }

  std::mutex mutex_;
  std::vector<int> ranks_;
  std::atomic<size_t> count_{0};
  std::vector<std::atomic<bool>> is_ready_;  // by rank: what was fenced before it was listed is complete
};

}  // namespace halyard::shmem
