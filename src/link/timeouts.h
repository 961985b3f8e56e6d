// The table of a link's timeouts. Each follows from the round-trip estimate and the loss estimate.
#pragma once

#include <cmath>

#include "link/loss_estimator.h"
#include "link/rtt_estimator.h"

namespace halyard {

class Timeouts {
 public:
  // `reliable` says that the transport acknowledges what it delivers, as TCP does.
  Timeouts(const RttEstimator& rtt, const LossEstimator& loss, double packets_per_fragment, bool reliable)
      : rtt_(rtt), loss_(loss), packets_per_fragment_(packets_per_fragment), reliable_(reliable) {}

  // From sending a fragment to probing its path. `prompt` says that the peer was asked to answer at once.
  // Without loss, lateness means a held acknowledgement or a busy peer, and a probe would only add to the load. Under
  // loss it is worth some needless probes to repair a loss sooner.
  Duration probe(bool prompt) const {
    if (!loss_.any()) return rtt_.upper_bound() + (prompt ? kMaxReadDelay : kMaxAckDelay);
    const double commonness = std::min(loss_.rate() * packets_per_fragment_ / kCommonLossShare, 1.0);
    const bool ack_is_held = !prompt && packets_per_fragment_ < kPacketsForPromptAck;
    const Duration late = rtt_.upper_bound(std::lerp(kDeviationsUnderLoss, kDeviationsUnderCommonLoss, commonness)) +
                          (ack_is_held ? kSpareRoundTripsUnderLoss : 0) * rtt_.minimum();
    // A round trip that is longer than any peer takes to read is a queue, which an early probe would only join.
    if (!reliable_ || rtt_.minimum() > kNearRoundTrip || rtt_.smoothed() > kMaxReadDelay) return late;
    return std::min(late, std::max(kNearProbeTimeout, rtt_.smoothed() / kNearProbesPerRoundTrip));
  }

  // The same for a strip, in an exchange with a step every `pace`. If the next step is soon, it brings the
  // acknowledgement or shows the loss, and the probes of every slow step would cost more than they saved.
  Duration probe_in_turn(Duration pace) const {
    const Duration usual = probe(false);
    if (!reliable_ || rtt_.minimum() <= kNearRoundTrip || pace > kTimeoutsForASlowStep * usual) return usual;
    return std::clamp(kStepsBeforeProbe * pace, usual, std::max(usual, kMaxAckDelay));
  }

  // From one unanswered probe to the next, after `timeouts` in a row. It doubles once the other paths are being probed.
  Duration backoff(int timeouts) const {
    const int doublings = std::clamp(timeouts - kTimeoutsToProbeAllPaths, 0, 12);
    return std::min(probe(true) * (1 << doublings), rtt_.ceiling());
  }

  // From sending a fragment to probing even though the transport reports progress or delivery. By then a held
  // acknowledgement should have come, so it has been lost, or the peer has refused the fragment.
  Duration overdue() const { return rtt_.upper_bound() + 2 * kMaxAckDelay; }

  // On a path that can reorder frames, how much later than a fragment a probe must leave to prove its loss.
  Duration reordering() const { return rtt_.upper_bound() - rtt_.smoothed(); }

  // Round-trip samples are capped at this, so that one stall or retransmission does not delay the next probes much. A
  // lasting rise still takes the estimate up by more than half with each sample.
  Duration longest_sample() const { return std::max(rtt_.upper_bound(), probe(false)); }

  // Between two readings of a path's counts of packets.
  Duration loss_sample() const {
    return std::max(kTimeoutsBetweenLossSamples * rtt_.upper_bound(), loss_.any() ? 0s : kCleanSamplePeriod);
  }

 private:
  const RttEstimator& rtt_;
  const LossEstimator& loss_;
  double packets_per_fragment_;
  bool reliable_;
};

}  // namespace halyard
