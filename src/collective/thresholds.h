// The thresholds of the collective layer.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::thresholds {

// The most children that a member has on its own host, and the most on other hosts. It bounds a member's connections,
// and gives a tree of 1,000 hosts five levels.
constexpr size_t kTreeFanOut = 8;

// The most data in one eager message. Longer data needs a round of its own for the argument check, which at this
// length adds little to the whole.
constexpr size_t kEagerPayloadBytes = 64 * kKiB;
// Data up to this size goes in eager rounds, one after another. More is streamed, so that the levels of the tree work
// at the same time, which pays for the extra round and the acknowledgements only once there are several pieces.
constexpr size_t kMostEagerBytes = 4 * kEagerPayloadBytes;

// A channel's ring for streamed data. A slot is large enough to hide the cost of its put, and the slots keep a sender
// busy while the acknowledgement of the first is on its way.
constexpr size_t kRingSlots = 4;
constexpr size_t kRingSlotBytes = 64 * kKiB;

// How long a member still waits for a collective call's result after it has learnt of a failure. It covers the result's
// way down the tree, and counts against the 3 s within which a failure must be reported.
constexpr Duration kGracePeriod = 100ms;
// The same after it has learnt that another member got a mismatch from that result. No promise limits this wait, and
// only the result says what differs.
constexpr Duration kMismatchGracePeriod = 1s;

// How often a recovery checks whether the other threads have left the group's calls. They have been woken already, so
// the wait is about one scheduling delay.
constexpr Duration kIdleCheckPeriod = 200us;

// When a wait first looks whether it can still end, and how often after that. Looking may cost gossip, which ordinary
// waits must not cause. It is also how long the members of a broken group can signal each other on their way to
// halyard_recover.
constexpr Duration kLongWait = 1s;
constexpr Duration kLongWaitCheckPeriod = 250ms;
// When a wait gives up on ranks that have all finalized, and when one looks for a deadlock, unless the start-up timeout
// is shorter. Both are mistakes of the program's, which `halyard why` can show until then.
constexpr Duration kAbandonedWait = 2500ms;
constexpr Duration kDeadlockedWait = 10s;
// A wait is part of a standstill only when it has had time to end in those other ways.
constexpr Duration kShortestStandstill = 2 * kAbandonedWait;

// How long a recovery that may have met a like group's waits for the other threads' recoveries, which can settle that.
constexpr Duration kPairingInDoubt = 5s;
// How often it looks. It sees no failure in between, so this counts against the 3 s.
constexpr Duration kPairingCheckPeriod = 50ms;

// How long the destruction of a group waits for its notices to be acknowledged. It needs no other member, and one that
// has paused must not hold it up for long.
constexpr Duration kNoticeWait = 1s;

// How many destroyed groups a process remembers, though nothing had happened to them. Each takes a few hundred bytes.
constexpr size_t kRememberedGroups = 128;

}  // namespace halyard::thresholds
