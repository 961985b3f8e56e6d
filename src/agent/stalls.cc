#include "agent/stalls.h"

namespace halyard {
namespace {

constexpr int kSharingTheFullRate = 8;
constexpr int kLongSeries = 25;
// If the link passed only one round trip in twelve, it would lose so many in a row about once in a million tries.
constexpr int kDecisiveSeries = 160;

}  // namespace

Time Stalls::examine(const Connection& connection, Time owed, bool call_timing_out, Time now) {
  const Duration timeout = settings_.failure_timeout;
  const Time doubtful = now - timeout / 4;
  const Time hopeless = now - settings_.startup_timeout;
  const Rank rank = connection.peer().rank;
  if (timeout == Duration::zero() || owed >= doubtful) {
    forget(rank);
    return kNever;
  }
  if (connection.card().host == own_host_) return owed > hopeless ? kNever : owed;

  Pinger& pinger = pingers_.try_emplace(rank, connection.card(), timeout, poller_).first->second;
  pinger.note_answer(std::max(connection.last_heard(), connection.host_last_heard(now)));
  const Pinger::Findings& found = pinger.look(now);
  congested_ = std::max(congested_, found.congested);
  // No excuse lasts for ever, except a full link that is seen to carry data.
  if (std::max(owed, std::min(congested_, found.carried)) <= hopeless) return owed;

  // What comes from the peer does not show that anything reaches it.
  const Time heard = pinger.many_lost() && !is_full(now) ? owed : std::max(owed, found.answered);

  // Some networks pass every probe and no strip. So while data is being lost, small answers are not enough. But a full
  // link explains the loss, and is burdened with large pings only now and then.
  const Time carried = std::max(owed, found.carried);
  const bool laden =
      is_full(now) ? carried < now - settings_.startup_timeout / 2 : call_timing_out || connection.timing_out();
  if ((laden ? carried : heard) >= doubtful) {
    pinger.cease();
    return kNever;
  }
  pinger.go_on(laden, now);
  due_ = std::min(due_, pinger.due());

  // Time alone is not evidence, since this process may have been too starved to ask.
  const Time asked = found.began - timeout * 3 / 10;
  const Time since = std::max(pinger.many_laden() && !is_full(now) ? carried : heard, asked);
  return is_full(now) && pinger.sent() < kDecisiveSeries ? std::max(since, now - timeout) : since;
}

// When many peers are lost at once, pinging each at the full rate would only starve this machine. Behind a full link
// it takes a higher rate to be sure, and the many short series must not count against it.
Duration Stalls::least_gap(Time now) const {
  const bool full = is_full(now);
  const auto competes = [&](const auto& entry) { return entry.second.sent() > (full ? kLongSeries : 0); };
  return settings_.failure_timeout / (full ? 800 : 200) *
         (1 + std::ranges::count_if(pingers_, competes) / kSharingTheFullRate);
}

void Stalls::on_timer(Time now) {
  size_t sockets = 0;
  size_t holders = 0;
  for (const auto& [rank, pinger] : pingers_) {
    sockets += pinger.sockets();
    holders += pinger.sockets() != 0;
  }
  const Duration gap = least_gap(now);
  due_ = kNever;
  for (auto& [rank, pinger] : pingers_) {
    if (pinger.due() <= now) pinger.ping(gap, now);
    if (sockets >= max_sockets_) pinger.keep_newest(std::max<size_t>(max_sockets_ / holders, 1));
    due_ = std::min(due_, pinger.due());
  }
}

}  // namespace halyard
