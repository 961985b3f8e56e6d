// Decides whether a missing acknowledgement means that data cannot reach a peer. It does not if the peer is only short
// of processor time, or the network only congested. Reachability probes tell these cases apart.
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
  // `may_have_paused` is Membership::may_have_paused for that peer.
  Stall examine(const Backlog& backlog, bool may_have_paused, Time now);
  void forget(Rank rank);
  // Whether enough pings to that peer have connected, and then lost their full-size packet.
  bool loses_large_packets(const Backlog& backlog, Time now) const;
  Time congested_until() const { return congested_ + memory(); }

  Time due() const { return due_; }
  void on_timer(Time now);

 private:
  Time proven_from(const LossRun& run, const MachineFindings& machine, Time now) const;
  Duration least_gap(Time now) const;
  Duration memory() const { return thresholds::congestion_memory(settings_.failure_timeout); }
  bool is_congested(Time now) const { return now < congested_until(); }

  const Settings& settings_;
  Endpoint mine_;
  Poller& poller_;
  size_t max_sockets_;
  std::map<std::pair<HostIndex, uint32_t>, MachineFindings> machines_;  // by host and launcher
  std::map<Rank, ReachabilityProbe> probes_;                            // one for each backlog
  Time congested_ = kLongAgo;                                           // when any probe last found congestion
  Time severely_congested_ = kLongAgo;                                  // when any probe last found severe congestion
  int lost_ = 0;  // the sum of the probes' present runs of lost pings
  Time due_ = kNever;
};

}  // namespace halyard
