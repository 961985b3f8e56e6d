// The peers that this process is in touch with, and why. There are few, however large the job.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "membership/first_contact.h"
#include "membership/log_sync.h"
#include "membership/stall.h"

namespace halyard {

// How far a spell of trouble on an edge has come.
struct Suspicion {
  Time began;
  Time probed_indirectly =
      kNever;  // when it turned out that the peer's host is alive, so that the rank itself is in question
  Time partitioned = kNever;   // when it turned out that the peer is alive
  Time last_seen = began;      // the latest that it is known to have been
  Time reappeared = kLongAgo;  // when its last absence ended

  // A spell in which enough pings were lost. It stands still, for word of the peer to catch up with it.
  struct Run {
    Time from = kLongAgo;
    Time until = kNever;
  } run{};
};

struct PeerState {
  Identity id;

  // The reasons for the edge. It goes when all have run out.
  bool fixed = false;
  Time observed_until = kLongAgo;      // its silence counts
  Time gossip_until = kLongAgo;        // this process wants beats to flow both ways
  Time peer_gossips_until = kLongAgo;  // the peer does
  Time engaged_until = kLongAgo;       // there is traffic

  Time heard_at = kLongAgo;
  Time counts_from = kLongAgo;  // silence before this is nobody's fault
  FirstContact first_contact;   // silence evicts nobody before its deadline
  bool route_is_cut = false;    // it was engaged across a standing cut, so it gets no grace for a first contact
  Stall stall;
  Time stall_reported = kLongAgo;
  int unanswered = 0;  // requests for a sign of life, since the last one
  std::optional<Suspicion> suspicion;

  // From the peer's newest datagram.
  Duration stamp = -1ns;
  Time read_at = kLongAgo;
  uint64_t digest = 0;
  uint8_t depth = 0;
  Rank barrier_bits_sent = 0;  // how many bits were set in the last bitmap that it was sent for `digest`
  bool owed_answer = false;
  bool knows_job_is_over = false;
  LogSync log_sync;

  bool ever_heard() const { return heard_at != kLongAgo; }
  bool wants_gossip(Time now) const { return fixed || now < gossip_until; }
  bool gossips(Time now) const { return wants_gossip(now) || now < peer_gossips_until; }
  // Whether this process is one of those that must say so if the peer goes silent.
  bool observes(Time now) const { return fixed || now < observed_until; }
  bool monitored(Time now) const { return observes(now) || now < engaged_until || suspicion; }
  Time quiet_since() const { return std::max(heard_at, counts_from); }
  Time evictably_quiet_since() const { return std::max(quiet_since(), first_contact.deadline()); }
  bool partitioned() const { return suspicion && suspicion->partitioned != kNever; }

  void hear(Time when, const Timing& timing) {
    heard_at = std::max(heard_at, when);
    counts_from = std::min(counts_from, heard_at);
    first_contact.hear(when, timing);
    unanswered = 0;
  }
};

class PeerTable {
 public:
  PeerTable(const Timing& timing, const View& view, Rank own_rank);

  auto begin() { return peers_.begin(); }
  auto end() { return peers_.end(); }
  auto begin() const { return peers_.begin(); }
  auto end() const { return peers_.end(); }
  PeerState* find(Identity process);
  // Finds or makes the edge to a living rank.
  PeerState& to(Rank rank, Time now);
  void clear() { peers_.clear(); }

  // Makes the fixed edges match the view. Those that are new count silence from `grace_until`, until first heard.
  void follow_graph(Time now, Time grace_until);
  // Drops the edges that have no reason left, and those to the failed, whom it returns.
  std::vector<Identity> prune(Time now);
  // Asks a few more hosts to gossip, engaged ones first, because the fixed watchers no longer lead to a majority.
  void add_gossip_partners(Time now);

  // As in detector/failure_detector.h.
  void engage(Identity process, bool lasting, Time grace_until, Time now);
  void heard(Identity process, Time when);
  void stalled(Identity process, Stall stall, Time now);
  // This process was away for so long, and what other hosts sent it may have been lost.
  void discount_own_pause(Duration pause_gap);

  // Whether this process has used, or has said that it will use, a connection to that host. A partial partition between
  // two hosts that exchange no data holds up no call, so it evicts nobody.
  bool needs_host(HostIndex host, Time now) const;

  // The peers that are due a datagram only so that the network does not forget the way to their hosts.
  std::vector<Rank> take_keep_warm_due(Time now);

 private:
  bool is_peer(Identity process) const { return process.rank != own_rank_ && view_.living(process); }
  bool has_lost_route_to(Rank rank, Time now) const;
  bool room_to_engage(Rank rank, Time now) const;

  const Timing& timing_;
  const View& view_;
  Rank own_rank_;
  std::map<Rank, PeerState> peers_;
  std::vector<bool> frame_seen_;                         // by rank: a frame has come from it since it last failed
  std::unordered_map<Rank, FirstContact> first_frames_;  // of engaged peers
  std::map<HostIndex, Rank> kept_warm_;
  std::unordered_map<HostIndex, Time> needed_until_;
  Time next_warming_ = kLongAgo;
  uint32_t pruned_log_size_ = 0;
};

}  // namespace halyard
