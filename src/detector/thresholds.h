// The detector's thresholds. Those of the membership protocol are in membership/thresholds.h.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::thresholds {

// The thread.

// Where the system allows it, this priority keeps a busy program from delaying heartbeats.
constexpr int kDetectorNiceness = -10;
// After delivering events for this long, the thread reads its socket and sends heartbeats, however many are left.
constexpr Duration kEventDeliverySlice = 20ms;
// How soon events are tried again, if the thread that has the agent's lock is blocked.
constexpr Duration kBlockedLockRetry = 2ms;
// A thread that has run for this long in one hold of that lock counts as blocked. Long work is done in slices of less.
constexpr Duration kLongestWorkUnderLock = 200ms;
// The agent's background thread wakes at least so often, so its absence counts as a pause only from then on.
constexpr std::chrono::milliseconds kLongestLoopSleep = 500ms;
// How often a thread looks whether a lease that ran out has been renewed. The detector's next turn decides that.
constexpr Duration kLeasePollPeriod = 1ms;
// A thread that has found this much of the lease left does not read the clocks again for this many of the processor's
// ticks. They take about 25 us, and under 1 ms on any processor.
constexpr Duration kLeaseToSpare = 1ms;
constexpr uint64_t kTicksBetweenLooks = 1 << 16;
// A change in the calendar's lead that may be a sleep of the machine. Two coarse readings can differ by a scheduler
// tick.
constexpr bool is_clock_jump(Duration change) { return change > 50ms || change < -50ms; }

// The datagram socket.

// Bytes in each direction. Datagrams for a lost host stay in the send buffer until ARP gives up on it.
constexpr int kDatagramBufferBytes = 2 * kMiB;
// Datagrams read in one system call, and calls in one turn. Together they exceed a full buffer of real heartbeats, yet
// keep a flood from starving the sender.
constexpr size_t kDatagramsPerRead = 16;
constexpr size_t kReadsPerTurn = 256;

// Detours.

// Datagrams to one peer that are copied in the time of a fast heartbeat. A silent peer is sent ten times as many.
constexpr int kMostCopiedDatagrams = 4;
// The routes to relays are first used this long after the start, which has enough routes of its own to open.
constexpr Duration kFirstWarming = 3s;

// Reachability probes. The counts are of probes ("pings") to one peer, unless they say otherwise.

// How often the findings are passed to membership, which drops a stall that is not repeated.
constexpr Duration kStallReviewPeriod = 100ms;
// Probes may use one in this many of the process's descriptors, up to a limit. Paths may use half of them.
constexpr size_t kDescriptorsPerProbe = 8;
constexpr size_t kMostProbeSockets = 2048;
// Up to this many peers are pinged at the full rate. More peers share that total rate, since the pings would otherwise
// starve this machine.
constexpr int kPeersAtFullPingRate = 8;
// Under congestion a peer counts among those only after this many losses in a row, because short runs are then common.
// After this many among all its peers, a machine is pinged as if it were one peer.
constexpr int kLongRunOfLostPings = 25;
// If this many full-size pings are sent and none connects, data from the peer no longer rules out a cut, which may be
// one-way.
constexpr int kLostPingsForOneWayCut = 25;
// If this many full-size pings connect and none carries its packet, the network drops large packets.
constexpr int kPingsForLargePacketCut = 12;
// This many pings lost before one that connects, and more than a third of the series, mean congestion and not random
// loss.
constexpr int kLostPingsForCongestion = 3;
// This many pings lost in a row before one that connects mean severe congestion.
constexpr int kLostPingsForSevereCongestion = 40;
// Losses in a row that show a cut on a link not known to be congested, and the sum over all peers that does so too. The
// link may have only just filled, so these are nearly all that the lower rate has time for.
constexpr int kLostPingsForCut = 80;
constexpr int kLostPingsForCutOfMany = 480;
// The same under congestion. A link that passed one round trip in twelve would lose so many once in a million tries.
constexpr int kLostPingsForCongestedCut = 160;
// The same under severe congestion: nearly all that the full rate has time for.
constexpr int kLostPingsForSeverelyCongestedCut = 320;
// The same for one peer of a machine whose other peers do connect, where chance is likelier than a cut. A link that
// passed one round trip in 45 would lose 320 once in 1,300 tries, and so many less than once in a million.
constexpr int kLostPingsForCutOfOnePort = 640;

// Comparisons of packet sizes.

// So many trials must lose their large packet and no small one, before any large one arrives. In a queue, or under
// random loss, each is less likely than that arrival, and far less if the losses come in bursts.
constexpr int kDifferencesForLargePacketCut = 16;
// Trials that may be under way at once: those, and a few that come to nothing.
constexpr size_t kMostTrials = 24;
// The small packets are no larger than IPv6 must carry, unless they would then be too many.
constexpr size_t kSmallPacketBytes = 1200;
constexpr size_t kLeastSmallPackets = 2;
constexpr size_t kMostSmallPackets = 8;

// Unanswered pings that are kept for each witness to a cut of data.
constexpr size_t kMostPingsToWitness = 5;

// Fractions of the failure timeout. The times in the comments are for the default of 2 s.

// 0.5 s: an acknowledgement that is owed for longer starts a series of pings.
constexpr Duration ping_after(Duration timeout) { return timeout / 4; }
// 0.25 s between the first two pings. The nth gap is an nth of that, so most series end after few pings.
constexpr Duration first_ping_gap(Duration timeout) { return timeout / 8; }
// 10 ms between pings at the full rate, or 2.5 ms under congestion, where more losses are needed.
constexpr Duration least_ping_gap(Duration timeout, bool congested) { return timeout / (congested ? 800 : 200); }
// 25 ms between pings that can show only when a machine is back, since their loss would prove nothing.
constexpr Duration idle_ping_gap(Duration timeout) { return timeout / 80; }
// 0.5 s between the trials that compare packet sizes, until one has shown a difference.
constexpr Duration comparison_gap(Duration timeout) { return timeout / 4; }
// 25 ms between looks at a comparison's sockets, or 8 ms, with a trial each time, once one has shown a difference.
constexpr Duration comparison_tick(Duration timeout, bool differs) { return timeout / (differs ? 250 : 80); }
// 1 s and 2 s from its start: how long a connection is kept for a trial, and how long for that trial's result.
constexpr Duration call_lifetime(Duration timeout) { return timeout / 2; }
constexpr Duration trial_lifetime(Duration timeout) { return timeout; }
// 4 s: how long a comparison goes on from its start, or from its latest difference. That spans two rounds of trials.
constexpr Duration comparison_length(Duration timeout) { return 2 * timeout; }
// 0.1 s between pings to such a witness, and between the calls that replace a comparison's lost ones.
constexpr Duration witness_ping_gap(Duration timeout) { return timeout / 20; }
// 0.6 s: how much of the silence before a series counts, since a starved process may have begun the series late.
constexpr Duration silence_before_pings(Duration timeout) { return timeout * 3 / 10; }
// 0.2 s: a ping that takes longer to connect has met a long queue.
constexpr Duration slow_ping(Duration timeout) { return timeout / 10; }
// 10 s: how long a sign of congestion is believed. TCP backs off for about as long.
constexpr Duration congestion_memory(Duration timeout) { return 5 * timeout; }

}  // namespace halyard::thresholds
