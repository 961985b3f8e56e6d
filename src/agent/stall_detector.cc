#include "agent/stall_detector.h"

namespace halyard {
namespace {

constexpr int kSharingTheFullRate = 8;
constexpr int kLongRun = 25;
constexpr int kManyFullSize = 12;  // if so many connect and none is carried, that is no accident
// If the link passed only one round trip in twelve, it would lose so many in a row about once in a million tries.
constexpr int kDecisiveRun = 160;
// For a link that is seen to pass fewer still: nearly all that the full rate has time for.
constexpr int kLongestRun = 320;
static_assert(kLongestRun <= ReachabilityProbe::kRemembered);
// A link that has only just filled is not yet known for it, until one ping in a long series gets through. These are
// nearly all that the lower rate has time for: to one peer, and to all that share it.
constexpr int kFirstRun = 80;
constexpr int kFirstRuns = 480;

}  // namespace

Stall StallDetector::examine(const Connection& connection, Time owed, bool call_timing_out, Time now) {
  const Duration timeout = settings_.failure_timeout;
  const Time doubtful = now - timeout / 4;
  const Time hopeless = now - settings_.startup_timeout;
  const Rank rank = connection.peer().rank;
  if (timeout == Duration::zero() || owed >= doubtful) {
    forget(rank);
    return {};
  }
  if (connection.endpoint().host == own_host_) return owed > hopeless ? Stall() : Stall{owed, now};

  ReachabilityProbe& probe = probes_.try_emplace(rank, connection.endpoint(), timeout, poller_).first->second;
  probe.note_answer(std::max(connection.last_heard(), connection.host_last_heard(now)));
  const ReachabilityProbe::Findings& found = probe.look(now);
  congested_ = std::max(congested_, found.congested);
  severely_congested_ = std::max(severely_congested_, found.severely_congested);
  const bool full = is_congested(now);
  // No excuse lasts for ever, except a full link that is seen to carry data, or has yet to be put to the test.
  const bool untested = full && probe.full_size_sent() < kDecisiveRun;
  if (std::max(owed, std::min(congested_, found.carried)) <= hopeless && !untested) return {owed, now};

  // What comes from the peer does not show that anything reaches it.
  const Time heard = probe.many_lost() && !full ? owed : std::max(owed, found.answered);

  // Some networks pass every probe and no strip. So while data is being lost, small answers are not enough. But a full
  // link explains the loss, and is burdened with large pings only now and then.
  const Time carried = std::max(owed, found.carried);
  const bool full_size =
      full ? carried < now - settings_.startup_timeout / 2 : call_timing_out || connection.timing_out();
  if ((full_size ? carried : heard) >= doubtful) {
    probe.pause();
    return {};
  }
  probe.proceed(full_size, now);
  due_ = std::min(due_, probe.due());

  // Time alone is not evidence, since this process may have been too starved to ask.
  const Time asked = found.began - timeout * 3 / 10;
  if (probe.full_size_sent() >= kManyFullSize && !full) return {std::max(carried, asked), now};
  const Time proven = proven_from(probe, now);
  return {std::max({heard, asked, proven == kNever ? now - timeout : Time()}), proven};
}

Time StallDetector::proven_from(const ReachabilityProbe& probe, Time now) const {
  if (is_congested(now)) return probe.start_of_run(now < severely_congested_ + memory() ? kLongestRun : kDecisiveRun);
  return probe.start_of_run(lost_ >= kFirstRuns ? std::min(probe.lost(), kFirstRun) : kFirstRun);
}

// When many peers are lost at once, pinging each at the full rate would only starve this machine. Behind a full link
// it takes a higher rate to be sure, and the many short series must not count against it.
Duration StallDetector::least_gap(Time now) const {
  const bool full = is_congested(now);
  const auto competes = [&](const auto& entry) { return entry.second.lost() > (full ? kLongRun : 0); };
  return settings_.failure_timeout / (full ? 800 : 200) *
         (1 + std::ranges::count_if(probes_, competes) / kSharingTheFullRate);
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
