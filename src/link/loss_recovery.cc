#include "link/loss_recovery.h"

#include "link/outbox.h"

namespace halyard {
namespace {

// While nothing is being lost, lateness means a busy peer, and asking after it would only add to the load.
constexpr Duration kCalmPatience = 12ms;
// Far machines that are short of processor time stall for many round trips, and each probe takes more of that time.
constexpr int kRoundTripsInAStall = 10;
constexpr Duration kQueuePatience = 8ms;
constexpr Duration kLeastPatience = 100us;
constexpr Duration kFirstEchoGuess = 1ms;
// Slow echoes mostly mean a peer that was computing. That is no reason to put off a first probe, which can wait for it.
constexpr Duration kMostSlack = 700us;
// The same goes for TCP's smoothed round trip, which counts the time that a peer took to read.
constexpr Duration kMostReadingTime = 200us;
constexpr Duration kLongestBackoff = 200ms;
constexpr Duration kMemoryOfLoss = 5s;
constexpr Duration kFirstWariness = 100ms;  // or each process would learn of a lossy network by stalling on it
constexpr int64_t kStrayRepairs = 2;
constexpr int kStrikesToJam = 5;  // the scouts have then had three chances
// By now even a held acknowledgement should have come.
constexpr Duration kAckOverdue = 2 * kAckDelay;

constexpr size_t kBytesPerHedgedByte = 16;
constexpr Duration kHedgeRegardless = 40ms;  // a path that is this late is more likely dead than the network full

}  // namespace

void LossRecovery::on_path_up(PathId path, bool reliable) {
  vigils_[path] = {.reliable = reliable};
  jammed_ = false;
}

void LossRecovery::on_path_down(PathId path) {
  resend(path, kNever, false, {});
  vigils_[path] = {};
}

void LossRecovery::on_sent(const Fragment& fragment, bool first_time, Time now) {
  Vigil& vigil = vigils_[fragment.path];
  vigil.asked = fragment.header.flags & Header::kAckNow;
  if (commons_.lossy_until == Time() && fragment.header.length > Outbox::kSmallPayload)
    commons_.lossy_until = now + kFirstWariness;
  // A path that is backing off has its timer; but one that was struck as a scout has none.
  if (vigil.strikes == 0 || vigil.check_at == kNever) schedule(vigil, now + patience(vigil, now));
  if (first_time)
    hedge_budget_ = std::min(kWindowBytes, hedge_budget_ + fragment.header.length / kBytesPerHedgedByte + 1);
}

void LossRecovery::hurry(Time now, Probe probe) {
  awaited_end_ = window_.end();
  for (const PathId path : choice_.up()) {
    Vigil& vigil = vigils_[path];
    if (window_.sent_on(path) == 0) continue;
    if (!std::exchange(vigil.asked, true)) probe(path);
    if (vigil.strikes == 0) schedule(vigil, now + patience(vigil, now));
  }
}

void LossRecovery::on_echo(PathId path, Time asked, Time now) {
  const Duration sample = now - asked;
  const bool first = echo_time_ == Duration::zero();
  echo_deviation_ = first ? sample / 4 : (3 * echo_deviation_ + std::chrono::abs(sample - echo_time_)) / 4;
  echo_time_ = first ? sample : (7 * echo_time_ + sample) / 8;
  least_echo_ = first ? sample : std::min(least_echo_, sample);

  Vigil& vigil = vigils_[path];
  if (std::exchange(vigil.strikes, 0) > 0) read_receipt(path, now);
  choice_.clear(path);
  jammed_ = false;
  if (window_.sent_on(path) > 0) {
    // On a path that reorders, the probe proves nothing about what left only just before it.
    resend(path, keeps_order(vigil, now) ? asked : std::min(asked, now - patience(vigil, now)), false, now);
    schedule(vigil, now + patience(vigil, now));
  }

  for (const PathId other : choice_.up()) {
    if (vigils_[other].strikes < 2 || vigils_[other].first_strike >= asked) continue;
    choice_.suspect(other, now);
    resend(other, asked, true, now);
  }
}

void LossRecovery::on_needless_copy(Time now) { commons_.reordering_until = now + kMemoryOfLoss; }

void LossRecovery::on_timer(Time now, Probe probe) {
  due_ = kNever;
  for (const PathId path : choice_.up()) {
    if (vigils_[path].check_at <= now) check(path, now, probe);
    due_ = std::min(due_, vigils_[path].check_at);
  }
}

bool LossRecovery::all_stuck(Time since) const {
  for (const PathId path : choice_.up()) {
    const Vigil& vigil = vigils_[path];
    if (!(vigil.strikes > 0 && vigil.first_strike <= since && vigil.receipt.in_flight)) return false;
  }
  return true;
}

Duration LossRecovery::patience(const Vigil& vigil, Time now) const {
  if (!vigil.reliable) {
    if (echo_time_ == Duration::zero()) return kFirstEchoGuess;
    const Duration usual = std::clamp(echo_time_ + 2 * echo_deviation_, kLeastPatience, kLongestBackoff);
    return vigil.strikes == 0 && keeps_order(vigil, now) ? std::min(usual, least_echo_ + kMostSlack) : usual;
  }
  const Duration round_trip = std::min(vigil.receipt.round_trip, kLongestBackoff);
  if (now >= commons_.lossy_until) {
    const bool leisurely = !vigil.receipt.near() && vigil.strikes == 0 && !awaited();
    const Duration stall = leisurely ? std::min(kRoundTripsInAStall * round_trip, kAckOverdue) : 0s;
    return std::max({kCalmPatience, 2 * round_trip, stall});
  }
  // Across a slow network, strips queue behind each other, and an early probe only joins the queue.
  if (round_trip > 1ms && !vigil.receipt.near()) return std::max(kQueuePatience, 2 * round_trip);
  return std::clamp(round_trip + round_trip / 4, kLeastPatience, 2 * vigil.receipt.least_round_trip + kMostReadingTime);
}

void LossRecovery::check(PathId path, Time now, Probe probe) {
  Vigil& vigil = vigils_[path];
  vigil.check_at = kNever;
  if (choice_.is_suspect(path)) {  // until it echoes, or is closed
    read_receipt(path, now);
    return strike(path, now, probe);
  }
  if (window_.sent_on(path) == 0) {
    vigil.strikes = 0;
    return;
  }

  const Time oldest = oldest_sent(path, {});
  if (oldest > vigil.first_strike) vigil.strikes = 0;
  const Time overdue = oldest + kAckOverdue + 2 * vigil.receipt.round_trip;
  const Time doubtful = awaited() ? oldest : oldest_sent(path, vigil.delivered_before);
  const Time late = doubtful == kNever ? overdue : std::min(overdue, doubtful + patience(vigil, now));
  if (now < late) return schedule(vigil, late);

  const bool moving = read_receipt(path, now);
  if (vigil.reliable && vigil.receipt.delivered) {
    vigil.delivered_before = now;
    if (!awaited() && now < overdue) return schedule(vigil, overdue);
  }
  if (moving && vigil.reliable) {
    vigil.strikes = 0;
    // On a full network that loses nothing, a probe would only lengthen the queue that the fragment is in.
    // The last look may have been long ago, so it matters when the path moved.
    const Duration left = patience(vigil, now) - vigil.receipt.silence;
    if (now >= commons_.lossy_until && now < overdue && !awaited() && left > 0s) return schedule(vigil, now + left);
  }
  strike(path, now, probe);
}

void LossRecovery::strike(PathId path, Time now, Probe probe) {
  Vigil& vigil = vigils_[path];
  if (++vigil.strikes == 1) vigil.first_strike = now;
  const bool scout = vigil.strikes >= 2 && window_.sent_on(path) > 0;
  jammed_ |= scout && vigil.strikes == kStrikesToJam && vigil.receipt.repairing && !choice_.is_suspect(path);
  for (const PathId each : choice_.up()) {
    if (each != path && !scout) continue;
    probe(each);
    Vigil& scouted = vigils_[each];
    if (each == path || vigil.strikes < 4) continue;
    // The scouts are not coming back either.
    if (scouted.strikes == 0) scouted.first_strike = now;
    scouted.strikes = std::max(scouted.strikes, 1);
    read_receipt(each, now);
  }
  const int doublings = std::clamp(vigil.strikes - 2, 0, 12);
  schedule(vigil, now + std::min(patience(vigil, now) * (1 << doublings), kLongestBackoff));
}

// True if bytes have arrived since the last look.
bool LossRecovery::read_receipt(PathId path, Time now) {
  const Receipt before = std::exchange(vigils_[path].receipt, carrier_.receipt(path));
  const Receipt& after = vigils_[path].receipt;
  commons_.repairs += static_cast<int64_t>(after.repairs - before.repairs);
  if (commons_.repairs > commons_.most_repairs) {
    commons_.most_repairs = commons_.repairs;
    if (commons_.repairs > kStrayRepairs) commons_.lossy_until = std::max(commons_.lossy_until, now + kMemoryOfLoss);
  }
  return after.progress != before.progress;
}

Time LossRecovery::oldest_sent(PathId path, Time not_before) const {
  Time oldest = kNever;
  for (Sequence at = window_.begin(); at != window_.end(); ++at) {
    const Fragment& fragment = window_[at];
    if (fragment.state == Fragment::State::kSent && fragment.path == path && fragment.sent >= not_before)
      oldest = std::min(oldest, fragment.sent);
  }
  return oldest;
}

void LossRecovery::resend(PathId path, Time sent_before, bool hedge, Time now) {
  for (Sequence at = window_.begin(); at != window_.end() && window_.sent_on(path) > 0; ++at) {
    Fragment& fragment = window_[at];
    if (fragment.state != Fragment::State::kSent || fragment.path != path || fragment.sent >= sent_before) continue;
    if (hedge) {
      if (fragment.header.length > hedge_budget_ && now - vigils_[path].first_strike < kHedgeRegardless) return;
      hedge_budget_ -= std::min<size_t>(hedge_budget_, fragment.header.length);
      commons_.counters.hedges.add();
    }
    window_.mark_due(fragment);
  }
}

void LossRecovery::schedule(Vigil& vigil, Time when) {
  vigil.check_at = std::min(vigil.check_at, when);
  due_ = std::min(due_, when);
}

}  // namespace halyard
