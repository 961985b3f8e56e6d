#include "detector/stall_detector.h"

#include <algorithm>

namespace halyard {

using namespace thresholds;

Stall StallDetector::examine(const Backlog& backlog, Time now) {
  const Time owed = backlog.owed_since;
  const Duration timeout = settings_.failure_timeout;
  const Time doubtful = now - ping_after(timeout);
  const Time hopeless = now - settings_.startup_timeout;
  const Rank rank = backlog.peer.rank;
  if (timeout == Duration::zero() || owed >= doubtful) {
    forget(rank);
    return {};
  }
  if (same_machine(backlog.endpoint, mine_)) return owed > hopeless ? Stall() : Stall{owed, now};

  ReachabilityProbe& probe = probes_.try_emplace(rank, backlog.endpoint, timeout, poller_).first->second;
  probe.note_answer(backlog.machine_last_heard);
  const ReachabilityProbe::Findings& found = probe.look(now);
  congested_ = std::max(congested_, found.congested);
  severely_congested_ = std::max(severely_congested_, found.severely_congested);
  const bool full = is_congested(now);
  // No excuse lasts for ever, except a full link that is seen to carry data, or has yet to be put to the test.
  const bool untested = full && probe.full_size_sent() < kLostPingsForCongestedCut;
  if (std::max(owed, std::min(congested_, found.carried)) <= hopeless && !untested) return {owed, now};

  // What comes from the peer does not show that anything reaches it.
  const Time heard = probe.many_lost() && !full ? owed : std::max(owed, found.answered);

  // Some networks pass every probe and no strip. So while data is being lost, small answers are not enough. But a full
  // link explains the loss, and is burdened with large pings only now and then.
  const Time carried = std::max(owed, found.carried);
  const bool full_size = full ? carried < now - settings_.startup_timeout / 2 : backlog.timing_out;
  if ((full_size ? carried : heard) >= doubtful) {
    probe.pause();
    return {};
  }
  probe.proceed(full_size, now);
  due_ = std::min(due_, probe.due());

  // Time alone is not evidence, since this process may have been too starved to ask.
  const Time asked = found.began - silence_before_pings(timeout);
  if (probe.full_size_sent() >= kPingsForLargePacketCut && !full) return {std::max(carried, asked), now};
  const Time proven = proven_from(probe, now);
  return {std::max({heard, asked, proven == kNever ? now - timeout : Time()}), proven};
}

Time StallDetector::proven_from(const ReachabilityProbe& probe, Time now) const {
  if (is_congested(now))
    return probe.start_of_run(now < severely_congested_ + memory() ? kLostPingsForSeverelyCongestedCut
                                                                   : kLostPingsForCongestedCut);
  return probe.start_of_run(lost_ >= kLostPingsForCutOfMany ? std::min(probe.lost(), kLostPingsForCut)
                                                            : kLostPingsForCut);
}

// When many peers are lost at once, pinging each at the full rate would only starve this machine. Behind a full link
// it takes a higher rate to be sure, and the many short series must not count against it.
Duration StallDetector::least_gap(Time now) const {
  const bool full = is_congested(now);
  const auto competes = [&](const auto& entry) { return entry.second.lost() > (full ? kLongRunOfLostPings : 0); };
  return least_ping_gap(settings_.failure_timeout, full) *
         (1 + std::ranges::count_if(probes_, competes) / kPeersAtFullPingRate);
}

void StallDetector::on_timer(Time now) {
  size_t sockets = 0;
  size_t holders = 0;
  std::vector<ReachabilityProbe*> in_turn;
  for (auto& [rank, probe] : probes_) {
    sockets += probe.sockets();
    holders += probe.sockets() != 0;
    in_turn.push_back(&probe);
  }
  // A starved process finds every ping due at once, and only the head of that burst gets into a full queue.
  std::ranges::sort(in_turn, std::greater(), &ReachabilityProbe::lost);
  const Duration gap = least_gap(now);
  due_ = kNever;
  lost_ = 0;
  for (ReachabilityProbe* probe : in_turn) {
    lost_ += probe->lost();
    if (probe->due() <= now) probe->ping(gap, now);
    if (sockets >= max_sockets_) probe->keep_newest(std::max<size_t>(max_sockets_ / holders, 1));
    due_ = std::min(due_, probe->due());
  }
}

}  // namespace halyard
