#include "detector/data_witnesses.h"

#include <algorithm>

namespace halyard {

void DataWitnesses::poll(Membership& membership, Time now) {
  if (due_ != kNever && now < due_) return;
  const std::vector<Rank> ranks = membership.data_witnesses(now);
  std::erase_if(witnesses_, [&](const auto& entry) { return std::ranges::count(ranks, entry.first) == 0; });
  due_ = ranks.empty() ? kNever : now + thresholds::witness_ping_gap(timeout_);

  size_t lost = 0;
  for (const Rank rank : ranks) {
    ReachabilityProbe& probe =
        witnesses_.try_emplace(rank, membership.view().endpoint(rank), timeout_, poller_).first->second.probe;
    probe.proceed(true, now);
    const ReachabilityProbe::Findings& found = probe.look(now);
    // A ping that is refused leaves no socket. It has found a process that has exited, and no cut.
    lost += probe.sockets() > 1 && std::max(found.began, found.carried) <= now - thresholds::ping_after(timeout_);
    probe.keep_newest(thresholds::kMostPingsToWitness - 1);
    probe.ping({}, now);
  }
  membership.lost_data_witnesses(lost, ranks.size(), now);
}

}  // namespace halyard
