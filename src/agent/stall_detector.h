// Whether a fragment that is not being acknowledged is a sign of a cut. It is not if the peer is only starved, or the
// network only full, and pings tell which.
#pragma once

#include <map>

#include "agent/connection.h"
#include "detector/reachability_probe.h"
#include "membership/stall.h"

namespace halyard {

class StallDetector {
 public:
  StallDetector(const Settings& settings, HostIndex own_host, Poller& poller, size_t max_sockets)
      : settings_(settings), own_host_(own_host), poller_(poller), max_sockets_(max_sockets) {}

  // For each review of a connection whose peer has `owed` an acknowledgement since then, or kNever.
  Stall examine(const Connection& connection, Time owed, bool call_timing_out, Time now);
  void forget(Rank rank) { probes_.erase(rank); }
  Time congested_until() const { return congested_ + memory(); }

  Time due() const { return due_; }
  void on_timer(Time now);

 private:
  Time proven_from(const ReachabilityProbe& probe, Time now) const;
  Duration least_gap(Time now) const;
  Duration memory() const { return 5 * settings_.failure_timeout; }
  bool is_congested(Time now) const { return now < congested_until(); }

  const Settings& settings_;
  HostIndex own_host_;
  Poller& poller_;
  size_t max_sockets_;
  std::map<Rank, ReachabilityProbe> probes_;  // each lasts as long as its peer's oldest fragment is stuck
  Time congested_{};                          // the latest that any has found
  Time severely_congested_{};                 // the same
  int lost_ = 0;                              // the sum of their runs of lost pings
  Time due_ = kNever;
};

}  // namespace halyard
