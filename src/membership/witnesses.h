// Measures how much of the job this process can reach, to show which end of a broken pair of hosts is at fault.
//
// A host has only about a dozen peers. Early in a cut that takes seconds to spread, the host that is being cut off may
// have lost just one of them, and then looks no worse than that peer. So each end also probes a few dozen other hosts,
// its witnesses, until the pair is decided. A healthy job sends no such probes. Nor does a small one, where a
// host's peers are already much of the job.
#pragma once

#include <map>
#include <vector>

#include "membership/heartbeat_vector.h"
#include "membership/peer_table.h"

namespace halyard {

class Witnesses {
 public:
  Witnesses(const Timing& timing, const View& view, const PeerTable& peers, const HeartbeatVector& vector,
            Rank own_rank)
      : timing_(timing), view_(view), peers_(peers), vector_(vector), own_rank_(own_rank) {}

  // Chooses the witnesses when this process finds itself in a partial partition, and drops them when it is in none.
  void update(Time now);
  // The ranks to probe with each heartbeat.
  std::vector<Rank> ranks() const;
  void note_heard(Rank rank, Time now);
  // How many witnesses do not answer, leaving out those that nobody hears.
  int missed(Time now) const;

 private:
  void choose(Time now);

  const Timing& timing_;
  const View& view_;
  const PeerTable& peers_;
  const HeartbeatVector& vector_;
  Rank own_rank_;
  bool chosen_ = false;
  std::map<Rank, Time> heard_at_;  // of each witness, or else when it was chosen
};

}  // namespace halyard
