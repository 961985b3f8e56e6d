#include "detector/stall_monitor.h"

#include <sys/resource.h>

#include <algorithm>

#include "detector/thresholds.h"

namespace halyard {
namespace {

size_t probe_socket_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / thresholds::kDescriptorsPerProbe, 2, thresholds::kMostProbeSockets);
}

}  // namespace

StallMonitor::StallMonitor(const Settings& settings, const Endpoint& mine)
    : failure_timeout_(settings.failure_timeout),
      detector_(settings, mine, poller_, probe_socket_limit()),
      sizes_(mine, failure_timeout_, probe_socket_limit() / 2) {}

void StallMonitor::set_backlogs(std::vector<Backlog> backlogs, Time now) {
  std::ranges::sort(backlogs, {}, &Backlog::peer);
  for (const Backlog& old : backlogs_)
    if (!std::ranges::binary_search(backlogs, old.peer, {}, &Backlog::peer)) detector_.forget(old.peer.rank);
  backlogs_ = std::move(backlogs);
  review_at_ = now;
}

void StallMonitor::poll(Membership& membership) {
  witnesses_.poll(membership, now());
  if (due() == kNever) return;
  Poller::Events storage;
  for (size_t count = storage.size(); count == storage.size();) {
    const std::span<const epoll_event> events = poller_.collect(storage, Time());
    poller_.dispatch(events);
    count = events.size();
  }
  const Time time = now();
  if (sizes_.due() <= time) sizes_.on_timer(time);
  if (review_at_ <= time) review(membership, time);
  if (detector_.due() <= time) detector_.on_timer(time);
}

void StallMonitor::review(Membership& membership, Time now) {
  std::erase_if(backlogs_, [&](const Backlog& backlog) {
    const bool failed = !membership.view().living(backlog.peer);
    if (failed) detector_.forget(backlog.peer.rank);
    return failed;
  });
  stalled_.clear();
  losing_large_packets_.clear();
  std::vector<Backlog> unexcused;
  for (Backlog backlog : backlogs_) {
    if (const Time excused = backlog.slow_route_until - failure_timeout_; backlog.owed_since < excused) {
      membership.probe_route(backlog.peer, now);
      backlog.owed_since =
          std::max(backlog.owed_since, std::min(excused, membership.route_open_since(backlog.peer, now)));
    }
    if (backlog.owed_since < now - thresholds::ping_after(failure_timeout_)) unexcused.push_back(backlog);
    const Stall pinged = detector_.examine(backlog, membership.may_have_paused(backlog.peer.rank, now), now);
    const Stall compared = sizes_.stall_of(backlog, now);
    Stall stall = std::ranges::min(pinged, compared, {}, &Stall::since);
    if (backlog.damaged_since < stall.since) stall = {backlog.damaged_since, now};
    if (backlog.owed_since <= now - failure_timeout_) membership.remind(backlog.peer, now);
    if (stall.since >= now - failure_timeout_ / 2) continue;
    membership.stalled(backlog.peer, stall, now);
    stalled_.insert(backlog.peer);
    if (compared.proven_from == kNever && !detector_.loses_large_packets(backlog, now)) continue;
    losing_large_packets_.push_back(backlog.peer.rank);
    if (mtu_mismatch_ == kNoRank) mtu_mismatch_ = backlog.peer.rank;
  }
  const bool congested = now < detector_.congested_until();
  if (congested) membership.found_congestion(detector_.congested_until(), now);
  sizes_.choose(unexcused, congested, now);
  review_at_ = backlogs_.empty() ? kNever : now + thresholds::kStallReviewPeriod;
}

}  // namespace halyard
