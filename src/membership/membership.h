// One process's part in deciding who is in the job. docs/membership.md explains the protocol.
//
// Bytes and the time go in through `handle_*`. After any input, and at `next_wake`, the owner calls `advance`, sends
// what `take_outgoing` gives, and acts on each event. An event counts as acted on by the next `advance`.
#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "membership/evaluator.h"
#include "membership/fence_barrier.h"
#include "membership/gossip_limiter.h"
#include "membership/joiner.h"

namespace halyard {

class Membership {
 public:
  // Of what may be the last thing that a process says, or that is said of it.
  static constexpr int kFinalMessageCopies = 3;

  struct Setup {
    std::span<const Endpoint> endpoints;  // outlive the membership
    Rank rank = 0;
    Endpoint mine;  // says which host and machine this process is on
    bool replacement = false;
    std::optional<Incarnation> seen_exit;
    Duration failure_timeout{};  // zero when silence is never a failure
    Duration startup_timeout{};
  };

  struct Outgoing {
    Endpoint to;
    Bytes bytes;
    bool urgent;  // if not, the receiver need not read it before its own next beat
  };

  // Start-up ends with Ready, Refused or Out. Nothing follows Refused or Out, except Gone.
  struct Ready {
    Incarnation incarnation;
  };
  struct Refused {
    Identity holder;
  };
  struct Excluded {
    Verdict reason;
  };
  struct Gone {};  // after `leave`: the watchers have been told, or have had long enough to listen
  using Event = std::variant<Verdict, Admission, EpochBroadcast, Eviction, Ready, Refused, Excluded, Gone>;

  Membership(const Setup& setup, Time now);
  Membership(const Membership&) = delete;

  // The datagram must already have proved that it comes from this job. Returns false if it is malformed.
  // `source` is enough of a card to reply to, for a sender that the view has no place for.
  bool handle_datagram(ByteView bytes, const Endpoint& source, Time now);
  void handle_exit(Identity process);
  // One of `liveness_stamps_to_read` had not run since `when`, at `now`.
  void handle_liveness_stamp(Identity process, Time when, Time now);

  // As in detector/failure_detector.h.
  void engage(Identity process, bool lasting, Time grace_until, Time now);
  void heard(Identity process, Time when) { peers_.heard(process, when); }
  void stalled(Identity process, Stall stall, Time now) { peers_.stalled(process, stall, now); }
  void found_congestion(Time until) { vector_.note_congestion(clock_.stamp(until)); }
  void broadcast_epoch(const EpochBroadcast& broadcast) { view_.add(broadcast); }
  void leave(Time now);
  // This process is giving up without having passed the final barrier.
  void resign(Time now);

  void advance(Time now);
  Time next_wake() const;
  std::vector<Outgoing> take_outgoing() { return std::exchange(outgoing_, {}); }
  std::optional<Event> take_event();

  // The processes on this host whose exits `handle_exit` should hear of.
  std::vector<Identity> exits_to_monitor() const;
  // Those on this host that it has only just come to watch, and that may have stopped along with their last watchers.
  std::vector<Identity> liveness_stamps_to_read(Time now) const;
  const View& view() const { return view_; }

 private:
  enum class Phase {
    kRequesting,  // a claimant with no sponsor
    kCatchingUp,  // admitted, and reading its sponsor's log
    kStarting,    // a full member, waiting for its watchers or for its predecessor to be fenced
    kRunning,
    kOver,  // somebody has passed the final barrier
    kExcluded,
  };
  bool is_member() const { return phase_ == Phase::kStarting || phase_ == Phase::kRunning; }

  // membership.cc
  bool shares_machine(Rank rank) const;
  void wake(Time now);
  void follow_view(Time now);
  void evaluate_suspicions(Time now);
  bool measure_depth();
  void exclude_self(const Verdict& reason, halyard_cause told, Time now);
  void end_job(const Verdict& left, Time now);

  // joining.cc
  void pursue_join(Time now);
  void send_join_request(const Joiner::Seed& seed, const Admission& request, Time now);
  void handle_join_request(const Datagram& join_request, Time now);
  void handle_join_reply(const Datagram& answer, Time now);
  void restart_join(Time now);
  bool observers_have_answered() const;
  void finish_starting(Time now);

  // receiving.cc
  void handle_sign_of_life(const Datagram& datagram, const Endpoint& source, Time now);
  void handle_heartbeat(const Datagram& heartbeat, PeerState& peer, bool newest, Time now);
  void handle_failure_notice(const Datagram& notice, Time now);
  void handle_after_the_end(const Datagram& datagram, Time now);

  // sending.cc
  Datagram draft(Datagram::Kind kind, Time now) const;
  void send(Datagram& datagram, Identity to, const Endpoint& endpoint, bool urgent = true);
  void send_failure_notice(Identity to, const Endpoint& endpoint, std::vector<Verdict> verdicts, uint8_t flags,
                           Time now);
  void send_probe(Identity to, uint8_t flags, Time now);
  void send_to_peer(PeerState& peer, bool heartbeat, bool urgent, std::span<const Datagram> alert_data, Time now);
  void repeat_outgoing();
  void send_fast_probes(Time now);
  void send_makeup_probes(Time now);
  bool lacks_barrier_bits(const PeerState& peer, Time now) const;
  void send_due(bool heartbeat, bool urgent, Time now);
  void send_heartbeat(PeerState& peer, uint8_t flags, bool urgent, std::span<const Datagram> alert_data, Time now);
  std::vector<Datagram> draft_alert_data(Time now);
  std::vector<Verdict> verdicts_on_host(const Verdict& first) const;
  void notify_failed_peers(Time now);
  void send_leave_messages(Time now);

  View view_;
  const Timing timing_;
  const Endpoint mine_;
  const bool replacement_;
  const Time started_at_;
  Time grace_until_;  // with a new watcher, which may not have started yet
  Identity self_;
  Phase phase_;

  JobClock clock_;
  PeerTable peers_;
  GossipLimiter limiter_;
  HeartbeatVector vector_;
  PartitionReports reports_;
  Evaluator evaluator_;
  FenceBarrier barrier_;

  std::optional<Joiner> joiner_;
  int admissions_ = 0;

  std::optional<uint64_t> graph_digest_;
  std::vector<Identity> exit_observers_;
  uint8_t depth_ = 0;    // see Datagram::Header
  bool formed_ = false;  // everyone nearby has started, so that a new edge's silence means something

  Time awake_at_;
  Time advanced_at_;  // whatever is read now came after this
  Time next_heartbeat_;
  Time next_flush_;
  Time next_fast_probe_ = kNever;
  Time next_makeup_probe_ = kNever;
  Time latest_change_ = kLongAgo;
  bool alert_passed_on_ = false;

  struct FailedPeer {
    Identity process;
    Time until;
  };
  std::vector<FailedPeer> failed_peers_;  // former peers that may hear and not be heard, and so would never ask
  std::vector<Verdict> leave_verdicts_;   // why the job is over, or who on this host is out
  uint8_t leave_flags_ = 0;
  Time leave_until_ = kLongAgo;
  bool leaving_ = false;

  std::vector<Outgoing> outgoing_;
  std::deque<Event> events_;
};

}  // namespace halyard
