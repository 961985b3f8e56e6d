#include "link/loss_recovery.h"

#include "link/send_queue.h"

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
  timers_[path] = {.reliable = reliable};
  stalled_ = false;
}

void LossRecovery::on_path_down(PathId path) {
  resend(path, kNever, false, {});
  timers_[path] = {};
}

void LossRecovery::on_sent(const Fragment& fragment, bool first_time, Time now) {
  LossTimer& timer = timers_[fragment.path];
  timer.asked = fragment.header.flags & Header::kAckNow;
  if (shared_.lossy_until == Time() && fragment.header.length > SendQueue::kSmallPayload)
    shared_.lossy_until = now + kFirstWariness;
  // A path that is backing off has its timer; but one that was struck as a scout has none.
  if (timer.timeouts == 0 || timer.check_at == kNever) schedule(timer, now + probe_timeout(timer, now));
  if (first_time)
    hedge_budget_ = std::min(kWindowBytes, hedge_budget_ + fragment.header.length / kBytesPerHedgedByte + 1);
}

void LossRecovery::start_flush(Time now, Probe probe) {
  awaited_end_ = window_.end();
  for (const PathId path : selector_.up()) {
    LossTimer& timer = timers_[path];
    if (window_.sent_on(path) == 0) continue;
    if (!std::exchange(timer.asked, true)) probe(path);
    if (timer.timeouts == 0) schedule(timer, now + probe_timeout(timer, now));
  }
}

void LossRecovery::on_probe_ack(PathId path, Time asked, Time now) {
  const Duration sample = now - asked;
  const bool first = echo_time_ == Duration::zero();
  echo_deviation_ = first ? sample / 4 : (3 * echo_deviation_ + std::chrono::abs(sample - echo_time_)) / 4;
  echo_time_ = first ? sample : (7 * echo_time_ + sample) / 8;
  least_echo_ = first ? sample : std::min(least_echo_, sample);

  LossTimer& timer = timers_[path];
  if (std::exchange(timer.timeouts, 0) > 0) read_stats(path, now);
  selector_.clear(path);
  stalled_ = false;
  if (window_.sent_on(path) > 0) {
    // On a path that reorders, the probe proves nothing about what left only just before it.
    resend(path, keeps_order(timer, now) ? asked : std::min(asked, now - probe_timeout(timer, now)), false, now);
    schedule(timer, now + probe_timeout(timer, now));
  }

  for (const PathId other : selector_.up()) {
    if (timers_[other].timeouts < 2 || timers_[other].first_timeout >= asked) continue;
    selector_.suspect(other, now);
    resend(other, asked, true, now);
  }
}

void LossRecovery::on_needless_copy(Time now) { shared_.reordering_until = now + kMemoryOfLoss; }

void LossRecovery::on_timer(Time now, Probe probe) {
  due_ = kNever;
  for (const PathId path : selector_.up()) {
    if (timers_[path].check_at <= now) check(path, now, probe);
    due_ = std::min(due_, timers_[path].check_at);
  }
}

bool LossRecovery::all_stuck(Time since) const {
  for (const PathId path : selector_.up()) {
    const LossTimer& timer = timers_[path];
    if (!(timer.timeouts > 0 && timer.first_timeout <= since && timer.stats.in_flight)) return false;
  }
  return true;
}

Duration LossRecovery::probe_timeout(const LossTimer& timer, Time now) const {
  if (!timer.reliable) {
    if (echo_time_ == Duration::zero()) return kFirstEchoGuess;
    const Duration usual = std::clamp(echo_time_ + 2 * echo_deviation_, kLeastPatience, kLongestBackoff);
    return timer.timeouts == 0 && keeps_order(timer, now) ? std::min(usual, least_echo_ + kMostSlack) : usual;
  }
  const Duration round_trip = std::min(timer.stats.round_trip, kLongestBackoff);
  if (now >= shared_.lossy_until) {
    const bool leisurely = !timer.stats.near() && timer.timeouts == 0 && !awaited();
    const Duration stall = leisurely ? std::min(kRoundTripsInAStall * round_trip, kAckOverdue) : 0s;
    return std::max({kCalmPatience, 2 * round_trip, stall});
  }
  // Across a slow network, strips queue behind each other, and an early probe only joins the queue.
  if (round_trip > 1ms && !timer.stats.near()) return std::max(kQueuePatience, 2 * round_trip);
  return std::clamp(round_trip + round_trip / 4, kLeastPatience, 2 * timer.stats.least_round_trip + kMostReadingTime);
}

