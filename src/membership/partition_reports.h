// Reports of partial partitions, in which two living parties cannot reach each other, and the rule for which to evict.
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
  void report_missed_witnesses(Rank rank, int missed, Time now) { note_witnesses({rank, missed, clock_.tick_of(now)}); }

  // Which of two ranks to evict, of which `one` is this process. Where a few hosts explain all the broken pairs, it is
  // the rank on one of those. In order, the loser is the one whose host has fallen silent, hears no majority, is in
  // clearly more broken pairs, misses clearly more witnesses, is in more pairs, has fewer living ranks, or has the
  // higher index. Two ranks of one host are compared by the broken pairs within that host, and then by index.
  Rank loser(Rank one, Rank other, Time now) const;

  // Whether either of two hosts has lately reported the other.
  bool any_between(HostIndex one, HostIndex other) const {
    return reports_.contains({true, std::min(one, other), std::max(one, other)});
  }
  // Whether the host has lately reported that it hears no majority, or that its data reaches nobody.
  bool lacks_quorum(HostIndex host, Time now) const;
  // In broken pairs, or as witnesses to a cut of data.
  bool has_lost_most_hosts(HostIndex host) const;
  // The ranks of other hosts that have lately reported this one.
  std::vector<Rank> accusers_of(Rank rank) const;
  // Of the hosts that are in a broken pair with this one, the one that has been heard most lately.
  std::optional<HostIndex> rival_of(HostIndex host) const;
  // Whether a rank of this host has lately reported another rank of the same host.
  bool any_within(HostIndex host) const;

  void merge(const Datagram& datagram, Time now);
  // Also remembers the pairs that have led to an eviction.
  void forget_old(Time now);
  void copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const;

 private:
  // A report's parties are two hosts, or two ranks of one host. A host that hears no majority is both parties.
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
    uint32_t evictions;  // on the two hosts, when it was made
  };

  struct MissedWitnesses {
    Rank reporter;
    int count;
    Tick made;
  };

  void note(Rank reporter, Rank target, Tick made);
  void note_witnesses(const MissedWitnesses& missed);
  int missed_by(HostIndex host) const { return witnesses_.contains(host) ? witnesses_.at(host).count : 0; }
  bool misses_clearly_more(HostIndex one, HostIndex other, int times) const;
  uint32_t evictions_on(const Parties& parties) const;
  void settle(const Parties& parties, const Report& report);
  bool both_alive(Rank one, Rank other, Time since) const;

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  const HeartbeatVector& vector_;
  std::map<Parties, Report> reports_;
  // Pairs of hosts that have led to an eviction, which ends their reports. When a cut spreads slowly, they show which
  // host the pairs have in common.
  std::map<Parties, Report> settled_;
  std::map<HostIndex, MissedWitnesses> witnesses_;  // each host's latest count
};

}  // namespace halyard
