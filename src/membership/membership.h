// One process's side of the membership protocol, which decides who has failed.
// journal/membership-heartbeat-vector.md explains it.
//
// This class does no I/O. Datagrams and the time go in through `handle_*`. After any input, and at `next_wake`, the
// owner calls `advance`, sends what `take_outgoing` returns, and acts on each event.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "membership/early_answers.h"
#include "membership/evaluator.h"
#include "membership/final_barrier.h"
#include "membership/gossip_limiter.h"
#include "membership/lease.h"
#include "membership/open_routes.h"
#include "membership/unconfirmed_verdicts.h"
#include "membership/witnesses.h"

namespace halyard {

class Membership {
 public:
  // How many copies are sent of a datagram whose sender may exit before it could retransmit.
  static constexpr int kFinalMessageCopies = 3;

  struct Setup {
    std::span<const Endpoint> endpoints;  // one for each rank; they must outlive the membership
    Rank rank = 0;
    Endpoint mine;               // says which host and machine this process is on
    Duration failure_timeout{};  // zero when silence is never a failure
    Duration startup_timeout{};
    // If set, it is asked after a pause whether every process of the job was stopped together, as Ctrl-Z does.
    std::function<bool()> was_suspended;
    bool is_restart = false;  // an earlier incarnation has opened the network's routes
    size_t most_voters = thresholds::kMostVoters;
    // If set, it is told of each datagram whose echo might renew its sender's lease, before any echo is sent.
    std::function<void(Rank, Time)> on_contact{};
  };

  struct Outgoing {
    Endpoint to;
    Bytes bytes;
    bool urgent;  // if false, the receiver need not wake up for it
  };

  // Start-up ends with Ready or Excluded. Only Gone can follow Excluded.
  struct Ready {};
  struct Excluded {
    Verdict reason;
  };
  struct Gone {};  // after `leave`: the observers have acknowledged it, or the time for that is up
  using Event = std::variant<Verdict, EpochBroadcast, Eviction, Ready, Excluded, Gone>;

  Membership(const Setup& setup, Time now);
  Membership(const Membership&) = delete;

  // The caller must already have authenticated the datagram. Returns false if it is malformed.
  bool handle_datagram(ByteView bytes, Time now);
  void handle_exit(Identity process);
  // The clock may have stood still for any time, as it does while the machine sleeps.
  void handle_clock_jump(Time now);
  // Reports that at `now`, one of `liveness_stamps_to_read` had not run since `when`.
  void handle_liveness_stamp(Identity process, Time when, Time now);

  // See the functions of the same names in detector/failure_detector.h.
  void monitor_data_peer(Identity process, bool lasting, Time grace_until, Time now);
  void release(Rank rank) { peers_.release(rank); }
  void heard(Identity process, Time when);
  void stalled(Identity process, Stall stall, Time now) {
    peers_.stalled(process, stall, route_open_since(process, now), now);
  }
  // Call it ten times a second while a first contact with that process is late.
  void probe_route(Identity process, Time now);
  // Since when those probes have shown that the route is not merely slow to open, or kNever.
  Time route_open_since(Identity process, Time now) const;
  // A finding that is repeated is no new sign, though its stamp grows whenever the job's clock catches up.
  void found_congestion(Time until, Time now) {
    if (until > congestion_found_until_) vector_.note_congestion(clock_.stamp(congestion_found_until_ = until), now);
  }
  // The peer has owed an acknowledgement for the failure timeout. If its library is blocked, it then excludes itself.
  void remind(Identity process, Time now) {
    if (is_member() && !vector_.congested(now)) send_probe(process, Datagram::kOverdue, now);
  }
  // This process's library has been blocked since then, or has not run. It may lie ahead.
  void blocked_since(Time since) { blocked_since_ = since; }
  void lost_data_witnesses(size_t lost, size_t pinged, Time now);
  void broadcast_epoch(const EpochBroadcast& broadcast) { view_.add(broadcast); }
  void enter_finalize(Time now) { evaluator_.enter_finalize(now); }
  void leave(Time now);
  // This process gives up without having passed the final barrier.
  void resign(Time now);

  void advance(Time now);
  Time next_wake() const;
  std::vector<Outgoing> take_outgoing() { return std::exchange(outgoing_, {}); }
  bool has_events() const { return !events_.empty() || (is_member() && view_.has_changes()); }
  std::optional<Event> take_event();
  // Until when the process may act as part of the job, unless a later `advance` extends that. From then on the others
  // may have gone on without it.
  Time may_act_until() const;
  // Until when the process can show, by its own lease, that no restart has begun without it. Any failure ends that.
  Time vouches_until() const;

  // The processes on this machine whose exits the owner must report with `handle_exit`.
  std::vector<Identity> exits_to_monitor() const;
  // Local peers that this process has just begun to observe. They may have stopped together with their previous
  // observers, so the owner should report when each last ran.
  std::vector<Identity> liveness_stamps_to_read(Time now) const;
  // While this process is one end of a stall, ranks on a few other hosts. The owner should tell
  // `lost_data_witnesses` how many of them data does not reach either.
  std::vector<Rank> data_witnesses(Time now) const;
  // Whether nobody seems to have heard from the rank's host for as long as a pause. Pings that are lost meanwhile show
  // no cut on a congested network.
  bool may_have_paused(Rank rank, Time now) const {
    return vector_.listened(now) >= timing_.round_trip &&
           vector_.is_missed_since(view_.host_of(rank), now - timing_.pause_gap, now);
  }
  bool congested(Time now) const { return is_member() && vector_.congested(now); }
  std::set<HostIndex> needed_hosts(Time now) const { return peers_.needed_hosts(now); }
  const Timing& timing() const { return timing_; }
  const View& view() const { return view_; }

