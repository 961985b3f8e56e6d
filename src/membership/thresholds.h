// Every threshold of the membership protocol. The times in the comments are for the default failure timeout of 2 s.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/time.h"

namespace halyard {

namespace thresholds {

// A network with more hosts than this may take seconds to set up the route between a new pair.
constexpr HostIndex kLargeNetworkHosts = 32;

// The hosts that count towards a majority, and that every heartbeat of an alert tells of. If two fifths of a larger job
// go at random, they hold most of these once in a hundred times.
constexpr size_t kMostVoters = 127;

// The observer graph.

// Up to this many hosts, or ranks of one host, all observe each other. More are arranged in rings.
constexpr uint32_t kFewEnoughToMesh = 8;
// Ranks of a fuller host that one rank of an emptier host observes, so that no host depends on a single observer.
constexpr Rank kMostObservedOnOneHost = 4;
// With at most this many living ranks, a launcher tells all of them about an exit, since one missed exit could cost
// them their majority.
constexpr Rank kFewEnoughToTellAll = 32;
// When every process within this many hops has started, a new observer's silence is no longer put down to a slow start.
constexpr int kFormedDepth = 6;

// The peer table. These keep a process's cost independent of the job's size.

// Hosts that are monitored because of traffic. Any others are left to their own observers and to the stall detector.
constexpr int kMostMonitoredDataHosts = 16;
// Beyond this many entries a new stall is ignored, since the stalls already listed will lead to verdicts.
constexpr size_t kMostPeers = 96;
// Extra gossip partners of a process whose observers no longer lead to a majority.
constexpr int kMostExtraPartners = 8;
// Requests for a reply that must go unanswered before an eviction. A starved process sends so few that a short run of
// losses would otherwise look like a cut.
constexpr int kLeastUnanswered = 8;

// Machines at a time that are probed because a first contact with them is late. Any others keep their grace.
constexpr size_t kMostRoutesInQuestion = 32;

// Hosts that each end of a broken pair probes. A host that has lost a third of the job misses fewer than three of them
// about once in 3,000 times.
constexpr size_t kWitnesses = 32;
// Hosts that each end of a cut of data pings.
constexpr size_t kDataWitnesses = 7;
// Broken pairs by which one end must lead the other for witnesses not to matter. They are the weaker evidence, because
// a route that is slow to open looks like a cut.
constexpr size_t kClearLeadInPairs = 2;
// To outweigh a smaller lead, the other end must miss over so many times as many witnesses. Where routes are slow, both
// ends miss most of theirs, and the one that has more witnesses misses more.
constexpr int kWitnessRatioOverAPair = 3;

// Relays for each pair of hosts. One may be paused, or behind the same cut. Each costs a route that is kept warm.
constexpr size_t kRelaysForAPair = 2;

// Gossip.

// Log entries in flight to one peer: ten datagrams of verdicts.
constexpr uint32_t kLogWindow = 1024;
// Datagrams of updates sent to one peer at once. New peers are sent the whole log, which must not fill their sockets.
constexpr int kMostLogDatagramsAtOnce = 4;
// Sends of updates that may follow each other at the fastest rate, before the limiter slows them.
constexpr int kGossipBurst = 10;
// Partition reports kept: ten datagrams. A tenth of 1,000 hosts that stop receiving cause about 600.
constexpr size_t kMostReports = 1024;
// Pairs remembered after their eviction. They matter only in a slow cut, which breaks few, and they too are gossiped.
constexpr size_t kMostSettledPairs = 16;
// Further room for reports within a host, since a host with none is taken to confirm that its ranks are alive.
constexpr size_t kMoreReportsWithinHosts = 512;

}  // namespace thresholds

// The intervals, most of which scale with HALYARD_FAILURE_TIMEOUT.
struct Timing {
  Timing(Duration failure_timeout, Duration startup_timeout, HostIndex hosts)
      : enforced(failure_timeout > Duration::zero()),
        timeout(enforced ? failure_timeout : 2s),
        startup(startup_timeout),
        large_network(hosts > thresholds::kLargeNetworkHosts) {}

  bool enforced;  // whether silence is ever a failure
  Duration timeout;
  Duration startup;
  bool large_network;

  // Sending. A longer timeout does not slow heartbeats, so that exits stay quick.

