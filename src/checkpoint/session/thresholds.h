// The thresholds of the checkpoint layer. journal/checkpoint-pacing.md and journal/checkpoint-loop.md have the reasons.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::checkpoint {

// A copy of the state looks for a failure after so much.
constexpr size_t kCopySliceBytes = 64 * kMiB;
// A snapshot bypasses the cache from this size. Where the cache is large, the C library would not for a whole slice.
constexpr size_t kUncachedCopyBytes = 16 * kMiB;
// A memory file's pages are made so many at a time. The program's own calls of mmap wait for one slice.
constexpr size_t kPrefaultSliceBytes = 2 * kMiB;
constexpr Duration kPagesCheckPeriod = 1ms;
// Changes are tracked in blocks of this size, and a copy compares each block that is said to be unchanged.
constexpr size_t kTrackedBlockBytes = 64 * kKiB;
// A part has this much room for notes of the program's files. If they need more, its memory files are made anew.
constexpr size_t kFirstRoomForNotes = 2 * kKiB;

// A field is compressed if it has so many planes, of so many bytes. With such strips the history stays in the cache.
constexpr size_t kFewestCodedPlanes = 16;
constexpr size_t kSmallestCodedPlane = 2 * kKiB;
constexpr size_t kLongestCodedStrip = 32 * kKiB;
// A field may be predicted from one of so many before it that have its shape. These four numbers are part of the
// format.
constexpr size_t kMostReferences = 4;
// A field of this size is coded by planes, until a save has cost so many times its pause. Then the bytes are what
// costs.
constexpr size_t kLargeFieldBytes = 16 * kMiB;
constexpr int kCostInPausesForVolumes = 4;

// A snapshot is made anew when the tail outgrows it, with one part in so many to spare.
constexpr size_t kSlackOfTail = 4;

// The most hosts whose loss at once a program may ask a checkpoint to survive.
constexpr int kMaxHostsLost = 4;

// How often a thread that waits for a message, or for another thread, checks for a failure. It counts against the 3 s
// within which a failure must be reported.
constexpr Duration kFailureCheckPeriod = 50ms;
// The same for the program's own thread, whose exit the next incarnation is waiting for.
constexpr Duration kPromptCheckPeriod = 10ms;
// The same at the end of an early set-up, where the whole job waits.
constexpr Duration kStragglersCheckPeriod = 4ms;
// For a store's answer that is given at once, and that nothing depends on.
constexpr Duration kStoreReceiptTimeout = 1s;
// From a killed launcher's first closed socket to its last. Between them the kernel may free large memory files.
constexpr Duration kLauncherDeathTimeout = 2500ms;
// After this, a closing is reported though no rank is known to have failed, as none has in an abort.
constexpr Duration kForVerdictAfterClosing = 300ms;
// After a failure, a call to the shared directory is waited for only so long.
constexpr Duration kForDiskAfterFailure = 300ms;
// How long a process that is to start again waits for its streams. Its launcher kills it after 1.5 s.
constexpr Duration kFlushTimeout = 1s;
// How often a flush tries again for a stream to which another thread is writing.
constexpr Duration kHeldStreamCheckPeriod = 100us;
// The library's own threads can spoil a count of the program's.
constexpr int kMostCountsOfThreads = 100;
constexpr size_t kMostInheritedFiles = 64;
// A table of descriptors with so much room is not listed, but tried number by number.
constexpr int kLeastDescriptorsTried = 2048;
// Trying every number of a Fortran unit takes as long as finding so many by their files.
constexpr size_t kMostUnitsFoundByFile = 500;

