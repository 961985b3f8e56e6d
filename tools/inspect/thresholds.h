// The thresholds of `halyard top`, `why` and `trace`.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace halyard::inspect {

// A shorter wait is normal: it is 20 steps of a job that makes 200 a second. `--stuck-after` overrides it.
constexpr Duration kStuckAfter = 100ms;
// A process whose page has not been updated for five heartbeats is not being scheduled.
constexpr Duration kFrozenAfter = 1s;
// A rank is said not to have communicated only after this long, since an operation's time can be a heartbeat early.
constexpr Duration kClearlyIdle = 500ms;
// By how many writes the counts of healthy neighbours may differ. In lock-step, one neighbour can have signalled this
// step and the next while another has signalled neither.
constexpr uint32_t kLockStepSpread = 2;
// With more ranks than this running, saying that one of them is late would be of no use.
constexpr size_t kFewSuspects = 8;
// The most events in a trace of the whole job. A viewer can still open a trace of this size.
constexpr size_t kEventsInTrace = 1 << 20;
// A page that claims more ranks or hosts is taken for a forgery, since the tools keep a row for each.
constexpr int32_t kMostRanksShown = 1 << 18;

// `halyard trace --slower-than` looks so often, and rests for at least so many times as long as a look has taken.
constexpr Duration kLookForStalls = 50ms;
constexpr int kRestAfterLook = 4;
// A slow step that is under way is awaited for this much longer, since its spans show only once they have ended.
constexpr Duration kForEndOfStall = 5s;
// One part in so many of a slow step explains it.
constexpr int kShareOfAStall = 3;
// Ranks whose busy times differ by less than one part in so many cannot be told apart.
constexpr int kSpreadOfBusyRanks = 8;

// How many tools a launcher serves at once. Beyond that it drops the oldest that has not proved the secret.
constexpr size_t kMostClients = 16;
// A launcher drops a tool's connection after this many seconds without progress.
constexpr int kClientTimeoutSeconds = 10;
// After running out of descriptors or memory, the launcher's server waits this long, so that it does not spin.
constexpr Duration kRetryAfterShortage = 100ms;

// While a launcher has no ranks, `halyard top` looks so often for new ones, and for so long.
constexpr Duration kRestartCheck = 200ms;
constexpr Duration kLongestRestart = 20s;
// A launcher that is asked for, and has no rank in a job, may be between two incarnations for this long.
constexpr Duration kForRanksOfLauncher = 5s;
constexpr int kRepeatsOfAQuestion = 4;  // whose answer, or handshake, has come damaged

}  // namespace halyard::inspect
