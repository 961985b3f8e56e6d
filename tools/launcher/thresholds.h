// The launcher's intervals and limits, each with its reason. Those that a user may need to change are settings instead.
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
// For a rank that is evicted or moved to copy its part of a checkpoint for its replacement: several GiB.
constexpr Duration kTimeToPackShards = 10s;
// How long after the failure timeout the launcher itself declares a stopped rank failed. A verdict normally comes
// first.
constexpr Duration kVerdictHeadStart = 1500ms;
// The interval between checks of whether a replacement that is joining has been stopped inside its wrapper.
constexpr Duration kStopCheck = 250ms;
// Time for a wrapper whose member has failed to exit too, and so to give the status.
constexpr Duration kForWrapperToExit = 2s;
// Time for ranks to exit after Ctrl-C, and after an abort.
constexpr Duration kAfterInterrupt = 3s;
constexpr Duration kAfterAbort = 1s;
// The least time that a signalled launcher leaves its reader to take the last output.
constexpr Duration kTimeForLastOutput = 1s;
// A signal that is repeated within this counts once, as when it is sent to the launcher and then to its group.
constexpr Duration kSameSignal = 300ms;
// Time for a failed rank's own launcher to send its exit status, which a verdict can outrun.
constexpr Duration kForExitStatus = 2s;
// Time for the other hosts' reports that they are done, which a signal can outrun.
constexpr Duration kForLastReports = 1s;
// The delay before saying why a job is ending. Most have ended by then, and their last line says it.
constexpr Duration kBeforeExplaining = 1s;
// The interval between checks for ranks that are dumping core, and how many ranks one check covers. Each rank costs
// about 20 us.
constexpr Duration kCoreDumpCheck = 250ms;
constexpr size_t kRanksPerCoreDumpCheck = 128;
// A replacement waits for its predecessor's dump, and so for its memory, for one part in so many of the start-up
// timeout.
constexpr int kCoreDumpShareOfStartup = 4;

// Replacing ranks.

// The delay between attempts that fail before they join. It doubles, and the longest keeps recovery prompt once a fault
// clears.
constexpr Duration kFirstRestartDelay = 100ms;
constexpr Duration kLongestRestartDelay = 1s;
// Time for the other launchers to confirm that this one still holds its index, if some rank here shows that it does.
constexpr Duration kConfirmationTimeout = 2s;
// Time for a launcher that has been out of touch, and hears that the job has finalized, to hear who holds its index.
constexpr Duration kTimeToHearOfTakeover = 5s;
// The interval between checks of the ranks that have failed and not been replaced.
constexpr Duration kMissingRankReview = 250ms;
// A host offers its index to a spare when so many attempts in a row have failed before joining; or when no rank here
// has managed to join for so long; or when its ranks are cut off on two occasions within the window.
constexpr unsigned kAttemptsBeforeYielding = 4;
constexpr Duration kJoiningTimeout = 5s;
constexpr Duration kEvictionWindow = 60s;
// In a job of more hosts than this, the first packet to a new peer can take seconds. The wait to join is then longer,
// and connections to hubs are not started afresh early.
constexpr size_t kMostHostsOnSmallNetwork = 32;
constexpr Duration kJoiningTimeoutOnLargeNetwork = 25s;
// Between a launcher's signs of life while its ranks are joining a new job.
constexpr Duration kStartingInterval = 1s;
// Evictions this close together are one occasion.
constexpr Duration kSameEviction = 1s;

// Agreeing on the placement.

// Hosts that vote on a change. In a larger job they are a sample, so that a change costs the same at any size. With so
// many, a partition that takes a third of the hosts at random takes half of the voters about once in 27 times.
constexpr size_t kMostVoters = 32;
// Hosts beyond the voters that are asked how much room they have, for each rank that may become a guest.
constexpr size_t kHostsAskedForEachGuest = 2;
// How many working coordinators each launcher stays connected to, so that losing one costs no new connection.
constexpr size_t kCoordinators = 2;
// How many it tries when they do not answer, since all that a holder calls compete with each other. It goes further if
// they have all failed, and so does a spare that none answers.
constexpr size_t kMostCoordinators = 12;
// How long each coordinator leaves work to the one before it. An ordinary round takes well under this.
constexpr Duration kCoordinatorStagger = 600ms;
// After a majority has answered a survey, for the rest. It adds directly to the time that a takeover takes.
constexpr Duration kAnswerWindow = 150ms;
// Between rounds that find nothing to do, as while a verdict is still spreading.
constexpr Duration kRoundInterval = 100ms;
// Before a round's message is sent again, to launchers that have only just connected.
constexpr Duration kRoundResend = 400ms;
// How much longer a round is given if every holder votes. Among 1,000 it passes 4,000 packets through each hub, which
// takes about 0.4 s of a whole processor.
constexpr int kSlowdownIfEveryHolderVotes = 4;
// Between a spare's messages to the coordinators, and between those of a launcher that wants something.
constexpr Duration kStandbyInterval = 500ms;
constexpr Duration kAttentionInterval = 250ms;
// A larger job has more spares. So a spare that is being answered waits one kStandbyInterval per this many hosts.
constexpr HostIndex kHostsPerStandbyInterval = 100;
// A spare or a coordinator that has been silent for this long is not counted on. Three of its messages were due.
constexpr Duration kPeerSilence = 1500ms;
// Between broadcasts of the version, while a launcher that had missed a change could be holding the job up.
constexpr Duration kVersionReminder = 1s;
// The step of the protocol's clock while it has something to do.
constexpr Duration kPlacementTick = 20ms;
// Added to that while nothing is held up, but voters that were overruled behind a cut may come back.
constexpr Duration kRestBetweenOverruledReminders = 9s;
// A backup hub that is no longer needed stays connected for this long, so that what was sent through it arrives.
constexpr Duration kBackupHubLinger = 2s;
// While another hub works, a large job's calls to a new backup hub are spread out by this much for each host. The new
// hub shares its processor with ranks, and a thousand first packets at once can stall a machine's network for seconds.
constexpr Duration kBackupHubCallGap = 10ms;

