// The thresholds for finding a slow host and for balancing. journal/slow-hosts.md and balancing.md explain the methods.
#pragma once

#include <array>

#include "base/time.h"

namespace halyard::launcher::balance {

// Measuring.

// Each load report covers this long: hundreds of steps, and of the kernel's 10 ms accounting ticks.
constexpr Duration kWindow = 3s;
// For the reports to reach the coordinator, before it reviews those that have.
constexpr Duration kTimeForReports = 500ms;
// Among hundreds of hosts, some report is often late. The one before stands in for it, in so many reviews.
constexpr int kReviewsForLateReport = 2;
// In a large job only the keepers report every window. The others are asked to watch their own load for so many
// windows.
constexpr int kWindowsPerWatch = 10;
// Each time this many watching hosts report in one window, one watch is skipped, which bounds the hubs' work.
constexpr size_t kReportsPerWatchSkipped = 32;
// A watch is renewed early if the typical speed that it gave is no more than this share of the present one. Short of
// that, a machine at 60% of the typical speed still reports.
constexpr double kShareOfSpeedStillCurrent = 0.8;
// The mean time between samples of the processor's speed, and of whether a rank is stopped.
constexpr Duration kSamplePeriod = 100ms;
// Dependent multiplications in one sample of the speed. They take about 0.1 ms, which is 0.1% of one core.
constexpr int kSpeedSampleSteps = 50'000;
// A thread that wanted a core for less than this share of a window is not counted as one that computes.
constexpr double kComputeThreadShare = 0.05;
// For balancing, a window is drawn out until it holds so many steps, or has lasted this long.
constexpr uint64_t kLeastStepsInWindow = 8;
constexpr Duration kLongestWindow = 1min;

// Deciding.

// A host holds the job back if its busiest rank is out of waits for this many times as long as a typical host's...
constexpr double kBusyRatio = 1.25;
// ...and the difference is this share of all the time.
constexpr double kLeastBusyGap = 0.10;
// Its machine is to blame if that delivers at most this share of a typical machine's speed.
constexpr double kSlowShare = 0.75;
// A speed or a pace counts as at least this share of the usual one, so that a standstill gives a finite gain.
constexpr double kLeastShare = 0.01;
// The machine's speed matters only if the ranks want a core for this share of their busy time, and do not mostly sleep
// or wait for files, or else if they are stopped for enough of the time to make it slow.
constexpr double kLeastProcessorShare = 0.5;
// A move must be expected to add this share to the job's steps. Less could not be told from chance afterwards.
constexpr double kLeastGain = 0.2;
// All that must hold in this many of the latest so many windows, about 20 s, so that a passing disturbance moves
// nothing. The job's pace is the mean of as many.
constexpr int kSlowWindows = 6;
constexpr int kRecentWindows = 7;
// A move costs a start-up and about this much. It is made once the job has lost so many times that for want of it.
constexpr Duration kSaveForMove = 1s;
constexpr int kPayback = 3;
// A move has helped if it brought this share of its expected gain. If not, the next must be expected to gain twice as
// much, and at least to double the pace.
constexpr double kShareOfGainThatHelps = 1.0 / 3;
constexpr double kGainAfterVainMove = 1;

// Choosing other blocks.

// Packing, sending and unpacking one cell of a face takes about as long as computing so many.
constexpr double kCellsThatAFaceCosts = 4;
// So the work in all rises with about this power of the number of ranks, for blocks of 64 cells each way.
constexpr double kPowerOfRanksInWork = 0.1;
// Ranks that use less of a core than this may do so only in their waits, so their work need not feel a crowded machine.
constexpr double kLeastCpuThatShowsSpeed = 0.1;
constexpr double kLeastWorkOfSleepers = 0.75;  // as a share of their busy time
// The machines are to blame for dear blocks if the cost of a cell jumps between hosts so many times as much as within
// them, in the mean square.
constexpr double kJumpsThatBlameMachines = 3;
constexpr double kLeastWork = 1e-4;  // of a block, as a share of a step
// Thinner blocks might not fill the ghost cells of a program that has given no min_block_cells.
constexpr int64_t kThinnestBlock = 8;
// From an earlier shape's cut to any other, as a share of the block that it lies in.
constexpr double kLeastDistanceOfKnots = 0.05;
// A host gets at most so many times the ranks that the user gave it.
constexpr int kMostCrowding = 2;
constexpr size_t kNumbersOfRanksToTry = 48;
// Other numbers of ranks are harder to predict than other cuts, so they must promise this many times as much.
constexpr double kGainForOtherRanks = 1.05;
// Between searches, so that those take about a hundredth of the coordinator's time at any size.
constexpr Duration kRestForEachRank = 5ms;

// Moving to them.

// The least gains: for cells that have been dear since the shape began, for any other imbalance, and for blocks that
// correct those of an earlier move.
constexpr double kLeastGainForCells = 0.05;
constexpr double kLeastArisenGain = 0.1;
constexpr double kLeastGainOfCorrecting = 0.025;
// Cells that have been dear since the shape began are cut anew after so many windows...
constexpr int kWindowsOfCells = 3;
// ...if that pays within this time. A user who asks for balancing is taken to have a job that runs on for so long.
constexpr Duration kLeastRestOfJob = 2min;
// Each move shows more of where the cost lies, so another may follow soon. After this time the costs may have changed.
constexpr int kWindowsOfRefining = 2;
constexpr size_t kMostMovesInARow = 5;
constexpr Duration kTimeForRefining = 45s;
// The machines' noise is the mean of about so many windows.
constexpr int kWindowsOfNoise = 20;
// A difference is taken for noise up to so many times the mean change from one window to the next. Noise wanders
// slowly, so it averages out only over more than so many windows. What lies beyond it counts so many times, up to the
// whole difference.
constexpr double kChangesThatAreNoise = 3;
constexpr double kWindowsThatNoiseLasts = 10;
constexpr double kTrustBeyondNoise = 4;
// Any other imbalance must last so many times as long as any host's spell of slowness that has passed, within limits.
constexpr int kTimesLongestSpell = 4;
// Each host has only one chance of a spell that begins with the shape, so such a one is less often an accident.
constexpr int kTimesLongestSpellFromStart = 2;
constexpr Duration kLeastPatience = 45s;
constexpr Duration kLongestPatience = 5min;
constexpr int kMostWindows = kLongestPatience / kWindow;
// It is looked for over these times. A short one finds a machine that has just become slow, and a long one sees through
// more noise.
constexpr std::array<Duration, 3> kHorizons{kLeastPatience, 2min, kLongestPatience};
// Among so many hosts, blocks are also taken if they were chosen from the first half of so many windows, and gain this
// much in the second. With fewer hosts, one long spell would pass for a proof.
constexpr size_t kLeastHostsForProof = 32;
constexpr int kWindowsOfProof = 30;
constexpr double kLeastProvenGain = 0.15;
// A spell that cost less than this share of what a move should gain says nothing about that move's cause.
constexpr double kShareOfGainThatASpellMatches = 0.75;
// A spell has passed once the host has been less than this share as slow for so many windows in a row.
constexpr double kShareOfSpellThatEndsIt = 1.0 / 3;
constexpr int kWindowsThatEndASpell = 2;
// Noise can make a good move seem vain. So the bar that it raises sinks again, more slowly after each.
constexpr Duration kHalfLifeOfRaisedBar = 15min;
// New blocks have helped with this gain, whatever was expected.
constexpr double kGainThatHelps = 0.05;
// The user is told why the job stays after this time. When the reason changes they are told again, but each time no
// sooner than after twice as long.
constexpr Duration kFirstExplanation = 15s;
constexpr Duration kLongestBetweenExplanations = 1h;
// The job goes back if they have lost this share of its pace over kRecentWindows, or the larger share over fewer.
constexpr double kLossThatCounts = 0.02;
constexpr double kClearLoss = 0.15;

}  // namespace halyard::launcher::balance
