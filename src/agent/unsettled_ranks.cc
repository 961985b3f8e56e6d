#include "agent/unsettled_ranks.h"

namespace halyard {

bool UnsettledRanks::concerns_this_thread(Rank rank) const {
  const std::lock_guard lock(mutex_);
  const auto found = settled_.find(rank);
  return found != settled_.end() && !found->second.contains(this_owner_thread());
}

void UnsettledRanks::note_told(Rank rank) noexcept try {
  const std::lock_guard lock(mutex_);
  told_[this_owner_thread()] = rank;
} catch (const std::bad_alloc&) {
  return;
}

void UnsettledRanks::settle(FunctionRef<bool(Rank)> take_use) noexcept try {
  const std::lock_guard lock(mutex_);
  const auto told = told_.extract(this_owner_thread());
  if (!told) return;
  std::set<OwnerThread>& threads = settled_[told.mapped()];  // first, so that a use is never forgotten without a trace
  if (take_use(told.mapped())) threads.clear();
  threads.insert(told.key());
} catch (const std::bad_alloc&) {
  return;
}

void UnsettledRanks::forget(Rank rank) {
  const std::lock_guard lock(mutex_);
  std::erase_if(told_, [&](const auto& told) { return told.second == rank; });
  settled_.erase(rank);
}

}  // namespace halyard
