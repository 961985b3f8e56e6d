// The thresholds for finding a slow host. docs/slow-hosts.md explains the method.
#pragma once

#include "base/time.h"

namespace halyard::launcher::slow_hosts {

// Measuring.

// Each load report covers this long: hundreds of steps, and of the kernel's 10 ms accounting ticks.
constexpr Duration kWindow = 3s;
// For the reports to reach the coordinator, before it reviews those that have.
constexpr Duration kTimeForReports = 500ms;
// In a large job only the voters report every window. The others are asked to watch their own load for so many windows.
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
// ...and the difference is this share of all the time, which is about what a move would gain.
constexpr double kLeastGain = 0.10;
// Its machine is to blame if that delivers at most this share of a typical machine's speed.
constexpr double kSlowShare = 0.75;
// It must also deliver at most this share of the speed of the slowest machine that would remain, if every spare were
// used. Otherwise that one would set nearly the same pace, and the move would only cost a recovery.
constexpr double kShareOfNextSlowest = 0.9;
// The machine's speed matters only if the ranks want a core for this share of their busy time, and do not mostly sleep
// or wait for files, or else if they are stopped for enough of the time to make it slow.
constexpr double kLeastProcessorShare = 0.5;
// All that must hold in this many of the latest so many windows, about 20 s, so that a passing disturbance moves
// nothing.
constexpr int kSlowWindows = 6;
constexpr int kRecentWindows = 7;
// Between any two moves, so that the job has recovered from one before the next.
constexpr Duration kBetweenMoves = 10s;
// Before the same host index is moved again. It doubles each time, in case moving does not help.
constexpr Duration kFirstBackoff = 2min;

}  // namespace halyard::launcher::slow_hosts
