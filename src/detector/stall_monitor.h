// Runs the stall detector on the failure detector's thread, and tells membership what it finds.
//
// A verdict on a cut of data needs a count of lost probes. The agent's thread competes with the program for a core and
// for its lock, and on an overloaded machine could not send that many in 3 s.
#pragma once

#include <set>
#include <vector>

#include "detector/data_witnesses.h"
#include "detector/size_comparison.h"
#include "detector/stall_detector.h"
#include "membership/membership.h"

namespace halyard {

class StallMonitor {
 public:
  StallMonitor(const Settings& settings, const Endpoint& mine);

  // Readable when a probe has connected.
  int descriptor() const { return poller_.descriptor().get(); }
  Time due() const { return std::min({review_at_, detector_.due(), sizes_.due(), witnesses_.due()}); }

  // The agent's complete list, which replaces the last.
  void set_backlogs(std::vector<Backlog> backlogs, Time now);
  void poll(Membership& membership);
  // Frames from such a peer do not show that anything reaches it.
  bool is_stalled(Identity peer) const { return stalled_.contains(peer); }
  // The first peer that was found to get only small packets, or kNoRank.
  Rank mtu_mismatch() const { return mtu_mismatch_; }
  // All such peers, as of the latest review.
  const std::vector<Rank>& losing_large_packets() const { return losing_large_packets_; }

 private:
  void review(Membership& membership, Time now);

  Duration failure_timeout_;
  Poller poller_;
  StallDetector detector_;
  SizeComparison sizes_;
  DataWitnesses witnesses_{failure_timeout_, poller_};
  std::vector<Backlog> backlogs_;
  std::set<Identity> stalled_;
  Rank mtu_mismatch_ = kNoRank;
  std::vector<Rank> losing_large_packets_;
  Time review_at_ = kNever;
};

}  // namespace halyard