// A declared file is read and copied in such blocks.
constexpr uint64_t kFileBlockBytes = 256 * kKiB;
constexpr uint64_t kFileCopyBytes = 16 * kMiB;
// Two writes within this time may get the same date.
constexpr Duration kFileTimeTick = 20ms;
// Up to this length, a report that has been closed is kept for a restart by a copy, and not by a second name.
constexpr uint64_t kLongestCopyOfAClosedFile = 256 * kMiB;
// A save notes so many closed files by themselves. Older ones go to a list beside them.
constexpr size_t kMostUnlistedFiles = 256;
// A save looks whether the listed ones are still there, if this long has passed for each since the last look.
constexpr Duration kTimeToLookForAListedFile = 200us;
// Saves of several loops may ask for a file's digests out of order.
constexpr size_t kMostKnownDigests = 16;
// The log of what is done to files has room for about 400,000 events, but takes no more than that share of a limit on
// addresses. A step call reads it once it is long.
constexpr size_t kOpenLogBytes = 64 * kMiB;
constexpr size_t kAddressesPerByteOfLog = 256;
constexpr size_t kLongOpenLogBytes = 256 * kKiB;
constexpr Duration kTimeToWriteAnEvent = 2s;
// A child in which the children's library has not begun by then is not watched.
constexpr Duration kTimeToEnterAChild = 60s;
constexpr uint64_t kTicksOfAnIncarnation = uint64_t{1} << 40;
// A save notes so many of the undeclared files that are written once, and as many inputs.
constexpr size_t kMostNotedFiles = 8192;
// A save looks for the first snapshot of so many forms of name.
constexpr size_t kMostFormsOfNames = 64;
// A file whose date is too recent to show a later change is noted by its digest, up to this length.
constexpr uint64_t kLongestDigestedFile = 16 * kMiB;
// A file that a server has dated so long ago will not get that date again.
constexpr Duration kAgeOfAnOldInput = 1h;
// The ranks pool so many names of files in one round.
constexpr size_t kPooledItemsAtOnce = 1 << 18;
// Two changes of a file that are closer than this may get the same time.
constexpr std::chrono::seconds kCoarsestFileTime = 3s;
// By one rank's message.
constexpr size_t kMostNamedFiles = 4;
// After this a doubt is named again at the end.
constexpr Duration kTimeToOverlookADoubt = 10s;

// A member that has waited so long for the others at a snapshot says so, and they have heard it after the second time.
constexpr Duration kLongSnapshotWait = 50ms;
constexpr Duration kTimeToHearOfSnapshot = 500ms;
// A barrier that keeps being missed is not tried for this many times as long as the latest attempt has wasted.
constexpr int kRestAfterMissedBarrier = 10;
// Members that have waited in vain for each other at so many saves in a row presumably never will meet.
constexpr uint64_t kMostMissedBarriers = 3;

// How often the members agree on whether to save. A move waits this long at most to be noticed.
constexpr Duration kPollPeriod = 250ms;
// While they agree on the call at which to save, each goes on for as many calls as in the latest period, up to these.
constexpr uint64_t kMostCallsBeforeSave = 16;
// So many rounds of a loop may pass until all the objects that one has called are called in the next.
constexpr int kMostRoundsOfMove = 3;
// A rank that has been in halyard_finalize for this long is waiting for others that still have work.
constexpr Duration kLongFinalize = 1s;

// What a loop that may never save takes its first save to cost, pages included. It is high, since that only lengthens
// the interval by its square root. See journal/cheap-shots.md.
constexpr Duration kGuessedCostOfSave = 2ms;
constexpr Duration kGuessedCostPerMiB = 10ms;
// The chosen interval until a checkpoint's cost has been measured.
constexpr Duration kFirstInterval = 500ms;
// Each incarnation in a row that has saved nothing divides the next one's first interval by this.
constexpr int kHasteAfterNoSave = 4;
// The chosen interval is at least this many times as long as a save, which leaves undisturbed steps to compare with.
constexpr int kMinIntervalInSaves = 3;
// About how many checkpoints the cost is averaged over. A single measurement can be off by as much as the cost itself.
constexpr uint64_t kCostSamples = 4;
// Until a job has shown better, each host is taken to last as long as a preemptible machine may. No job is taken to go
// for longer than the second time without a failure, since a shorter interval costs next to nothing.
constexpr Duration kAssumedLifeOfHost = 6h;
constexpr Duration kLongestTimeBetweenFailures = 600s;
// The weight of the assumed time between failures, counted in observed failures. It is low, so that the first failures
// shorten the interval at once: an interval that is half the best costs little, and so does being wrong about a single
// early failure.
constexpr double kAssumptionWeight = 0.1;

// A store mends a part that has gone bad when it is asked again. A disk that fails only its ranks is given up.
constexpr int kMostBadReads = 3;

// So many of a loop's first steps are watched for the arrays that take turns in a field.
constexpr size_t kMostTimeLevels = 4;
// No save for a move is put off for longer until they are back in their first roles, since a notice may be running out.
constexpr Duration kLongestWaitForTurn = 500ms;
// After twelve steps, two, three or four levels that a program swaps unseen are back in their first roles. Slower steps
// get the next best.
constexpr std::array<int64_t, 3> kPreferredTurns{12, 6, 2};
// Up to this size, each member reads all of an input itself.
constexpr uint64_t kInputBytesReadAlone = 256 * kKiB;
// So many hosts keep a job's claim on a shared directory. No loss of under two thirds of adjacent hosts takes them all.
constexpr size_t kClaimKeepers = 3;

}  // namespace halyard::checkpoint