  Duration heartbeat = std::min<Duration>(timeout / 10, 200ms);
  Duration fast_heartbeat = heartbeat / 2;  // 0.1 s: during an alert
  Duration flush = heartbeat / 10;          // 20 ms: updates that arrive this close together are sent together
  Duration resend = heartbeat / 5;          // 40 ms before updates are sent again; it doubles up to a heartbeat
  Duration fast_probe = timeout / 800;      // 2.5 ms between probes of a peer that only others can hear
  Duration leave_period = heartbeat * 5;    // 1 s for which a process that leaves, or is excluded, repeats that
  Duration keep_warm = 10s;                 // between probes of an idle route, which some networks drop after 30 s
  Duration stragglers = 10s;                // for which start-up on a large network waits for its last observers
  // 10 s for an observer to be first heard in a small job's restart. It must have its verdict before halyard_init times
  // out, which names nobody.
  Duration restart_grace = startup / 6;

  // A peer's silence. A pause of 1.5 s can look like 1.7 s, and a verdict must have crossed the job by 3 s.

  Duration probe_after = percent(22);       // 0.44 s: two heartbeats are missing, so each one sent asks for a reply
  Duration suspect_after = percent(45);     // 0.9 s: the alert is raised, in time for the vector to cross the job
  Duration partition_after = percent(50);   // 1 s: a peer that is alive this far into the silence is cut off, not dead
  Duration silent_after = percent(115);     // 2.3 s: the verdict; a process that wakes after 2 s excludes itself
  Duration evict_after = percent(120);      // 2.4 s: one end of a partial partition is evicted
  Duration stalled_after = percent(125);    // 2.5 s: the same if only data is cut
  Duration no_quorum_after = percent(125);  // 2.5 s: a process that has heard no majority excludes itself
  Duration verdict_overdue = percent(133);  // 2.66 s: a verdict should have come; giving up now still answers in 3 s
  Duration answer_due = percent(138);       // 2.76 s: the caller is answered, with or without a verdict
  Duration longest_pause = percent(88);     // 1.76 s: how long a pause of 1.5 s can look
  Duration deaf_after = percent(20);        // 0.4 s: four fast heartbeats, missed from most observers, show a cut then
  Duration confirmation = percent(15);      // 0.3 s for others to acknowledge a verdict, which is sent four times in it
  Duration eviction_hold = percent(5);      // 0.1 s for all observers to do so, once it is known to have got out
  Duration blocked_after = percent(80);  // 1.6 s for which a lock is seen blocked, and so about 2 s since it was taken
  Duration linger = percent(200);        // 4 s for which a peer is monitored after the reason for it has ended
  Duration slow_contact = percent(50);   // 1 s: a new route that delays a packet this long may stall again...
  Duration settling = percent(250);      // ...until it has worked for 5 s without such a delay

  // The lease.

  Duration lease = percent(150);        // 3 s; a process that hears no majority has excluded itself well before
  Duration lease_proof = percent(155);  // 3.1 s of silence show that it has run out, though clocks differ by 0.1 s
  Duration doubt_after = percent(90);   // 1.8 s out of touch: exits then count against this process...
  Duration doubt_lasts = percent(55);   // ...until it has been back in touch for 1.1 s
  Duration doubt_proof = percent(95);   // 1.9 s of silence show that a process is in such doubt
  Duration last_word = percent(50);     // 1 s: how recently a process that exits must have been heard to keep its vote

  // Gossip.

  Duration tick = std::max<Duration>(timeout / 64, 1ns);  // 31 ms: the unit of ages, so that a byte covers 8 s
  Duration alert = percent(50);                           // 1 s for which a suspicion keeps the whole job gossiping
  Duration round_trip = percent(25);     // 0.5 s for an indirect probe to reach the other observers and return
  Duration quorum_poll = percent(65);    // 1.3 s for an alert to cross the job and the heartbeat vector to return
  Duration recent = percent(75);         // 1.5 s: older signs of life and reports do not count
  Duration pair_memory = percent(375);   // 7.5 s, about the greatest age: how long an evicted pair is still evidence
  Duration least_probing = percent(10);  // 0.2 s for which a peer must have been alive under fast probes
  Duration heal_grace = percent(15);     // 0.3 s for a peer to be heard after a cut heals, before verdicts resume

  // While some link is congested.

  Duration makeup_probe_after = percent(15);  // 0.3 s: a heartbeat has been lost, so the peer is probed...
  Duration makeup_probe = timeout / 64;       // ...every 31 ms, until it is heard or suspected
  Duration pause_gap = percent(30);           // 0.6 s: a peer that nobody hears for this long may have paused
  Duration congested_probing = percent(45);   // 0.9 s of fast probes, with no such gap, before an eviction
  // 2.1 s: a stall evicts sooner than otherwise, because its verdict is slower to spread. It needs no margin for a
  // pause, since the peer must have been heard all through the run of lost pings.
  Duration congested_stalled_after = percent(105);

 private:
  Duration percent(int share) const { return timeout / 100 * share; }
};

}  // namespace halyard
