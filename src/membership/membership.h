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
    Endpoint mine;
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
  struct Out {
    Verdict reason;
  };
  struct Gone {};  // after `leave`: the watchers have been told, or have had long enough to listen
  using Event = std::variant<Verdict, Admission, EpochBroadcast, Eviction, Ready, Refused, Out, Gone>;

  Membership(const Setup& setup, Time now);
  Membership(const Membership&) = delete;

  // The datagram must already have proved that it comes from this job. Returns false if it is malformed.
  // `source` is enough of a card to reply to, for a sender that the view has no place for.
  bool handle_datagram(ByteView bytes, const Endpoint& source, Time now);
  void handle_exit(Identity process);
  // One of `liveness_stamps_to_read` had not run since `when`, at `now`.
  void handle_liveness_stamp(Identity process, Time when, Time now);

  // As in detector/failure_detector.h.
  void engage(Identity peer, bool lasting, Time patient_until, Time now);
  void heard(Identity peer, Time when) { edges_.heard(peer, when); }
  void stalled(Identity peer, Stall stall, Time now) { edges_.stalled(peer, stall, now); }
  void found_congestion(Time until) { roll_.beware(clock_.stamp(until)); }
  void broadcast_epoch(const EpochBroadcast& notice) { view_.add(notice); }
  void leave(Time now);
  // This process is giving up without having passed the final barrier.
  void resign(Time now);

  void advance(Time now);
  Time next_wake() const;
  std::vector<Outgoing> take_outgoing() { return std::exchange(outgoing_, {}); }
  std::optional<Event> take_event();

  // The processes on this host whose exits `handle_exit` should hear of.
  std::vector<Identity> exits_to_watch() const;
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
    kOut,
  };
  bool is_member() const { return phase_ == Phase::kStarting || phase_ == Phase::kRunning; }

  // membership.cc
  void wake(Time now);
  void follow_view(Time now);
  void hold_court(Time now);
  bool measure_depth();
  void go_out(const Verdict& reason, halyard_cause told, Time now);
  void end_job(const Verdict& left, Time now);

  // joining.cc
  void pursue_claim(Time now);
  void knock_at(const Joiner::Door& door, const Admission& request, Time now);
  void handle_knock(const Datagram& knock, Time now);
  void handle_answer(const Datagram& answer, Time now);
  void knock_again(Time now);
  bool watchers_have_answered() const;
  void finish_starting();

  // receiving.cc
  void handle_sign_of_life(const Datagram& datagram, const Endpoint& source, Time now);
  void handle_beat(const Datagram& beat, PeerState& edge, bool newest, Time now);
  void handle_obituary(const Datagram& obituary, Time now);
  void handle_after_the_end(const Datagram& datagram, Time now);

  // sending.cc
  Datagram draft(Datagram::Kind kind, Time now) const;
  void send(Datagram& datagram, Identity to, const Endpoint& endpoint, bool urgent = true);
  void send_obituary(Identity to, const Endpoint& endpoint, std::vector<Verdict> verdicts, uint8_t flags, Time now);
  void send_probe(Identity to, uint8_t flags, Time now);
  void send_along(PeerState& edge, bool beat, bool urgent, std::span<const Datagram> notes, Time now);
  void repeat_outgoing();
  void press(Time now);
  void nudge(Time now);
  void send_due(bool beat, bool urgent, Time now);
  void send_beat(PeerState& edge, uint8_t flags, bool urgent, std::span<const Datagram> notes, Time now);
  std::vector<Datagram> write_notes(Time now);
  std::vector<Verdict> verdicts_on_host(const Verdict& first) const;
  void tell_condemned(Time now);
  void say_farewell(Time now);

  View view_;
  const Timing timing_;
  const Endpoint mine_;
  const bool replacement_;
  const Time started_at_;
  Time patient_until_;  // with a new watcher, which may not have started yet
  Identity self_;
  Phase phase_;

  JobClock clock_;
  PeerTable edges_;
  GossipLimiter pace_;
  HeartbeatVector roll_;
  PartitionReports disputes_;
  Evaluator judge_;

  std::optional<Joiner> joiner_;
  int admissions_ = 0;
  std::optional<int> farthest_;  // hops, in the wired view

  std::optional<uint64_t> wired_digest_;
  std::vector<Identity> exit_neighbours_;
  uint8_t depth_ = 0;    // see Datagram::Header
  bool formed_ = false;  // everyone nearby has started, so that a new edge's silence means something

  Time awake_at_;
  Time advanced_at_;  // whatever is read now came after this
  Time next_beat_;
  Time next_flush_;
  Time next_press_ = kNever;
  Time next_nudge_ = kNever;
  Time latest_news_ = kLongAgo;
  bool alarm_passed_on_ = false;

  struct Condemned {
    Identity process;
    Time until;
  };
  std::vector<Condemned> condemned_;  // former peers that may hear and not be heard, and so would never ask
  std::vector<Verdict> last_words_;   // why the job is over, or who on this host is out
  uint8_t last_flags_ = 0;
  Time farewell_until_ = kLongAgo;
  bool leaving_ = false;

  std::vector<Outgoing> outgoing_;
  std::deque<Event> events_;
};

}  // namespace halyard
