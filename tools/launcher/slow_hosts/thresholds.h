// The thresholds for finding a slow host. journal/slow-hosts.md explains the method.
#pragma once

#include "base/time.h"

namespace halyard::launcher::slow_hosts {

// Measuring.

// Each load report covers this long: hundreds of steps, and of the kernel's 10 ms accounting ticks.
constexpr Duration kWindow = 3s;
// For the reports to reach the coordinator, before it reviews those that have.
constexpr Duration kTimeForReports = 500ms;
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

}  // namespace halyard::launcher::slow_hosts
