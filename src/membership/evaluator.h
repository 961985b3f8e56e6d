// Turns a peer's silence into a suspicion, and a suspicion into a verdict once the heartbeat vector confirms it.
#pragma once

#include <optional>
#include <vector>

#include "membership/partition_reports.h"
#include "membership/peer_table.h"
#include "membership/pending_verdicts.h"

namespace halyard {

class Evaluator {
 public:
  Evaluator(const Timing& timing, const View& view, const JobClock& clock, PeerTable& peers, HeartbeatVector& vector,
            PartitionReports& reports, Rank own_rank)
      : timing_(timing),
        view_(view),
        clock_(clock),
        peers_(peers),
        vector_(vector),
        reports_(reports),
        own_rank_(own_rank),
        pending_(timing, view, vector) {}

  // Updates every peer's suspicion. For each suspected peer, raises the alert, reports it and starts an indirect probe.
  void suspect(Time now);
  // The verdicts that are due, and the grounds for those that end a partial partition. One may name this process.
  struct Decision {
    std::vector<Verdict> verdicts;
    std::vector<Eviction> evictions;
  };
  Decision decide(Time now);

  // Whether some peer has been silent or stalled for at least this long.
  bool troubled_for(Duration span, Time now) const;
  // Whether data is stalled on its way to a remote peer, or may be on its way from one.
  bool is_end_of_stall(Time now) const;
  // Whether some stall calls for an eviction now.
  bool has_conclusive_stall(Time now) const;
  // If no majority has been heard from within `span`, despite an alert, one of the processes that have not been heard.
  std::optional<Identity> missing_from_quorum(Duration span, Time now) const;
  // The process that has been out of touch with this one for longest, of those that have not stopped.
  Identity least_in_touch() const;
  // If a verdict is overdue and this process has stopped hearing the job, the process that the verdict is about.
  std::optional<Identity> verdict_out_of_reach(Time now) const;
  // The processes that a call may have waited for as long as it can, and that still have no verdict.
  std::vector<Identity> overdue_for_callers(Time now) const;

  // From now on this process needs no data from anyone, as long as every rank is alive. See FinalBarrier.
  void enter_finalize(Time now) { finalizing_since_ = std::min(finalizing_since_, now); }
  bool finalizing() const { return finalizing_since_ != kNever; }
  // Whether a living peer is out of this process's reach, so that the final barrier may never pass over TCP.
  bool finalize_is_blocked(Time now) const;

  void note_reports(const Datagram& heartbeat);
  void note_own_pause(Time now) { awake_since_ = now; }
  Time awake_since() const { return awake_since_; }

 private:
  Time stalled_since(const PeerState& peer, Time now) const;
  Time trouble_since(const PeerState& peer, Time now) const;
  Time last_alive(const PeerState& peer) const { return std::max(peer.heard_at, vector_.rank_alive(peer.id.rank)); }
  bool needs(const PeerState& peer, Time now) const;
  bool misses_majority(Time now) const;
  void follow_suspicion(PeerState& peer, Time since, Time now);
  void ask_about_unobserved(HostIndex suspect, Time now);
  void follow_pauses(const PeerState& peer, Suspicion& suspicion) const;

  Time answerable_from(Time last_heard) const { return last_heard + timing_.suspect_after + timing_.round_trip; }
  bool quorum_has_answered(Time last_heard) const;
  bool host_confirms_alive(Rank rank, Time last_heard) const;
  bool has_timed_silence(const PeerState& peer, Time now) const;  // of its whole host
  bool host_is_silent(const PeerState& peer, Time now) const;
  bool rank_is_silent(const PeerState& peer, Time now) const;
  bool has_stalled_for(Duration limit, const PeerState& peer, Time now) const;
  bool stall_is_conclusive(const PeerState& peer, Time now) const;
  bool silence_is_conclusive(const PeerState& peer, Time now) const;
  bool partition_is_confirmed(const PeerState& peer, Time now) const;
  bool awaits_winner(Rank winner, Suspicion& suspicion, Time now) const;

  const Timing& timing_;
  const View& view_;
  const JobClock& clock_;
  PeerTable& peers_;
  HeartbeatVector& vector_;
  PartitionReports& reports_;
  Rank own_rank_;
  PendingVerdicts pending_;
  Time finalizing_since_ = kNever;
  Time awake_since_ = kLongAgo;
  Time quorum_since_ = kNever;  // since when a majority has been heard without a break
  Time majority_missed_at_ = kLongAgo;
  Time uncongested_at_ = kLongAgo;
};

}  // namespace halyard
