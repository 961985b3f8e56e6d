// The memory layer's thresholds, each with its reason. The unit is in the type or at the end of the name.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::thresholds {

// Shared data of up to this size is copied whole when it is made private, which takes some tens of milliseconds. In
// larger data only the pages in use are copied, for which each put to it must first read from the pages that it writes.
constexpr size_t kMostSharedDataCopiedWholeBytes = 32 * kMiB;

// Sizes of a segment. They cost address space, and no memory until they are touched.

// Enough for the ranks of most programs, and small enough that one process can map 4,096 segments in 47 address bits.
constexpr size_t kDefaultHeapBytes = 8 * kGiB;
constexpr size_t kDefaultArenaBytes = 16 * kGiB;
// A limit on address space or file size below this also shrinks the default heap. Above it, only the arena shrinks.
constexpr size_t kLimitForDefaultHeapBytes = 12 * kGiB;
// Under `ulimit -v`, the heap and the arena take these fractions of the limit, so that a process can map its own
// segment and those of about ten peers.
constexpr size_t kHeapAddressDivisor = 32;
constexpr size_t kArenaAddressDivisor = 32;
// The program's variables are mapped twice by their owner and once by each peer, so larger ones are not shared.
constexpr size_t kSharedDataAddressDivisor = 8;
// A peer's segment is mapped only if this fraction of the limit then remains for the program.
constexpr size_t kSpareAddressDivisor = 4;
// Valgrind gives a program only about 60 GiB of addresses, and is slow to map them.
constexpr size_t kValgrindArenaBytes = 1 * kGiB;
// The least that holds the world group's channels, however tight the limits are.
constexpr size_t kLeastArenaBytes = 16 * kMiB;
// A segment is made private a piece at a time, so that doing so needs little address space.
constexpr size_t kPrivateCopyPieceBytes = 64 * kMiB;

// Revoking a writer

// A failed writer that is still running gets this long to finish its copy before it is cut off. That covers tens of
// MiB.
constexpr Duration kTimeToFinishWriting = 10ms;
// An evicted process kills nobody, and its only other course is to copy its heap, so it waits longer.
constexpr Duration kTimeForAllToFinishWriting = 100ms;
// How often the guard is looked at meanwhile. The fast path is spared the cost of a wake-up.
constexpr Duration kGuardPollPeriod = 200us;
// A small process is gone this soon after SIGKILL. For a larger one, a global memory barrier is quicker than waiting.
constexpr int kTimeToDieMs = 20;

// Timed sleeps

// A thread that found no free slot in the wait queue cannot be woken, so it looks at its word this often.
constexpr Duration kSleepWithNoSlot = 1ms;
// Stores through a raw pointer wake nobody. Once a peer has such a pointer, a thread sleeps for this fraction of the
// time that it has waited so far, within these bounds. Sleeping for a fixed 1 ms cost 8% of a core.
constexpr int kTimedSleepDivisor = 32;
constexpr Duration kShortestTimedSleep = 500us;
constexpr Duration kLongestTimedSleep = 50ms;

// Backing off from a rising counter

// A waiter backs off only from a counter that is at least this far short, which a ping-pong or six strips never are.
constexpr uint64_t kLeastBackoffDistance = 8;
// The longest pause, and so the latest that a sudden jump is noticed.
constexpr Duration kLongestBackoff = 2us;

// Non-temporal stores

// They end by waiting for the memory, which a shorter copy does not make up for.
constexpr size_t kLeastNontemporalBytes = 8 * kKiB;
// Frames are staged with them once a round fills this fraction of the cache, since that also spares the kernel fresh
// pages. The figure was measured on one processor.
constexpr size_t kFramesCacheDivisor = 12;
// CopyTrial times no copy shorter than this, for which reading the clock would cost too much.
constexpr size_t kLeastTimedCopyBytes = 2 * kKiB;
// In each period of this many copies, it times this many with each method. That keeps its cost under 2%.
constexpr unsigned kCopyTrialPeriod = 512;
constexpr unsigned kCopiesPerTrial = 8;
// It does not try non-temporal stores while ordinary ones take less than this for a KiB, since no memory is much
// faster.
constexpr Duration kQuickCopyPerKiB = 100ns;
// `rep movsq` takes as long to start as a loop takes to copy this much.
constexpr size_t kLeastStringMoveBytes = 256;

}  // namespace halyard::thresholds
