// Shows which end of a cut of data is at fault. Heartbeats cannot, since they still pass. So each end sends full-size
// pings to a few hosts that have no part in the cut, and an end that reaches none of them is the one to evict.
#pragma once

#include <map>

#include "detector/reachability_probe.h"
#include "membership/membership.h"

namespace halyard {

class DataWitnesses {
 public:
  DataWitnesses(Duration failure_timeout, Poller& poller) : timeout_(failure_timeout), poller_(poller) {}

  Time due() const { return due_; }
  // Starts, continues or stops the pings as membership asks, and tells it if all are lost.
  void poll(Membership& membership, Time now);

 private:
  struct Witness {
    Witness(const Endpoint& endpoint, Duration timeout, Poller& poller) : probe(endpoint, machine, timeout, poller) {}

    MachineFindings machine;
    ReachabilityProbe probe;
  };

  Duration timeout_;
  Poller& poller_;
  std::map<Rank, Witness> witnesses_;
  Time due_ = kNever;
};

}  // namespace halyard
