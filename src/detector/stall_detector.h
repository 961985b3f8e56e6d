// Whether a fragment that is not being acknowledged is a sign of a cut. It is not if the peer is only starved, or the
// network only full, and pings tell which.
#pragma once

#include <map>

#include "base/settings.h"
#include "detector/backlog.h"
#include "detector/reachability_probe.h"
#include "membership/stall.h"

namespace halyard {

class StallDetector {
 public:
  StallDetector(const Settings& settings, const Endpoint& mine, Poller& poller, size_t max_sockets)
      : settings_(settings), mine_(mine), poller_(poller), max_sockets_(max_sockets) {}

  // Called about ten times a second for each backlog. Starts or stops the pings to that peer.
  Stall examine(const Backlog& backlog, Time now);
  void forget(Rank rank) { probes_.erase(rank); }
  Time congested_until() const { return congested_ + memory(); }

  Time due() const { return due_; }
  void on_timer(Time now);

 private:
  Time proven_from(const ReachabilityProbe& probe, Time now) const;
  Duration least_gap(Time now) const;
  Duration memory() const { return thresholds::congestion_memory(settings_.failure_timeout); }
  bool is_congested(Time now) const { return now < congested_until(); }

  const Settings& settings_;
  Endpoint mine_;
  Poller& poller_;
  size_t max_sockets_;
  std::map<Rank, ReachabilityProbe> probes_;  // each lasts as long as its peer's oldest fragment is stuck
  Time congested_{};                          // the latest that any has found
  Time severely_congested_{};                 // the same
  int lost_ = 0;                              // the sum of their runs of lost pings
  Time due_ = kNever;
};

}  // namespace halyard
