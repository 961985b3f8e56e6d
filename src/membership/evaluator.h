// Turns silence into suspicion, and suspicion into verdicts, once the roll bears it out.
#pragma once

#include <optional>
#include <vector>

#include "membership/partition_reports.h"
#include "membership/peer_table.h"

namespace halyard {

class Evaluator {
 public:
  Evaluator(const Timing& timing, const View& view, const JobClock& clock, PeerTable& edges, HeartbeatVector& roll,
            PartitionReports& disputes, Rank own_rank)
      : timing_(timing),
        view_(view),
        clock_(clock),
        edges_(edges),
        roll_(roll),
        disputes_(disputes),
        own_rank_(own_rank) {}

  // Looks over every edge, raising the alarm and asking after the peers that it misses.
  void suspect(Time now);
  // The verdicts that are due, and the grounds of those that end disputes. One may name this process.
  struct Ruling {
    std::vector<Verdict> verdicts;
    std::vector<Eviction> evictions;
  };
  Ruling rule(Time now) const;

  // Whether an edge has been in trouble for at least this long.
  bool troubled_for(Duration span, Time now) const;
  // If a roll call has found no majority alive within `span`, one of the ranks that it missed.
  std::optional<Identity> stranded(Duration span, Time now) const;

 private:
  Time stalled_since(const PeerState& edge, Time now) const;
  Time trouble_since(const PeerState& edge, Time now) const;
  Time last_alive(const PeerState& edge) const { return std::max(edge.heard_at, roll_.rank_alive(edge.peer.rank)); }
  void pursue(PeerState& edge, Time since, Time now);
  void follow_absences(const PeerState& edge, Suspicion& suspicion) const;

  Time answerable_from(Time last_word) const { return last_word + timing_.suspect_after + timing_.round_trip; }
  bool majority_has_answered(Time last_word) const;
  bool host_vouches(Rank rank, Time last_word) const;
  bool host_is_silent(const PeerState& edge, Time now) const;
  bool rank_is_silent(const PeerState& edge, Time now) const;
  bool is_deadlocked(const PeerState& edge, Time now) const;

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  PeerTable& edges_;
  HeartbeatVector& roll_;
  PartitionReports& disputes_;
  Rank own_rank_;
  Time majority_since_ = kNever;  // without a break
};

}  // namespace halyard
