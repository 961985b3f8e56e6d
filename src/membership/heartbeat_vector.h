// The heartbeat vector: when any process last heard from each voter, and from each other host or rank that some process
// has asked about. So its size follows the number of suspects, and not that of the hosts.
//
// It is gossiped only during an alert, which any process raises for the whole job when it suspects a peer.
#pragma once

#include <map>
#include <vector>

#include "base/function_ref.h"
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
  // The part of that time until anybody last raised the alert.
  Duration raised_for(Time now) const { return listened(now) - (clock_.stamp(now) + timing_.alert - alert_until_); }
  // From now on the observers stand for the majority during an alert too, and an alert that lasts ends this process.
  void do_without_voters(Time now) { does_without_voters_ = true, listening_since_ = now; }
  bool does_without_voters() const { return does_without_voters_; }
  // Takes `gap` off that time, because this process did not run or its job clock jumped.
  void discount(Duration gap, Time now) { listening_since_ = std::min(listening_since_ + gap, now); }

  // Whether some process has found a congested link. Packets lost there and packets lost in a short pause could
  // together look like a cut, so the rules for eviction are stricter meanwhile.
  bool congested(Time now) const { return clock_.stamp(now) < congested_until_; }
  Duration congested_until() const { return congested_until_; }
  void note_congestion(Duration until, Time now) {
    if (until > congested_until_) congested_until_ = until, congestion_found_at_ = now;
  }
  // Whether congestion may explain a trouble that began then. A link that loses most pings keeps showing that it is
  // full, until it loses them all.
  bool congestion_explains(Time began, Time now) const {
    return congested(now) && congestion_found_at_ + timing_.recent > began;
  }

  // Records that `rank` was alive at `stamp` on the job's clock.
  void note_alive(Rank rank, Duration stamp);
  void note_rank_alive(Rank rank, Duration stamp);  // says nothing of its host
  void probe_indirectly(Rank rank, Time now);

  // Has the host's entry gossiped for a while, though it is no voter.
  void ask_about(HostIndex host, Time now) { note_question(host, clock_.tick_of(now), clock_.tick_of(now)); }
  bool take_new_question() { return std::exchange(has_new_question_, false); }
  bool is_gossiped(HostIndex host) const { return view_.votes(host) || questions_.contains(host); }
  // Whether nobody is known to have heard the host since then. Of one that is not gossiped, that shows nothing.
  bool is_missed_since(HostIndex host, Time since, Time now) const;

  Time host_alive(HostIndex host) const { return clock_.start_of(hosts_[host]); }
  Time rank_alive(Rank rank) const;  // known only while the rank is being probed indirectly
  bool is_probed(Rank rank) const { return probed_.contains(rank); }
  // When this process first had that probe. Others may have heard the rank until it reached them, and not have said so.
  Time probed_since(Rank rank) const { return clock_.start_of(probed_.at(rank).since); }
  // Goes on probing a failed rank. If nobody was probing it, it may have been heard until now.
  void keep_probing(Rank rank, Time now);

  // Records that this process and one on `host` could each hear the other at `stamp`.
  void note_in_touch(HostIndex host, Duration stamp);
  // When the voter was last heard by a route that worked both ways.
  Time in_touch(HostIndex voter) const { return clock_.start_of(in_touch_[view_.place_of(voter)]); }
  // The last sign of any kind that a process was running there, an exit included.
  Time last_sign(HostIndex host) const;

  // Records that a voter has exited. `in_doubt` is as in Lease.
  void note_exit(HostIndex host, bool in_doubt, Time now);
  // The exits that came while this process was in doubt no longer count against it.
  void end_doubt() { doubtful_exits_ = 0; }

  // Whether the voters heard from since that time, with this host, are a majority.
  bool quorum_since(Time since) const;
  bool quorum_in_touch_since(Time since) const;
  bool is_quorum(FunctionRef<bool(HostIndex)> chosen) const;
  // The latest time after `earliest` since which a majority has been in touch, or kLongAgo.
  Time in_touch_with_quorum(Time earliest, Time now) const;
  // Whether nobody has heard from the host for a while, though a majority has been heard. If this process hears nothing
  // itself, no host has fallen silent.
  bool has_fallen_silent(HostIndex host, Time now) const {
    const Time overdue = host_alive(host) + timing_.round_trip;
    // This process's own host may be a majority by itself.
    return is_missed_since(host, now - timing_.round_trip, now) && quorum_since(overdue);
  }

  void merge(const Datagram& datagram, Time now);
  void forget_old(Time now);
  std::vector<Datagram> copy_onto(const Datagram& blank) const;

 private:
  struct ProbedRank {
    Tick since;
    Tick asked = kNeverHeard;
    Tick alive = kNeverHeard;
  };

  ProbedRank& probe_of(Rank rank, Tick now) { return probed_.try_emplace(rank, ProbedRank{now}).first->second; }

  struct Question {
    Tick since;  // as in `probed_since`
    Tick asked;
  };

  void note_question(HostIndex host, Tick asked, Tick now);

  struct Exits {
    Tick latest = kNeverHeard;
    std::vector<Tick> undoubted;  // each that came while this process was not in doubt
  };

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  Rank own_rank_;
  Duration alert_until_{};
  Duration congested_until_{};
  Time congestion_found_at_ = kLongAgo;  // when this process last heard of a new sign
  Time listening_since_;
  bool does_without_voters_ = false;
  std::vector<Tick> hosts_;
  std::vector<Tick> in_touch_;  // in the order of the voters
  std::map<Rank, ProbedRank> probed_;
  std::map<HostIndex, Question> questions_;
  bool has_new_question_ = false;
  std::map<HostIndex, Exits> exits_;
  Rank doubtful_exits_ = 0;
};

}  // namespace halyard
