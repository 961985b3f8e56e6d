// Every tuning constant of the link layer, with its unit and its reason. The limits that both ends must agree on are in
// wire/frame.h. The measurements behind these values are in journal/one-estimator.md.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard {

// Acknowledgements.

// The longest that a receiver holds an acknowledgement so that it can travel with data. It covers a step of an exchange
// even when a machine stalls.
constexpr Duration kMaxAckDelay = 40ms;
// In a slow exchange with a far peer it is held for up to this long, which is under TCP's own retransmit timeout.
constexpr Duration kMaxStripAckDelay = 150ms;
// From the first of these on, two uneven steps often outlast a held acknowledgement. Beside a step longer than the
// second, an acknowledgement costs little, and could not wait for the next strip anyway.
constexpr Duration kShortestSlowStep = 16ms;
constexpr Duration kLongestSlowStep = 100ms;
// From this usual step on, strips keep to one path. At 21 ms that drew as many packets as two paths on real machines.
constexpr Duration kShortestStepOnOnePath = 23ms;
// The longest that a frame which asks for an answer at once may lie unread, while the peer's program computes.
constexpr Duration kMaxReadDelay = 8ms;
// A stream that quiets after at most this many operations is expected to do so again, and asks for its
// acknowledgement with the last of them. That saves the probe which the quiet would send.
constexpr size_t kMaxOperationsBeforePredictedQuiet = 8;

// Timers. timeouts.h derives every timeout from these and from the two estimators.

// No timeout is shorter, since the kernel's timer slack is of this order.
constexpr Duration kTimerGranularity = 100us;
// No estimate of queueing and no backoff is longer, so that a dead path is left well before the failure timeout.
constexpr Duration kMaxTimeout = 200ms;
// A round trip is late when it exceeds the smoothed time by this many mean deviations, as in RFC 9002.
constexpr double kDeviations = 4;
// Under loss a probe leaves sooner, and does not wait out a held acknowledgement.
constexpr double kDeviationsUnderLoss = 3;
// TCP acknowledges a fragment of this many packets at once, so the kernel can tell whether it has arrived. Two would
// do, but the measured mean includes probes and retransmissions.
constexpr double kPacketsForPromptAck = 3;
// For a shorter fragment a probe waits these minimum round trips more, in which a far peer's next strip mostly brings
// the acknowledgement. Without them, three strips in ten drew a probe.
constexpr int kSpareRoundTripsUnderLoss = 4;
// A strip to such a peer is probed only after this many usual steps, unless a step is longer than so many timeouts.
// Probing by the round trip alone added a quarter to the packets at 0.1% loss. See journal/slowest-repair.md.
constexpr int kStepsBeforeProbe = 3;
constexpr int kTimeoutsForASlowStep = 2;
// A probe leaves sooner still as more of the fragments meet a loss, until this share of them does. By then the estimate
// itself is full of retransmission delays, and one probe is little beside a fragment's many packets.
constexpr double kCommonLossShare = 0.2;
constexpr double kDeviationsUnderCommonLoss = 1;
// A peer is near if the minimum round trip is no longer than this. A system call then costs more than a packet, so no
// put is halved and no read is delayed.
constexpr Duration kNearRoundTrip = 100us;
// A near peer's round trip is nearly all the time that it takes to read, and its kernel acknowledges without waiting
// for that. So under loss a probe leaves after this long...
constexpr Duration kNearProbeTimeout = 200us;
// ...or after this part of the smoothed round trip, if that is longer. A fixed timeout cost 13% with 8 ranks to a core.
constexpr int kNearProbesPerRoundTrip = 4;
// A path's counts of packets are read once in this many probe timeouts, which leaves time for the peer to report a
// retransmission as a duplicate before it is counted as a loss.
constexpr int kTimeoutsBetweenLossSamples = 4;
// While nothing is being lost they are read no more often than this, or every second strip would cost a system call.
constexpr Duration kCleanSamplePeriod = 100ms;

// The loss estimate, in lost packets over sent packets.

