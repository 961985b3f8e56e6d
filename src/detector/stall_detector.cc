#include "detector/stall_detector.h"

#include <algorithm>

namespace halyard {

using namespace thresholds;

Stall StallDetector::examine(const Backlog& backlog, bool may_have_paused, Time now) {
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

  MachineFindings& machine = machines_[{backlog.endpoint.host, backlog.endpoint.launcher_id}];
  machine.may_have_paused = may_have_paused;
  ReachabilityProbe& probe = probes_.try_emplace(rank, backlog.endpoint, machine, timeout, poller_).first->second;
  probe.note_answer(backlog.machine_last_heard);
  const ReachabilityProbe::Findings& found = probe.look(now);
  congested_ = std::max(congested_, found.congested);
  severely_congested_ = std::max(severely_congested_, found.severely_congested);
  const bool full = is_congested(now);
  // After the start-up timeout a backlog counts as a stall whatever the pings say, unless the link is congested and has
  // either carried a full-size packet lately or not yet been offered enough of them.
  const bool untested = full && probe.full_size_sent() < kLostPingsForCongestedCut;
  if (std::max(owed, std::min(congested_, found.carried)) <= hopeless && !untested) return {owed, now};

  // A cut may be one-way, so packets from the peer stop counting once many pings have been lost.
  const Time heard = probe.many_lost() && !full ? owed : std::max(owed, found.answered);

  // Some networks pass small packets and drop large ones. So while TCP is timing out, only a full-size ping counts.
  // Congestion explains the timeouts, though, and a congested link is sent full-size pings only now and then.
  const Time carried = std::max({owed, found.carried, backlog.large_packets_came});
  const bool full_size = full ? carried < now - settings_.startup_timeout / 2 : backlog.timing_out;
  if ((full_size ? carried : heard) >= doubtful) {
    probe.pause();
    return {};
  }
  probe.proceed(full_size, now);
  due_ = std::min(due_, probe.due());

  // Elapsed time alone is not evidence, since this process may have had too little processor time to send pings.
  const Time asked = found.began - silence_before_pings(timeout);
  if (loses_large_packets(backlog, now)) return {std::max(carried, asked), now};
  if (const Time proven = proven_from(probe.run(), machine, now); proven != kNever)
    return {std::max(heard, asked), proven};
  const Time proven = proven_from(machine.run, machine, now);
  return {std::max({heard, asked, proven == kNever ? now - timeout : machine.connected}), proven};
}

bool StallDetector::loses_large_packets(const Backlog& backlog, Time now) const {
  const auto probe = probes_.find(backlog.peer.rank);
  return probe != probes_.end() && probe->second.full_size_sent() >= kPingsForLargePacketCut && !is_congested(now) &&
         !backlog.is_congested;
}

void StallDetector::forget(Rank rank) {
  probes_.erase(rank);
  if (probes_.empty()) machines_.clear();
}

Time StallDetector::proven_from(const LossRun& run, const MachineFindings& machine, Time now) const {
  if (!is_congested(now))
    return run.start_of_last(lost_ >= kLostPingsForCutOfMany ? std::min(run.length(), kLostPingsForCut)
                                                             : kLostPingsForCut);
  if (now >= severely_congested_ + memory()) return run.start_of_last(kLostPingsForCongestedCut);
  const Time start = run.start_of_last(kLostPingsForSeverelyCongestedCut);
  return machine.connected <= start ? start : run.start_of_last(kLostPingsForCutOfOnePort);
}

// The shortest gap between pings to one peer, or to one silent machine. It grows when many are lost at once, so as not
// to starve this machine.
Duration StallDetector::least_gap(Time now) const {
  const bool full = is_congested(now);
  const auto competes = [&](const auto& entry) {
    return !entry.second.machine().is_silent() && entry.second.lost() > (full ? kLongRunOfLostPings : 0);
  };
  const auto is_silent = [](const auto& entry) { return entry.second.is_silent(); };
  const auto competitors = std::ranges::count_if(probes_, competes) + std::ranges::count_if(machines_, is_silent);
  return least_ping_gap(settings_.failure_timeout, full) * (1 + competitors / kPeersAtFullPingRate);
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
  // A starved process finds every ping due at once, and only the start of that burst gets into a full queue. So the
  // peer with the longest run of losses goes first.
  std::ranges::sort(in_turn, std::greater(), &ReachabilityProbe::lost);
  const Duration gap = least_gap(now);
  due_ = kNever;
  lost_ = 0;
  for (ReachabilityProbe* probe : in_turn) {
    const MachineFindings& machine = probe->machine();
    lost_ += probe->lost();
    const Duration machine_gap =
        machine.may_have_paused && is_congested(now) ? std::max(gap, idle_ping_gap(settings_.failure_timeout)) : gap;
    // Enough have shown that only small packets pass. More would only keep a full queue from taking a large one.
    const bool has_shown =
        probe->full_size_sent() >= kPingsForLargePacketCut && probe->lost() == 0 && !is_congested(now);
    const Duration own_gap = has_shown ? first_ping_gap(settings_.failure_timeout) : machine_gap;
    if (probe->due() <= now) probe->ping(machine.is_silent() ? machine_gap * machine.series : own_gap, now);
    if (sockets >= max_sockets_) probe->keep_newest(std::max<size_t>(max_sockets_ / holders, 1));
    due_ = std::min(due_, probe->due());
  }
}

}  // namespace halyard