// Guests and moves.

// Time for a spare to arrive, or for a lost host to come back, before survivors take its ranks. Guests slow their hosts
// down, and handing them back costs a checkpoint and a recovery.
constexpr Duration kWaitForSpare = 10s;
// Before the ranks have met, a job ends if a lost host's ranks have found no place in this time.
constexpr Duration kStartUpTakeoverTimeout = kWaitForSpare + 10s;
// The interval between attempts to find room for ranks that did not fit.
constexpr Duration kGuestRetry = 2s;
// Guests may use this share of the free memory. The rest is left for the page cache, and for ranks that grow.
constexpr uint64_t kPercentOfFreeMemoryForGuests = 80;
// Time for a checkpoint after SIGTERM. The shortest notice that a cloud gives is 30 s.
constexpr Duration kPreemptionTimeout = 25s;
// From a spare's coming until it holds an index that was vacant.
constexpr Duration kForNewSpareToTakeIndex = 1s;
// For the hosts that had notice first to leave, and for their spares to get the table of ranks from the last.
constexpr Duration kForSparesAheadToGetTheJob = 2s;
// With this much of that left, a host stops waiting for its turn to save.
constexpr Duration kTimeForLastSave = 10s;
// How long a group that has saved for a move stands still for ranks of the same move that make no steps. They may be
// waiting for that very group. They then go back to their latest checkpoint, if that is safe.
constexpr Duration kReadyTimeout = 10s;
// How long a move waits for a new process to make its checkpoint objects, before taking it for one that keeps none.
constexpr Duration kTimeForSetUp = 3s;
// How long a move that nobody has asked for waits for its ranks' consent, and how long guests that have not consented
// stay before they are asked again.
constexpr Duration kConsentTimeout = 10s;
// Time for the other launchers to agree that a signalled host is leaving, or has left. After that they find out from
// its silence.
constexpr Duration kLeavingTimeout = 3s;
// How long `halyard drain` waits to hear again from a launcher whose machine is still needed, before it fails.
constexpr Duration kSilenceOfNeededLeaver = 15s;
// Rank 0's input is copied to every host if the copies come to no more than this together. So much of a pipe is kept.
constexpr size_t kMostInputCopied = 64 * kMiB;
// A larger file is compared with the input of the launcher that takes rank 0, which holds its loop up for the reading.
constexpr size_t kMostInputCompared = 1024 * kMiB;

// Looking for checkpoint files on other machines. A question is repeated at this period. The spares, whose number is
// not known, get a few periods to answer, and the hosts as long as it takes to replace one that has failed.
constexpr Duration kFileQueryPeriod = 200ms;
constexpr Duration kTimeForSpares = 400ms;
// A spare that was started before the hosts may call this long after they have met: its backoff, and a lookup of their
// address that was under way. Until then nobody is told that there are no files.
constexpr Duration kTimeForEarlySpares = 2s;
// For how long, as a part of the start-up timeout, a spare goes on trying a program that does not reach halyard_init,
// while the other hosts could run its ranks.
constexpr int kPartsOfStartUpForUnfitSpare = 6;
// Likewise, for how long it lets its first ranks wait inside halyard_init.
constexpr int kPartsOfStartUpForSpareToJoin = 3;
constexpr Duration kFileListTimeout = 10s;
// How long a launcher's offer of left shards is counted on, if it is not repeated.
constexpr Duration kOfferLifetime = 5s;
// How long a host waits for its own ranks to name their directory, in case its path differs from the asker's.
constexpr Duration kTimeToNameDirectory = 1s;
// A file travels in chunks. One from each of 1,000 hosts takes a hub's link of 1 Gbit/s about a second.
constexpr size_t kFileChunkBytes = 128 * kKiB;
constexpr Duration kFirstChunkWait = 1s;
constexpr Duration kFileChunkTimeout = 16s;

}  // namespace halyard::launcher
