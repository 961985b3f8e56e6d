// The table of a link's timeouts. Each follows from the round-trip estimate and the loss estimate, and from nothing
// else.
#pragma once

#include "link/loss_estimator.h"
#include "link/rtt_estimator.h"

namespace halyard {

class Timeouts {
 public:
  Timeouts(const RttEstimator& rtt, const LossEstimator& loss) : rtt_(rtt), loss_(loss) {}

  // From sending a fragment to probing its path. `prompt` says that the peer was asked to answer at once.
  //
  // Without loss this is RFC 9002's probe timeout, which waits out the peer's acknowledgement delay. With loss, waiting
  // a time T costs each fragment about T times the loss rate, while the chance of a needless probe falls roughly as
  // 1/T. The sum is least when T is inversely proportional to the square root of the loss rate.
  Duration probe(bool prompt) const {
    const Duration without_loss = rtt_.probe_timeout() + (prompt ? kMaxReadDelay : kMaxAckDelay);
    if (!loss_.any()) return without_loss;
    const Duration above_minimum = rtt_.probe_timeout() - rtt_.minimum();
    const Duration scaled = std::chrono::duration_cast<Duration>(above_minimum * loss_.delay_factor());
    return std::min(rtt_.minimum() + std::max(scaled, kTimerGranularity), without_loss);
  }

  // From one unanswered probe to the next, after `timeouts` in a row. It doubles once the other paths are being probed.
  Duration backoff(int timeouts) const {
    const int doublings = std::clamp(timeouts - kTimeoutsToProbeAllPaths, 0, 12);
    return std::min(probe(true) * (1 << doublings), rtt_.ceiling());
  }

  // From sending a fragment to probing even though the transport reports progress or delivery. By then a held
  // acknowledgement should have come, so it has been lost, or the peer has refused the fragment.
  Duration overdue() const { return rtt_.probe_timeout() + 2 * kMaxAckDelay; }

  // On a path that can reorder frames, how much later than a fragment a probe must leave to prove its loss.
  Duration reordering() const { return rtt_.margin(); }

  // Round-trip samples are capped at this, so that one stall or retransmission does not delay the next probes much. A
  // lasting rise still takes the estimate up by more than half with each sample.
  Duration longest_sample() const { return std::max(rtt_.probe_timeout(), probe(false)); }

  // Between two readings of a path's counts of packets.
  Duration loss_sample() const { return kTimeoutsBetweenLossSamples * rtt_.probe_timeout(); }

 private:
  const RttEstimator& rtt_;
  const LossEstimator& loss_;
};

}  // namespace halyard
