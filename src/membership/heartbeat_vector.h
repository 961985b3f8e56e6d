// The notes that processes compare: when anybody last heard from each host, and from each rank that somebody misses.
//
// They travel only during an alarm, which any suspicion raises for the whole job.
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
  // For how long this process has been listening to the present alarm.
  Duration listened(Time now) const { return alerted(now) ? now - listening_since_ : Duration::zero(); }
  // This process was not listening for a while, or its clock has jumped.
  void discount(Duration gap, Time now) { listening_since_ = std::min(listening_since_ + gap, now); }

  // Some link of the job's is full, so what it loses and what a pause loses may add up to look like a cut.
  bool congested(Time now) const { return clock_.stamp(now) < congested_until_; }
  Duration congested_until() const { return congested_until_; }
  void note_congestion(Duration until) { congested_until_ = std::max(congested_until_, until); }

  // `rank` was alive at `stamp`.
  void note_alive(Rank rank, Duration stamp);
  void probe_indirectly(Rank rank, Time now);

  Time host_alive(HostIndex host) const { return clock_.start_of(hosts_[host]); }
  Time rank_alive(Rank rank) const;  // known only for a rank that is inquired after
  // Whether the hosts heard from since then hold more than half of the living ranks. A host cannot be split.
  bool quorum_since(Time since) const;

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
