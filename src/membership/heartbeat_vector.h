// The heartbeat vector: when any process last heard from each host, and from each rank that is being probed indirectly.
//
// It is gossiped only during an alert, which any process raises for the whole job when it suspects a peer.
#pragma once

#include <map>
#include <vector>

#include "membership/job_clock.h"
#include "membership/thresholds.h"
#include "membership/view.h"

namespace halyard {

class HeartbeatVector {
 public:
  HeartbeatVector(const Timing& timing, const View& view, const JobClock& clock, Rank own_rank);

  bool alerted(Time now) const { return clock_.stamp(now) < alert_until_; }
  Duration alert_until() const { return alert_until_; }
  void raise_alert(Duration until, Time now);
  // For how long this process has been running during the present alert, and so collecting the vector.
  Duration listened(Time now) const { return alerted(now) ? now - listening_since_ : Duration::zero(); }
  // Takes `gap` off that time, because this process did not run or its job clock jumped.
  void discount(Duration gap, Time now) { listening_since_ = std::min(listening_since_ + gap, now); }

  // Whether some process has found a congested link. Packets lost there and packets lost in a short pause could
  // together look like a cut, so the rules for eviction are stricter meanwhile.
  bool congested(Time now) const { return clock_.stamp(now) < congested_until_; }
  Duration congested_until() const { return congested_until_; }
  void note_congestion(Duration until) { congested_until_ = std::max(congested_until_, until); }

  // Records that `rank` was alive at `stamp` on the job's clock.
  void note_alive(Rank rank, Duration stamp);
  void probe_indirectly(Rank rank, Time now);

  Time host_alive(HostIndex host) const { return clock_.start_of(hosts_[host]); }
  Time rank_alive(Rank rank) const;  // known only while the rank is being probed indirectly
  // Whether the hosts heard from since that time, with this one, hold more than half of the living ranks.
  bool quorum_since(Time since) const;
  // Whether nobody has heard from the host for a while, though a majority has been heard. If this process hears nothing
  // itself, no host has fallen silent.
  bool has_fallen_silent(HostIndex host, Time now) const {
    const Time overdue = host_alive(host) + timing_.round_trip;
    return overdue <= now && quorum_since(overdue);  // this process's own host may be a majority by itself
  }

  void merge(const Datagram& datagram);
  void forget_old(Time now);
  // Appends to the last datagram, and to copies of `blank` as each fills.
  void copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const;

 private:
  struct ProbedRank {
    Tick asked = kNeverHeard;
    Tick alive = kNeverHeard;
  };

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  Rank own_rank_;
  Duration alert_until_{};
  Duration congested_until_{};
  Time listening_since_;
  std::vector<Tick> hosts_;
  std::map<Rank, ProbedRank> probed_;
};

}  // namespace halyard
