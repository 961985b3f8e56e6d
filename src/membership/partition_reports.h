// Who cannot reach whom although both are alive, and the fixed rule that says which of the two must go.
#pragma once

#include <map>
#include <vector>

#include "membership/heartbeat_vector.h"

namespace halyard {

class PartitionReports {
 public:
  PartitionReports(const Timing& timing, const View& view, const JobClock& clock, const HeartbeatVector& roll)
      : timing_(timing), view_(view), clock_(clock), roll_(roll) {}

  void complain(Rank complainant, Rank respondent, Time now) { note(complainant, respondent, clock_.grain_of(now)); }
  void admit_no_majority(Rank rank, Time now) { complain(rank, rank, now); }

  // The one whose host hears no majority, then the one whose host is in dispute with more hosts, then the one whose
  // host has fewer living ranks, then the one on the later host. On one host, the one in dispute with more ranks there,
  // then the later rank.
  Rank loser(Rank one, Rank other, Time now) const;

  // Whether either of two hosts has lately missed the other.
  bool any_between(HostIndex one, HostIndex other) const {
    return disputes_.contains({true, std::min(one, other), std::max(one, other)});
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
  struct Dispute {
    Rank complainant;
    Rank respondent;
    Tick made;
  };

  void note(Rank complainant, Rank respondent, Tick made);
  bool both_alive(Rank one, Rank other, Time since) const;
  bool lacks_majority(HostIndex host, Time now) const;
  int count(bool among_hosts, uint32_t party, Time now) const;

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  const HeartbeatVector& roll_;
  std::map<Parties, Dispute> disputes_;
};

}  // namespace halyard
