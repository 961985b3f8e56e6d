// The peers that this process monitors or gossips with, and its state for each. They are few, however large the job.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "membership/first_contact.h"
#include "membership/log_sync.h"
#include "membership/stall.h"

namespace halyard {

// What is known so far about a peer that is silent or stalled.
struct Suspicion {
  Time began;
  Time probed_indirectly = kNever;  // when the peer's host was found to be alive, so that only the rank is in doubt
  Time partitioned = kNever;        // when the peer was found to be alive and needed, so that the route is at fault
  Time lost_at = kNever;            // when this process first found that it is the end to be evicted
  Time last_seen = began;           // the latest time at which any process heard it
  Time reappeared = kLongAgo;       // when it was last heard again after a gap that may have been a pause

  // A period in which enough pings were lost to show a cut. It is held fixed until gossip shows whether the peer was
  // alive throughout.
  struct Run {
    Time from = kLongAgo;
    Time until = kNever;
  } run{};
};

struct PeerState {
  Identity id;

  // The reasons to keep this entry, which is dropped when none is left. `fixed` means a neighbour in the observer
  // graph.
  bool fixed = false;
  Time observed_until = kLongAgo;        // it was such a neighbour lately, and its silence still counts
  Time gossip_until = kLongAgo;          // this process wants heartbeats to flow both ways
  Time peer_gossips_until = kLongAgo;    // the peer wants that
  Time exchanges_data_until = kLongAgo;  // this process exchanges data with it

  Time heard_at = kLongAgo;
  Time in_touch_at = kLongAgo;    // when each of the two is last known to have heard the other
  Time counts_from = kLongAgo;    // silence before this time is not held against the peer
  Time unasked_until = kLongAgo;  // likewise after a pause of this process, whatever older news is read then
  FirstContact first_contact;     // nobody is evicted for silence before its deadline
  bool route_is_cut = false;      // it is behind a standing cut, so it gets no grace for a first contact
  Time host_first_seen = kNever;  // in others' gossip, while this process waits to start
  Stall stall;
  Time stall_reported = kLongAgo;
  int unanswered = 0;  // requests for a reply since the peer was last heard
  std::optional<Suspicion> suspicion;

  // Taken from the peer's newest datagram.
  Duration stamp = -1ns;
  Time read_at = kLongAgo;
  uint64_t digest = 0;
  uint8_t depth = 0;
  uint32_t confirmations_sent = 0;  // see UnconfirmedVerdicts::edition
  bool has_released_us = false;
  bool owed_answer = false;
  bool knows_job_is_over = false;
  LogSync log_sync;

  bool ever_heard() const { return heard_at != kLongAgo; }
  bool was_always_cut() const { return route_is_cut && !ever_heard(); }
  bool wants_gossip(Time now) const { return fixed || now < gossip_until; }
  bool gossips(Time now) const { return wants_gossip(now) || now < peer_gossips_until; }
  // Whether this process is responsible for the verdict if the peer goes silent.
  bool observes(Time now) const { return fixed || now < observed_until; }
  bool monitored(Time now) const { return observes(now) || now < exchanges_data_until || suspicion; }
  Time quiet_since() const { return std::max({heard_at, counts_from, unasked_until}); }
  Time evictably_quiet_since() const { return std::max(quiet_since(), first_contact.deadline()); }
  bool partitioned() const { return suspicion && suspicion->partitioned != kNever; }

  void note_heard(Time when, const Timing& timing) {
    heard_at = std::max(heard_at, when);
    counts_from = std::min(counts_from, heard_at);
    first_contact.note_heard(when, timing);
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
  // Finds or creates the entry for a living rank.
  PeerState& to(Rank rank, Time now);

  // Marks the observer graph's neighbours as fixed. A new one's silence counts from `grace_until`, until it is heard.
  void follow_graph(Time now, Time grace_until);
  // Drops the entries that have no reason left, and those of failed peers. Returns the failed peers.
  std::vector<Identity> prune(Time now);
  // Starts to gossip with a few more hosts, data peers' hosts first. For when the observers no longer lead to a
  // majority.
  void add_gossip_partners(Time now);
  // Ends the grace for a first contact with the peer, and with the other ranks of its machine.
  void note_standing_cut(PeerState& peer, Time now);

  // See the functions of the same names in detector/failure_detector.h.
  void monitor_data_peer(Identity process, bool lasting, Time grace_until, Time now);
  void release(Rank rank);
  bool has_released(Rank rank) const { return released_.contains(rank); }
  void heard(Identity process, Time when);
  void stalled(Identity process, Stall stall, Time route_open_since, Time now);
  // This process did not run for so long, so it asked nothing of the remote peers that speak only when asked, and their
  // silence is shortened by it. So is that of remote observers, if a full link may have lost their heartbeats.
  void discount_own_pause(Duration pause_gap, bool congested, Time now);
  // Counts every peer's silence and stall from now, whatever is reported later about the time before.
  void restart_timeouts(Time now);

  // Whether this process has used, or has said that it will use, a connection to that one. A partial partition between
  // two processes that exchange no data holds up no call, so it evicts neither.
  bool needs(Identity process, Time now) const;

  // The hosts of the peers that it needs.
  std::set<HostIndex> needed_hosts(Time now) const;

  // The peers that are due a probe, only so that the network keeps its route to their hosts.
  std::vector<Rank> take_keep_warm_due(Time now);

 private:
  bool is_peer(Identity process) const { return process.rank != own_rank_ && view_.living(process); }
  void note_route(const PeerState& peer, Time now);
  bool was_lately_cut_from(Rank rank, Time now) const;
  bool has_lost_route_to(Rank rank, Time now) const;
  bool can_monitor_data_peer(Rank rank, Time now) const;

  const Timing& timing_;
  const View& view_;
  Rank own_rank_;
  std::map<Rank, PeerState> peers_;
  std::vector<bool> frame_seen_;                         // by rank: data has come from it
  std::unordered_map<Rank, FirstContact> first_frames_;  // grace periods for data, by data peer
  std::map<HostIndex, Rank> kept_warm_;
  std::map<Identity, Time> needed_until_;  // of every data peer, whether or not it has an entry
  std::set<Rank> released_;
  // When a partial partition was last seen between this process and a machine.
  std::map<MachineId, Time> lost_routes_;
  Time restarted_at_ = kLongAgo;
  Time next_warming_ = kLongAgo;
};

}  // namespace halyard
