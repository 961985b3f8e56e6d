#include "agent/unsettled_ranks.h"

#include "base/callers.h"

namespace halyard {

bool UnsettledRanks::concerns_this_thread(Rank rank) const {
  const std::lock_guard lock(mutex_);
  const auto found = settled_.find(rank);
  return found != settled_.end() && this_caller.ordinal < found->second.first_newcomer &&
         !found->second.threads.contains(this_owner_thread());
}

void UnsettledRanks::note_told(Rank rank) noexcept try {
  const std::lock_guard lock(mutex_);
  told_[this_owner_thread()] = rank;
} catch (const std::bad_alloc&) {
  return;
}

void UnsettledRanks::settle(FunctionRef<bool(Rank)> take_use) noexcept try {
  const std::lock_guard lock(mutex_);
  for (const auto& [thread, rank] : told_) {
    Settled& settled = settled_[rank];  // first, so that a use is never forgotten without a trace
    if (take_use(rank)) settled = {.first_newcomer = callers_so_far()};
    settled.threads.insert(thread);
  }
  told_.clear();
} catch (const std::bad_alloc&) {
  return;
}

void UnsettledRanks::forget(Rank rank) {
  const std::lock_guard lock(mutex_);
  std::erase_if(told_, [&](const auto& told) { return told.second == rank; });
  settled_.erase(rank);
}

}  // namespace halyard
