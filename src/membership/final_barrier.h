// A fallback for the barrier in halyard_finalize, for a job in which some pair of hosts cannot reach each other.
//
// That barrier runs over TCP on a fixed tree. Evicting one end of a broken tree edge would fail a job whose work is
// done. So the ranks gossip their arrivals instead, each as an epoch broadcast on a topic of its own. A healthy job
// sends none of these.
#pragma once

#include "base/digest.h"
#include "membership/view.h"

namespace halyard {

class FinalBarrier {
 public:
  explicit FinalBarrier(View& view) : view_(view) {}

  // Called by a process that is in halyard_finalize. `blocked` says that it cannot reach a peer. Gossips its arrival if
  // any process is blocked, and returns whether every rank has arrived.
  bool advance(Identity self, bool blocked) {
    if (blocked || view_.round_of(kWanted) > 0) {
      view_.add(EpochBroadcast{kWanted, 1, self});
      view_.add(EpochBroadcast{topic_of(self.rank), 1, self});
    }
    if (view_.round_of(kWanted) == 0 || view_.living_count() < view_.size()) return false;
    for (Rank rank = 0; rank < view_.size(); ++rank)
      if (view_.round_of(topic_of(rank)) == 0) return false;
    return true;
  }

 private:
  static constexpr uint64_t kWanted = 0x66696e616c697a65;  // a topic; those of groups are hashes

  static uint64_t topic_of(Rank rank) { return mix(kWanted, rank); }

  View& view_;
};

}  // namespace halyard
