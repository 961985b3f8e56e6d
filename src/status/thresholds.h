// The status page's thresholds. None affects what the library does, only what the tools can show.
#pragma once

#include "base/time.h"

namespace halyard::thresholds {

// A wait is written to the page once it has lasted this long. Writing it costs about 1% of that.
inline constexpr Duration kShowWaitAfter = 50us;
// A test that fails is written to the page at most this often, so that a polling loop stays fast.
inline constexpr Duration kShowFailedTestEvery = 5ms;
// A wait that timed out, or a test that failed, counts as one longer wait if it is retried within this time. It is
// longer than the 200 ms between heartbeats, which bounds how stale the page's clock can be.
inline constexpr Duration kLongestRetryGap = 250ms;
// In a Flood, a thread records one transfer in this many, which makes that a small part of their cost.
constexpr uint64_t kTransfersPerSample = 512;
// The slowest recent step is that of this period and the one before.
constexpr Duration kPeriodOfSlowestStep = 5s;
// The first ring has the spans that are shorter than this, and each further one those up to four times as long.
constexpr Duration kShortestSpans = 64us;
// A wait, or the time between two halo exchanges, is kept as a span too if it is this long.
constexpr Duration kLongEvent = 1ms;
// No processor holds a store back for a tenth as long. If one did, a trace might lose an event.
inline constexpr Duration kStoresAreSeenWithin = 100us;

}  // namespace halyard::thresholds
