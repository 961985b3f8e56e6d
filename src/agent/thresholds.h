// The agent's thresholds, each with its reason. The unit is in the type or at the end of the name.
#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "detector/thresholds.h"

namespace halyard::thresholds {

// Completion

// How long a failed quiet still waits for live peers before it copies the caller's buffers. At 4,096 ranks the verdict
// has already taken up to 2.75 s of the 3 s within which the call must return.
constexpr Duration kFailedQuietWait = 100ms;
// The most that it copies in the rest of that time, at up to 1 s for each GiB.
constexpr size_t kMostCopiedAfterFailure = 192 * kMiB;
// For how long it may copy more than that, if every failure was an exit.
constexpr Duration kTimeToCopyAfterExit = 2s;
// A thread with a long task lets others have the lock after this much work. The failure detector sends no heartbeats
// while it waits for the lock.
constexpr Duration kLongestLockHold = 5ms;
// A thread that waits for the lock behind another tries again this often, in case that one has had no core.
constexpr Duration kLockRetry = 2ms;

// Sending

// A caller waits once its stream has this many operations outside the send window, which bounds their memory.
constexpr size_t kMaxQueuedOperations = 256;
// It also waits once failed quiets have copied this much for the stream, or a caller that ignored the failures could
// use up all memory.
constexpr size_t kMaxDetachedBytes = 64 * kMiB;
// The blocks of a strided put are packed into frames of this size, which is small enough to stay in the L2 cache.
constexpr size_t kScatterFrameBytes = 64 * kKiB;

// A direct copy looks whether its peer has failed after this much, which takes about a millisecond into fresh pages.
constexpr size_t kDirectCopySliceBytes = 2 * kMiB;
// Control messages that have not been taken may use this much memory, which is a thousand of the largest.
constexpr size_t kMaxMailboxBytes = 64 * kMiB;

// Batching

// Operations that are this close on average form a burst. A send takes about three times as long.
constexpr Duration kBurstGap = 3us;
// A batch that the program has left behind is sent after this long. A shorter timer would interrupt every long burst.
constexpr Duration kLongestBatchHold = 1ms;
// A connection can learn to send this many operations of a burst one by one. They take far less than that timer.
constexpr size_t kMostUnbatched = 16;
// Larger puts are not combined, since the extra copy would cost about as much as the fragment that it saves.
constexpr size_t kLargestCombinedPutBytes = 1 * kKiB;

// Hand-off to the background thread

// The long delay covers a step at 200 steps a second, so such a halo exchange never wakes the background thread.
constexpr Duration kLongHandoff = 8ms;
// The short delay covers the moments between a program's calls, and bounds the delay of a get or a quiet from a peer.
constexpr Duration kShortHandoff = 1ms;
// The background thread looks this often whether the leader is stuck. Two looks take less than the failure timeout.
constexpr std::chrono::milliseconds kLeaderWatchPeriod = kLongestLoopSleep;
// While it is, the background thread polls in its place this often.
constexpr std::chrono::milliseconds kStandInPeriod = 1ms;
// A link whose probe timeout is below this needs the short delay. The long one at most triples any other timeout.
constexpr Duration kUrgentTimeout = kLongHandoff / 2;
// A program that never stops sending gets this many times as long as the background thread took, up to kLongHandoff.
constexpr int kSendingPerPoll = 6;
// How long a shorter delay is kept before the longer one is tried again. A wrong try then costs a polling program 2%.
constexpr Duration kHandoffMemory = 50ms;
// A program that calls this soon after a late delivery was polling for it. It allows for a wait for the lock.
constexpr Duration kPromptReturn = 100us;
// After a delivery to such a program the background thread stays awake this long: a round trip to a peer that slept.
constexpr Duration kStayAwakeForPoller = 60us;
// A thread spins this long for the lock before it sleeps. That covers the system calls with which a delivery ends.
constexpr Duration kLockSpin = 10us;

// Waiting

// A waiting thread runs the event loop for this long after the last frame. After that it looks only at its word.
constexpr Duration kTrafficMemory = 50ms;
// How long it spins for a direct store: a few round trips between cores. Spinning for 100 us gained nothing.
constexpr Duration kSpin = 4us;
// How long it spins for a frame: a round trip through the kernel.
constexpr Duration kSpinForFrames = 30us;
// How long it yields before it sleeps. After that, a wake-up adds only a few percent to the wait.
constexpr Duration kStayAwake = 2ms;
// A thread sleeps at once if it has computed this long since its last wait, or, while frames are flowing, if its waits
// end this far apart.
constexpr Duration kLongAbsence = 1ms;
constexpr Duration kSlowCycle = 2500us;
// A yield that takes this long has let another thread run. One that finds nobody takes under 1 us.
constexpr Duration kSharedCoreYield = 4us;
// The thread that runs the event loop sleeps after this many such yields. Values from 1 to 4 measured alike.
constexpr int kMostSharedYields = 3;
// Reading the clock costs about as much as two looks at a word, and a yield as much as a few failed tests.
constexpr int kLooksBetweenClocks = 32;
constexpr unsigned kTestsBetweenYields = 64;

// Routes

// A request for a local peer's segment is repeated at intervals that double from the first of these to the second. It
// is refused only while the peer is starting or is short of descriptors.
constexpr Duration kFirstAttachRetry = 2ms;
constexpr Duration kLongestAttachRetry = 100ms;

// Connections

// How often active connections are examined and reported to the failure detector: a twentieth of its usual timeout.
constexpr Duration kReviewPeriod = 100ms;
// A thread that traffic has woken makes a review this much early, which covers a slow step and so saves a wake-up.
constexpr Duration kEarlyReview = 15ms;
// Such a thread looks this often for the next timer of all active connections. Those of an exchange are longer.
constexpr Duration kDueRefreshPeriod = 4ms;
// How often the failure detector is reminded of a peer that this process is talking to.
constexpr Duration kMonitoringRenewal = 1s;
// A call that waits for a path is taken to have ended if it has not asked again for this long: five of its retries.
constexpr Duration kPathAwaitedFor = 5 * kLongestAttachRetry;
// A spare path is closed after this long unused, and a suspect one after this long without an answer.
constexpr Duration kPathIdleTimeout = 2s;

// How often a sleeping call looks whether its incarnation has been closed, once some rank has been lost.
constexpr Duration kLookForClosing = 100ms;
// How long a call still waits for a living rank after that. The launcher ends the process 1.5 s after the closing.
constexpr Duration kWaitAfterClosing = 500ms;
// How often, in the time of HALYARD_GRACE, a process that works on in a failed job says so.
constexpr int kReportsPerGrace = 50;
// Its calls fail once it has polled in vain, or only made transfers, for so many. It then has one more to exit.
constexpr int kGracesInVain = 5;
// More bytes than probes and acknowledgements come to between two reviews, and fewer than a full packet holds.
constexpr uint64_t kLeastBulkBytes = 1000;
// Once TCP has delivered so many of an overdue fragment, a path may pause for this many of TCP's round trips before
// another is tried. Each copy of the fragment would slow the rest down.
constexpr int kRoundTripsOfPatience = 3;
// A connection is reviewed for this long after its last use, which must be long enough to close its spare paths.
constexpr Duration kActiveAfterUse = kPathIdleTimeout + 5 * kReviewPeriod;
// The first wait before connecting again. Each doubles with every failure, up to the last of these.
constexpr Duration kReconnectAfterRefusal = 1ms;     // the peer's listen queue is briefly full
constexpr Duration kReconnectAfterShortage = 5ms;    // this process is short of descriptors
constexpr Duration kReconnectAfterNoAnswer = 100ms;  // the kernel would repeat a lost SYN only after 1 s
constexpr Duration kLongestReconnectDelay = 400ms;
// While no byte gets through, a path that has been replaced is replaced again only after this long, which doubles.
constexpr Duration kBetweenReplacements = 400ms;
constexpr int kMostDoublingsBetweenReplacements = 2;
// Unfinished connects to one peer. With the delays above they last until the kernel repeats the first one's SYN.
constexpr size_t kMaxConnecting = 4;
// A peer that has needed a new path for this long is called through a relay, and then through the next as often. Two
// direct calls have gone unanswered by then.
constexpr Duration kRelayAfter = 2 * kReconnectAfterNoAnswer;
// So is one whose machine has confirmed nothing for this long while TCP waits for it, however long the round trip is.
constexpr Duration kRelayAfterSilence = 2 * kRelayAfter;
// A relay that moves bulk at so many reviews in a row is slow. A burst on a free link may touch two.
constexpr int kReviewsOfASlowRelay = 3;
// A proven cut of large packets is believed for this long after its relay has closed, in which the next is called.
constexpr Duration kCutMemory = 3s;
// So many damaged records or handshakes, with no progress between them, make a cut. A link that damages one in ten does
// that once in a hundred million tries, and it must then go on for the failure timeout.
constexpr uint64_t kDamageForCut = 8;
// Damage has ended if there has been none for this long, which is over twice the longest wait before another call.
constexpr Duration kDamageMemory = 1s;
// While it amounts to a cut, a path is replaced only after this long, or the two ends would do nothing else.
constexpr Duration kReconnectAfterDamage = 5ms;
// A shortage of descriptors that closing idle paths has not cured in this long is reported as an error.
constexpr Duration kDescriptorShortageTimeout = 1s;
// A process is crowded when this many of its connections are slow. One may be slow because of its other end.
constexpr int kSlowForCrowding = 2;
// A network link counts as overloaded when this many stuck connections overflow its queue. Fewer may have met random
// loss just as a machine stalled.
constexpr int kOverflowingForOverload = 3;
// Stuck connections are throttled for this long afterwards, since throttling itself hides the signs of overload.
constexpr Duration kOverloadMemory = 10s;

// Reading from a path

// This much payload is read straight to its place. Copying less is cheaper than the system calls that would avoid it.
constexpr size_t kDirectReadMinBytes = 32 * kKiB;
// What follows such a payload is read in a small piece, since it may be the start of another.
constexpr size_t kReadAfterDirectBytes = 2 * kKiB;
// The buffer for all other reads. It stays in the L2 cache.
constexpr size_t kReadBufferBytes = 64 * kKiB;
// A burst of packets is left unread for at most this long, and until it is this large, so that a stream keeps flowing.
constexpr Duration kLongestReadDelay = 1ms;
constexpr size_t kMaxDelayedReadBytes = 96 * kKiB;
// With smaller packets a strip often exceeds the congestion window, and its sender needs the acknowledgements.
constexpr size_t kMinPacketBytesToDelayRead = 4 * kKiB;
// Reads from one path in one poll, so that one busy peer cannot starve the others.
constexpr int kMaxReadsPerPoll = 8;
constexpr size_t kMaxSealedBytesPerPoll = 1 * kMiB;

}  // namespace halyard::thresholds
