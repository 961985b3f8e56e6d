// The thresholds of the collective layer.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::thresholds {

// The most children that a member has on its own host, and the most on other hosts. It bounds a member's connections,
// and gives a tree of 1,000 hosts five levels.
constexpr size_t kTreeFanOut = 8;

// A group's first rounds run on its tree even if it has quicker ways. Only the top can leave one with a message in
// flight, so no other member's death can then fail a set-up call that it has finished.
constexpr uint64_t kFirstRoundsOnTree = 256;
// The most data in a flat round, in which each member copies and folds everyone's.
constexpr size_t kFlatPayloadBytes = kKiB;

// The most data in one eager message. Longer data needs a round of its own for the argument check, which at this
// length adds little to the whole.
constexpr size_t kEagerPayloadBytes = 64 * kKiB;
// Up to this size, data that is too short for the ring goes in eager rounds, one after another. More is streamed, so
// that the levels of the tree work at the same time.
constexpr size_t kMostEagerBytes = 4 * kEagerPayloadBytes;

// A pipe's slots keep its writer busy while the reader gives back the first of them, which costs a message.
constexpr size_t kPipeSlots = 4;
constexpr size_t kSlotsGivenBackTogether = 2;
// A slot is large enough to hide the cost of its put. A member has up to 17 pipes along the tree, and one on the ring.
constexpr size_t kTreeSlotBytes = 64 * kKiB;
constexpr size_t kRingSlotBytes = 256 * kKiB;
// The ring takes a step for each member, so it pays only for data that has this much for each.
constexpr size_t kLeastRingShareBytes = 16 * kKiB;
// A member has this many pieces of a reduction or a gather under way, so that it works on one while another travels.
constexpr size_t kRingLanes = 2;
static_assert(kRingLanes + kSlotsGivenBackTogether <= kPipeSlots);  // or every member could wait for a slot

// How long a member still waits for a collective call's result after it has learnt of a failure. It covers the result's
// way down the tree, and counts against the 3 s within which a failure must be reported.
constexpr Duration kGracePeriod = 100ms;

// When a wait first looks whether it can still end, and how often after that. Looking may cost gossip, which ordinary
// waits must not cause.
constexpr Duration kLongWait = 1s;
constexpr Duration kLongWaitCheckPeriod = 250ms;
// When a wait gives up on ranks that have all finalized, and when one looks for a deadlock, unless the start-up timeout
// is shorter. Both are mistakes of the program's, which `halyard why` can show until then.
constexpr Duration kAbandonedWait = 2500ms;
constexpr Duration kDeadlockedWait = 10s;
// A wait is part of a standstill only when it has had time to end in those other ways.
constexpr Duration kShortestStandstill = 2 * kAbandonedWait;
// The news that a creation has timed out at another member can take this long, as when this one has been paused.
constexpr Duration kNewsOfATimeout = 2s;
static_assert(kNewsOfATimeout < kAbandonedWait);

// How long the destruction of a group waits for its notices to be acknowledged. It needs no other member, and one that
// has paused must not hold it up for long.
constexpr Duration kNoticeWait = 1s;

// How many lists of members a process remembers after it has destroyed their groups.
constexpr int kRememberedLists = 128;

}  // namespace halyard::thresholds
