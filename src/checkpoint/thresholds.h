// The thresholds of the checkpoint layer. journal/checkpoint-pacing.md has the measurements behind them.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::checkpoint {

// How often a loop goes back again because a thread has only now been told of a failure. At worst each of a large
// machine's threads is told in a step of its own.
constexpr uint64_t kLateRollbacksForEachFailure = 256;

// A copy of the state looks for a failure after so much. The C library bypasses the cache only for copies this large.
constexpr size_t kCopySliceBytes = 64 * kMiB;

// The most data shards that a member's state is cut into. With one parity shard, four cost 25% more traffic than a
// single copy. More would save little, and each adds a peer that the member must keep connections to.
constexpr int kMaxDataShards = 4;
// The most hosts whose loss at once a program may ask a checkpoint to survive, and how many it survives by default.
constexpr int kMaxHostsLost = 4;
constexpr int kDefaultHostsLost = 2;
constexpr int kMaxShards = kMaxDataShards + kMaxHostsLost - 1;

// The unit in which a state is compared with the previous checkpoint's. A smaller one would spend more on a put's
// system call than it saved in bytes.
constexpr size_t kChangeBlockBytes = 16 * kKiB;
// The part of a block that is compared first. It is longer than the ghost cells that may start a row.
constexpr size_t kChangeHeadBytes = 512;

// The bytes that a save may have unacknowledged while the program waits for it. It fills the link's send window, and
// bounds what must be copied to release the buffers after a failure. In the background HALYARD_CHECKPOINT_WINDOW
// applies.
constexpr size_t kUrgentWindow = 4 * kMiB;

// A background thread that waits for its writes to land sleeps between its checks, at first for the shorter time, which
// is about a round trip, and doubling up to the longer, at which its checks cost under 0.2% of a core.
constexpr Duration kShortestPause = 250us;
constexpr Duration kLongestPause = 4ms;
// How often a thread that waits for a message, or for a background thread, checks for a failure. It counts against the
// 3 s within which a failure must be reported.
constexpr Duration kFailureCheckPeriod = 50ms;
// A member that has waited so long for the others at a snapshot says so.
constexpr Duration kLongSnapshotWait = 50ms;

// How long a restore waits for the redundancy to be rebuilt at full speed, before it leaves the rest to the background.
// Until then a further loss counts together with the last. This much fits beside detection in a recovery of 5 s.
constexpr Duration kRebuildHeadStart = 500ms;

// How long a restore waits for a write that a failure has interrupted. A slower disk must not hold the recovery up.
constexpr Duration kInterruptedWriteTimeout = 1s;
// How long a new job waits for a directory's lock, which the processes of a job that has just been killed may still
// have.
constexpr Duration kLockTimeout = 2s;
// How long a new job waits for more spares to join, when it knows of a checkpoint or a file that it cannot find.
constexpr Duration kLateSpareTimeout = 10s;
// How long a rank waits for its launcher, which gives up on others much sooner, to list their files and to fetch one.
// A fetch may queue behind those of the whole job.
constexpr Duration kLauncherAnswerTimeout = 60s;
// A replacement's first write waits so long to hear where its predecessor's directory was mounted, and then goes ahead.
constexpr Duration kMountAnswerTimeout = 2s;
constexpr Duration kFetchTimeout = 3600s;

// How often the members agree on whether to save. Each agreement has this long to cross the group before it delays a
// step, and a drain waits for at most two of them.
constexpr Duration kPollPeriod = 250ms;
// In a large or crowded job an agreement takes longer, and the period is this many times what the latest one took. The
// limit leaves a drain most of a preemption notice for its save.
constexpr int kPollPeriodInPolls = 2;
constexpr Duration kLongestPollPeriod = 4s;
// An agreement that has not been reached after so many periods is brought forward, since the steps have slowed down.
constexpr int kPollDeadlineInPeriods = 2;
// The factor by which the number of steps between two agreements may grow, in case the first steps are unusually quick.
constexpr uint64_t kMaxPollGrowth = 4;

// How often a process looks for a question from its launcher about a move, and how often it reviews its answer to one.
constexpr Duration kMoveCheckPeriod = 100ms;
constexpr Duration kMoveAnswerPeriod = 25ms;
// A move stops counting on an object's next save when the object has made no step for this long, and for this many
// times its longest recent step. Its thread may be waiting for a group that stands still.
constexpr Duration kShortestIdleTime = 5s;
constexpr int kIdleTimeInSteps = 3;
constexpr int kStepsRemembered = 64;
// How long a group on one machine goes by the answer that no other machine sees its directory.
constexpr Duration kSharingRecheck = 10s;

// Of how many saved steps a member remembers what was exchanged. A restore goes back to one of the latest three.
constexpr size_t kStepsKeptForReplay = 4;

// The steps for which a field's binding is remembered. They show two whole turns of up to four time levels.
constexpr size_t kRotationSteps = 8;

// The chosen interval until a checkpoint's cost has been measured.
constexpr Duration kFirstInterval = 500ms;
// The chosen interval is at least this many times as long as a save, which leaves undisturbed steps to compare with.
constexpr int kMinIntervalInSaves = 3;
// About how many checkpoints the cost is averaged over. A single measurement can be off by as much as the cost itself.
constexpr uint64_t kCostSamples = 4;
// The assumed time between failures, until some have been seen.
constexpr Duration kDefaultTimeBetweenFailures = 600s;
// The weight of the assumed time between failures, counted in observed failures. It is low, so that the first failures
// shorten the interval at once: an interval that is half the best costs little, and so does being wrong about a single
// early failure.
constexpr double kAssumptionWeight = 0.1;

}  // namespace halyard::checkpoint