// The time constant of its decay. Heavy loss is forgotten about 7 s after it ends.
constexpr Duration kLossMemory = 1500ms;
// It is recomputed this often, so that reading it costs a frame one comparison.
constexpr Duration kLossDecayPeriod = 10ms;
// Fewer recent packets count as this many, so that one early loss does not look like a high rate.
constexpr double kMinLossSamplePackets = 500;
// So many recent retransmissions must stay unexplained before a near peer's path makes a process believe in loss, since
// a false belief draws ten probes a step there. A far peer's needs one. Either needs two more for each packet that came
// twice or was overtaken. A link that lost nothing left 1 with no such sign, and 11 beside 7 duplicates.
constexpr double kLeastLossesToNearPeer = 4;
// On a path that reorders packets, so many retransmissions must stay unexplained to count as losses. Reordering alone
// left 3 of 83.
constexpr uint64_t kLeastLossesDespiteReordering = 32;
// A lower rate counts as none, because early probes would then cost more than the losses do.
constexpr double kNegligibleLossRate = 1.0 / 8192;
// From here until the rate is negligible again, loss is heavy, and sockets are tuned for it. Below it the usual
// settings are faster.
constexpr double kHeavyLossRate = 0.004;
// It also takes this many recent losses. By the rate alone, a run of bad luck at 0.1% would do within minutes.
constexpr double kLeastLossesForHeavy = 6;
// The estimate saturates here, which bounds the time to forget and how many hops a report travels.
constexpr double kMaxLossRate = 1.0 / 64;

// Escalation, in probe timeouts in a row on one path.

// One unanswered probe may only have been lost, so the other paths are probed from the second timeout on.
constexpr int kTimeoutsToProbeAllPaths = 2;
// By now the other paths have had three chances to answer.
constexpr int kTimeoutsToOpenPath = 5;

// Hedging: copying a late fragment onto another path.

// Copies are limited to one byte in this many, so that they cannot fill a link that is only slow.
constexpr size_t kBytesPerHedgedByte = 16;
// A path that is this far behind another is more likely dead than slow, and the limit no longer applies. A path whose
// fragments were copied beyond the limit is closed once the copies get through, so that it does not carry them too.
constexpr Duration kHedgeWithoutBudgetAfter = 40ms;
// Fragments in flight after a busy path has closed. A whole window at once could break each new path in turn.
constexpr size_t kRestartFlightFragments = 32;

// Congestion.

// A link counts as congested for this long after it was last seen to carry a frame slowly, and so many round trips
// more. What is left of the failure timeout must be enough for a relay to go round a cut of large packets.
constexpr Duration kCongestionMemory = 800ms;
constexpr int kRoundTripsOfCongestionMemory = 2;
// The peer's word that it is crowded holds until its next frame, or this long, in which several probes have been lost.
constexpr Duration kPeerCrowdedMemory = 3s;
// A long fragment whose round trip exceeds the minimum by no more than this shows that the link is not congested...
constexpr Duration kPromptFragment = 40ms;
// ...for this long, which outlasts nearly all the stalls of 5% random loss.
constexpr Duration kPromptMemory = 500ms;
// Under congestion a path may deliver nothing for this long, which is four of TCP's retransmissions, before it is given
// up.
constexpr Duration kPatienceUnderCongestion = 4s;
// And probes are this far apart. Their answers spare the failure detector its pings, which cost more.
constexpr Duration kProbeGapUnderCongestion = 300ms;
// After a path has broken with a fragment on it, the next is expected to do so too for this long.
constexpr Duration kBreakMemory = 2s;

// Sending.

// Larger payloads are bulk: they wait for a path with no backlog, and keep their order in the stream.
constexpr size_t kSmallPayloadBytes = 4 * kKiB;
// Bulk leaves this much of the window to small payloads, and they take no more while bulk is waiting.
constexpr size_t kSmallShareBytes = 1 * kMiB;
// The most that one service admits from the queues. Meanwhile the process reads nothing, and its waits cannot end.
constexpr size_t kMaxBytesPerRefill = 512 * kKiB;
// Free buffers that are kept for reuse: four send windows, which the copies of a halo exchange never exceed.
constexpr size_t kMaxPooledBytes = 16 * kMiB;
// A put is halved only where packets hold this much. Smaller packets leave in bursts, which halving would break up.
constexpr size_t kMinPacketBytesToHalve = 32 * kKiB;

}  // namespace halyard
