// The host's intervals and limits, each with its reason. Those that a user may need to change are settings.
#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace halyard::launcher {

// Ending ranks and jobs.

// Time for a rank that the job has evicted to see its error and print it, before it is killed.
constexpr Duration kTimeToReportError = 500ms;
// If its threads have waited for a core for this long in all by then, it gets this much more. With 16 busy ranks on
// each core, a call can take most of a second to return.
constexpr Duration kStarvedFor = 200ms;
constexpr Duration kMoreTimeToReportError = 1s;
// How long after the failure timeout the launcher itself declares a stopped rank failed. A verdict normally comes
// first.
constexpr Duration kVerdictHeadStart = 1500ms;
constexpr Duration kVerdictHeadStartInInit = 400ms;  // nobody observes a rank that has never been heard
// The interval between checks of whether a rank that is joining has been stopped inside its wrapper.
constexpr Duration kStopCheck = 250ms;
// The same for whether the processes that a signalled wrapper has left are still running.
constexpr Duration kGroupCheck = 50ms;
// Those that a rank has left are idle once none has used more than one part in so many of a core, for so long.
constexpr int kLeastShareOfWork = 10;
constexpr Duration kIdleLeftover = 100ms;
constexpr Duration kFirstLookAtLeftovers = 2ms;
// A task's time is counted at this interval, so that a suspension counts for no more than two.
constexpr Duration kTaskTimeCheck = 250ms;
// Time for a wrapper whose member has failed to exit too, and so to give the status.
constexpr Duration kForWrapperToExit = 2s;
// So many programs of one rank are watched at once before any joins. Each takes a descriptor.
constexpr size_t kMostPredecessors = 4;
// Time for ranks to exit after Ctrl-C, and after an abort.
constexpr Duration kAfterInterrupt = 3s;
constexpr Duration kAfterAbort = 1s;
// The least time that a signalled launcher leaves its reader to take the last output.
constexpr Duration kTimeForLastOutput = 1s;
// A signal that is repeated within this counts once, as when it is sent to the launcher and then to its group.
constexpr Duration kSameSignal = 300ms;
// Time for a failed rank's own launcher to give its exit status, which the failures of other ranks can outrun.
constexpr Duration kForExitStatus = kForWrapperToExit + 500ms;
// MPI aborts as soon as a peer's connection is reset. In a job that can restart, the news of that loss has this long to
// come first: from this host, and beyond the failure timeout from another, which may have to elect a new leader too.
constexpr Duration kForNewsOfLocalLoss = 500ms;
constexpr Duration kForNewsOfLostHost = 2s;
// A machine that shuts down signals all its processes within this time.
constexpr Duration kForSignalToLauncher = 1s;
// The delay before saying why a job is ending. Most have ended by then, and their last line says it.
constexpr Duration kBeforeExplaining = 1s;
// The interval between checks for ranks that are dumping core, and how many ranks one check covers. Each rank costs
// about 20 us.
constexpr Duration kCoreDumpCheck = 250ms;
constexpr size_t kRanksPerCoreDumpCheck = 128;
// A restart waits for a dump or a killed process, and so for its memory, for one part in so many of the start-up
// timeout.
constexpr int kCoreDumpShareOfStartup = 4;
constexpr Duration kLeastTimeToDie = 1s;
// Ranks with no checkpoint loop are started again for speed alone only until they have run so long.
constexpr Duration kWorkWorthKeeping = 60s;

// Doing without the record.

// How long a launcher whose ranks have ended early waits to learn the job's ending, without a lease and with one.
constexpr Duration kLeastWaitForEnding = 1s;
constexpr Duration kMostWaitForEnding = 5s;
// The interval between checks of the deadlines below. No restart waits for one.
constexpr Duration kDeadlineCheck = 250ms;
// Ranks that were watched until they finalized may run this long without a lease, which a full link may have starved.
constexpr Duration kUnleasedAfterFinalize = 3s;
// Ranks that wait for the store hear of a cut this long before they are killed for it.
constexpr Duration kWarningOfCut = 300ms;
// The guard leaves the launcher so long to act on the end of a lease, and from then on looks so often at the ranks that
// may outlive it. The two are within what the keepers allow for, which is record::kClockMargin.
constexpr Duration kGuardsHeadStart = 5ms;
constexpr Duration kGuardsLook = 10ms;
constexpr Duration kGuardsLongestSleep = 2s;
// A host counts as a relay for so long after it has carried data.
constexpr Duration kRelayInUse = 5s;
// A launcher that has left keeps its connections for so many versions of the record.
constexpr uint64_t kVersionsBeforeForgetting = 8;
// How long a launcher goes on once half of the keepers have exited. Its list of them may be out of date.
constexpr Duration kWithoutKeepers = 3s;
// How long it goes on without a lease in a job that cannot restart, while no failure detector runs. A link may be full
// with the job's results.
constexpr Duration kSilenceWithoutRestarts = 20s;
// A rank in halyard_init cannot wait for that. It is answered once the launcher has seen a lease, with less than the
// first time left, go unrenewed for the second. The keepers have given its host up by then.
constexpr Duration kLastOfLease = 1s;
constexpr Duration kUnrenewedInInit = 700ms;
constexpr Duration kDeadlineCheckInInit = 25ms;
// After this long without a lease it no longer sends newcomers to its job.
constexpr Duration kBeforeCutOff = 3s;
// Of the time that --notice gives, the ranks may take so many hundredths to save, and the launcher so many to exit.
constexpr int kPercentOfNoticeToSave = 66;
constexpr int kPercentOfNoticeToExit = 90;
// Time to hand over a vote and shards, after a signal that is no notice.
constexpr Duration kLeavingTimeout = 3s;

// Guests.

// They may use this share of the free memory. The rest is left for the page cache, and for ranks that grow.
constexpr uint64_t kPercentOfFreeMemoryForGuests = 80;
constexpr Duration kRoomCheck = 1s;

// Tasks.

// A launcher writes at once that its own task is done, and the others' at this interval. It looks so often whether the
// write has ended.
constexpr Duration kLedgerInterval = 1s;
constexpr Duration kLedgerIntervalPerHost = 10ms;  // a shared directory gets at most 100 such writes a second
constexpr Duration kLedgerCheck = 5ms;
// Between updates of what `halyard top` shows, and between the lines that count the tasks.
constexpr Duration kBoardInterval = 200ms;
constexpr Duration kProgressInterval = 10s;

// Rank 0's input.

// So much of a pipe is kept.
constexpr size_t kMostInputCopied = 64 * kMiB;
// A larger file would take the ranks' memory. It is read again in place, if it has not changed.
constexpr size_t kMostInputSealed = 1024 * kMiB;
// Pieces double for as long as each comes quickly, so neither a slow link nor a busy launcher is given long ones.
constexpr size_t kFirstInputPiece = 256 * kKiB;
constexpr size_t kLongestInputPiece = 4 * kMiB;
constexpr Duration kQuickInputPiece = 100ms;
// Between questions for an input that has not come.
constexpr Duration kInputQuestionInterval = 1s;

// A save waits so long for a line to end, and then has it written as far as it goes.
constexpr Duration kForEndOfLine = 100ms;
// Others' lines wait so long for the end of one that a save has made the launcher begin.
constexpr Duration kForBegunLine = 1s;

}  // namespace halyard::launcher