void LossRecovery::check(PathId path, Time now, Probe probe) {
  LossTimer& timer = timers_[path];
  timer.check_at = kNever;
  if (selector_.is_suspect(path)) {  // until it echoes, or is closed
    read_stats(path, now);
    return on_timeout(path, now, probe);
  }
  if (window_.sent_on(path) == 0) {
    timer.timeouts = 0;
    return;
  }

  const Time oldest = oldest_sent(path, {});
  if (oldest > timer.first_timeout) timer.timeouts = 0;
  const Time overdue = oldest + kAckOverdue + 2 * timer.stats.round_trip;
  const Time doubtful = awaited() ? oldest : oldest_sent(path, timer.delivered_before);
  const Time late = doubtful == kNever ? overdue : std::min(overdue, doubtful + probe_timeout(timer, now));
  if (now < late) return schedule(timer, late);

  const bool moving = read_stats(path, now);
  if (timer.reliable && timer.stats.delivered) {
    timer.delivered_before = now;
    if (!awaited() && now < overdue) return schedule(timer, overdue);
  }
  if (moving && timer.reliable) {
    timer.timeouts = 0;
    // On a full network that loses nothing, a probe would only lengthen the queue that the fragment is in.
    // The last look may have been long ago, so it matters when the path moved.
    const Duration left = probe_timeout(timer, now) - timer.stats.silence;
    if (now >= shared_.lossy_until && now < overdue && !awaited() && left > 0s) return schedule(timer, now + left);
  }
  on_timeout(path, now, probe);
}

void LossRecovery::on_timeout(PathId path, Time now, Probe probe) {
  LossTimer& timer = timers_[path];
  if (++timer.timeouts == 1) timer.first_timeout = now;
  const bool scout = timer.timeouts >= 2 && window_.sent_on(path) > 0;
  stalled_ |= scout && timer.timeouts == kStrikesToJam && timer.stats.retransmitting && !selector_.is_suspect(path);
  for (const PathId each : selector_.up()) {
    if (each != path && !scout) continue;
    probe(each);
    LossTimer& scouted = timers_[each];
    if (each == path || timer.timeouts < 4) continue;
    // The scouts are not coming back either.
    if (scouted.timeouts == 0) scouted.first_timeout = now;
    scouted.timeouts = std::max(scouted.timeouts, 1);
    read_stats(each, now);
  }
  const int doublings = std::clamp(timer.timeouts - 2, 0, 12);
  schedule(timer, now + std::min(probe_timeout(timer, now) * (1 << doublings), kLongestBackoff));
}

// True if bytes have arrived since the last look.
bool LossRecovery::read_stats(PathId path, Time now) {
  const PathStats before = std::exchange(timers_[path].stats, transport_.stats(path));
  const PathStats& after = timers_[path].stats;
  shared_.retransmissions += static_cast<int64_t>(after.retransmissions - before.retransmissions);
  if (shared_.retransmissions > shared_.most_repairs) {
    shared_.most_repairs = shared_.retransmissions;
    if (shared_.retransmissions > kStrayRepairs)
      shared_.lossy_until = std::max(shared_.lossy_until, now + kMemoryOfLoss);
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
      if (fragment.header.length > hedge_budget_ && now - timers_[path].first_timeout < kHedgeRegardless) return;
      hedge_budget_ -= std::min<size_t>(hedge_budget_, fragment.header.length);
      shared_.counters.hedges.add();
    }
    window_.mark_due(fragment);
  }
}

void LossRecovery::schedule(LossTimer& timer, Time when) {
  timer.check_at = std::min(timer.check_at, when);
  due_ = std::min(due_, when);
}

}  // namespace halyard
