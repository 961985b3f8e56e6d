// Who cannot reach whom although both are alive, and the fixed rule that says which of the two must go.
#pragma once

#include <map>
#include <vector>

#include "membership/heartbeat_vector.h"

namespace halyard {

class PartitionReports {
 public:
  PartitionReports(const Timing& timing, const View& view, const JobClock& clock, const HeartbeatVector& vector)
      : timing_(timing), view_(view), clock_(clock), vector_(vector) {}

  void report_unreachable(Rank reporter, Rank target, Time now) { note(reporter, target, clock_.tick_of(now)); }
  void report_no_quorum(Rank rank, Time now) { report_unreachable(rank, rank, now); }

  // The one whose host hears no majority, then the one whose host is in dispute with more hosts, then the one whose
  // host has fewer living ranks, then the one on the later host. On one host, the one in dispute with more ranks there,
  // then the later rank.
  Rank loser(Rank one, Rank other, Time now) const;

  // Whether either of two hosts has lately missed the other.
  bool any_between(HostIndex one, HostIndex other) const {
    return reports_.contains({true, std::min(one, other), std::max(one, other)});
  }
  // Whether a rank of this host has lately missed another there.
  bool any_within(HostIndex host) const;

  void merge(const Datagram& datagram, Time now);
  void forget_old(Time now);
  void copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const;

 private:
  // The parties to a dispute are two hosts, or two ranks of one host. A host with no majority is both.
  struct Parties {
    bool are_hosts;
    uint32_t lower;
    uint32_t higher;

    auto operator<=>(const Parties&) const = default;
  };
  struct Report {
    Rank reporter;
    Rank target;
    Tick made;
  };

  void note(Rank reporter, Rank target, Tick made);
  bool both_alive(Rank one, Rank other, Time since) const;
  bool lacks_quorum(HostIndex host, Time now) const;

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  const HeartbeatVector& vector_;
  std::map<Parties, Report> reports_;
};

}  // namespace halyard
