// The lease that lets a process act as part of the job, and the proof that a failed process's lease has run out.
//
// Invariant: a process leaves the count of a majority only once it has stopped. It has stopped if it
// has exited, if it has said so, or if its lease has run out. A verdict alone changes no count, so the side of a cut
// that gives verdicts gains no majority by them.
//
// A lease runs from the last time that its holder was in touch, both ways, with a majority, and one that has run out is
// never renewed. Two majorities have a host in common. So if a majority has heard nothing from a process for the length
// of a lease, nor from any host that could have relayed for it, that process has stopped. That takes word of every
// host, so in a job that has a sample of voters, the silent count against the rest for good.
#pragma once

#include <map>
#include <vector>

#include "membership/heartbeat_vector.h"
#include "membership/peer_table.h"

namespace halyard {

class Lease {
 public:
  Lease(const Timing& timing, const View& view, const JobClock& clock, const PeerTable& peers, HeartbeatVector& vector)
      : timing_(timing), view_(view), clock_(clock), peers_(peers), vector_(vector) {}

  Time since() const { return since_; }
  Time until() const { return since_ + timing_.lease; }
  // Whether this process has lately been out of touch for so long that others may count on its lease running out.
  bool in_doubt(Time now) const { return doubt_until_ > since_ || now >= since_ + timing_.doubt_after; }

  // The time since the last renewal is unknown. Until a majority has been in touch again, the process must not act.
  void put_in_question(Time now) {
    questioned_at_ = now, doubt_until_ = std::max(doubt_until_, now + timing_.doubt_lasts);
  }
  bool is_in_question() const { return since_ < questioned_at_; }

  // Extends the lease as far as the evidence allows, and raises the alert if more is needed. `formed` is false while
  // a majority may not have started yet.
  void renew(bool formed, Time now);
  // The job has just started, or has been suspended as a whole. Every lease starts again.
  void restart(Time now) { since_ = restarted_at_ = now; }

  // The failed processes whose leases are now known to have run out.
  std::vector<Identity> find_expired(Time now);

 private:
  Time excused_until(const PeerState& peer) const;
  Time last_heard(Rank failed, Time now);
  Time start_of_silence(Time earliest, Time now) const;
  bool is_observed_by_hosts_heard(HostIndex host, Time since) const;

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  const PeerTable& peers_;
  HeartbeatVector& vector_;
  Time began_at_ = kNever;
  Time since_ = kLongAgo;
  Time restarted_at_ = kLongAgo;
  Time questioned_at_ = kLongAgo;
  Time doubt_until_ = kLongAgo;
  std::map<Identity, Time> failed_at_;  // when this process first looked at each that has not stopped
};

}  // namespace halyard
