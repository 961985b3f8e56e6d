// Decides from the hosts' load reports whether one of them should be moved to a spare. It has no I/O and no clock.
//
// In a lock-step job the others wait for a host that has more work just as they wait for one with a slow machine. So a
// host is moved only if it holds the job back and its machine also delivers less than the others' do.
#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "base/ids.h"
#include "launcher/slow_hosts/host_load.h"
#include "launcher/slow_hosts/thresholds.h"

namespace halyard::launcher::slow_hosts {

// How fast the machine runs the ranks' work, in the unit of HostLoad::speed. It does not depend on how much work that
// is.
double delivered_speed(const HostLoad& load, uint32_t typical_cores);

// Of a sample of the hosts, which must not be empty.
TypicalLoad typical_load(const std::map<HostIndex, HostLoad>& loads);
// Whether the machine is slow enough to be replaced, if its host also holds the job back.
bool is_slow_machine(const HostLoad& load, const TypicalLoad& typical);

class Policy {
 public:
  struct Finding {
    HostIndex host;
    double relative_speed;  // of its machine, against a typical one
  };

  // Takes one window's reports, which include those of all slow machines, and the number of spares that could replace
  // one. Returns the slowest of the hosts that are due to be moved.
  std::optional<Finding> review(const std::map<HostIndex, HostLoad>& loads, const TypicalLoad& typical, size_t spares,
                                Time now);
  // The host has been moved.
  void note_move(HostIndex host, Time now);
  // The index has passed to another machine.
  void forget_windows(HostIndex host) { hosts_[host].slow.reset(); }

 private:
  struct History {
    std::bitset<kRecentWindows> slow;  // the latest window is bit 0
    Duration backoff = kFirstBackoff;
    Time movable_from{};
  };

  std::map<HostIndex, History> hosts_;
  Time next_move_at_{};
};

}  // namespace halyard::launcher::slow_hosts