 private:
  enum class Phase {
    kStarting,  // waiting to hear from its observers
    kRunning,
    kOver,  // some process has passed the final barrier
    kExcluded,
  };
  bool is_member() const { return phase_ == Phase::kStarting || phase_ == Phase::kRunning; }

  // membership.cc
  bool shares_machine(Rank rank) const;
  void wake(Time now);
  bool is_blocked(Time now) const;
  void follow_view(Time now);
  bool observers_have_answered() const;
  void find_standing_cuts(Time now);
  void finish_starting(Time now);
  void keep_lease(Time now);
  void evaluate_suspicions(Time now);
  std::optional<Identity> find_lost_majority(Time now);
  void answer_early(Time now);
  bool measure_depth();
  void exclude_self(const Verdict& reason, halyard_cause told, Time now);
  void end_job(const Verdict& left, Time now);

  // receiving.cc
  void learn_verdicts(std::span<const Verdict> verdicts, Time now);
  void handle_sign_of_life(const Datagram& datagram, Time now);
  void handle_heartbeat(const Datagram& heartbeat, PeerState& peer, bool newest, Time now);
  void handle_failure_notice(const Datagram& notice, Time now);
  void handle_after_the_end(const Datagram& datagram, Time now);

  // sending.cc
  Datagram draft(Datagram::Kind kind, Time now) const;
  void send(Datagram& datagram, Identity to, bool urgent = true);
  void send_failure_notice(Identity to, std::vector<Verdict> verdicts, uint8_t flags, Time now);
  void send_probe(Identity to, uint8_t flags, Time now);
  void send_to_peer(PeerState& peer, bool heartbeat, bool urgent, std::span<const Datagram> alert_data, Time now);
  void repeat_outgoing();
  void send_fast_probes(Time now);
  void send_makeup_probes(Time now);
  void probe_witnesses(Time now);
  bool withholds_log_from(const PeerState& peer) const;
  Time log_due(const PeerState& peer) const;
  bool lacks_confirmations(const PeerState& peer, Time now) const;
  void send_due(bool heartbeat, bool urgent, Time now);
  void send_heartbeat(PeerState& peer, uint8_t flags, bool periodic, bool urgent, std::span<const Datagram> alert_data,
                      Time now);
  std::vector<Datagram> draft_alert_data(Time now);
  std::vector<Verdict> verdicts_on_host(const Verdict& first) const;
  void notify_failed_peers(Time now);
  void send_leave_messages(Time now);

  View view_;
  const Timing timing_;
  const Endpoint mine_;
  std::function<bool()> was_suspended_;
  std::function<void(Rank, Time)> on_contact_;
  const bool is_restart_;
  const Time started_at_;
  Time grace_until_;  // for observers that have never been heard, and may not have started yet
  const Identity self_;
  Phase phase_ = Phase::kStarting;

  JobClock clock_;
  PeerTable peers_;
  GossipLimiter limiter_;
  HeartbeatVector vector_;
  Lease lease_{timing_, view_, clock_, peers_, vector_};
  PartitionReports reports_;
  Witnesses witnesses_;
  OpenRoutes open_routes_{timing_};
  Evaluator evaluator_;
  UnconfirmedVerdicts unconfirmed_{timing_, view_, peers_, vector_, mine_.host};
  EarlyAnswers early_answers_{timing_, view_, peers_};
  FinalBarrier final_barrier_{view_};

  std::optional<uint64_t> graph_digest_;
  std::vector<Identity> exit_observers_;
  uint8_t depth_ = 0;    // see Datagram::Header
  bool formed_ = false;  // every process nearby in the graph has started, so a new peer's silence counts

  Time blocked_since_ = kNever;
  Time awake_at_;
  Time woke_at_ = kLongAgo;  // from its latest long pause
  Time advanced_at_;         // a datagram that is read now arrived after this time
  Time next_heartbeat_;
  Time next_flush_;
  Time next_question_ = kLongAgo;
  Time next_fast_probe_ = kNever;
  Time next_makeup_probe_ = kNever;
  Time congestion_found_until_ = kLongAgo;  // by this process itself
  Time latest_change_ = kLongAgo;
  bool alert_passed_on_ = false;

  // When this process last found that it had heard no majority for the whole failure timeout.
  struct {
    Identity lost;
    Time seen_at = kLongAgo;
  } long_cut_;

  struct FailedPeer {
    Identity process;
    Time until;
  };
  std::vector<FailedPeer> failed_peers_;  // they may receive but not be heard, so they are told their verdicts unasked
  std::vector<Verdict> leave_verdicts_;  // the LEFT verdict, or the verdicts on this process and its host's other ranks
  uint8_t leave_flags_ = 0;
  std::optional<HostIndex> rival_;  // see Standing
  Time leave_until_ = kLongAgo;
  bool leaving_ = false;

  std::vector<Outgoing> outgoing_;
  std::deque<Event> events_;
};

}  // namespace halyard
