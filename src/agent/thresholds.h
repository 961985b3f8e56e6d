// The agent's thresholds, each with its reason. The unit is in the type or at the end of the name.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard::thresholds {

// Completion

// How long a failed quiet still waits for live peers before it copies the caller's buffers. At 4,096 ranks the verdict
// has already taken up to 2.75 s of the 3 s within which the call must return.
constexpr Duration kFailedQuietWait = 100ms;
// A thread with a long task lets others have the lock this often. The failure detector sends no heartbeats while it
// waits for the lock.
constexpr Duration kLongestLockHold = 5ms;

// Sending

// A caller waits once its stream has this many operations outside the send window, which bounds their memory.
constexpr size_t kMaxQueuedOperations = 256;
// It also waits once failed quiets have copied this much for the stream, or a caller that ignored the failures could
// use up all memory.
constexpr size_t kMaxDetachedBytes = 64 * kMiB;
// The blocks of a strided put are packed into frames of this size, which is small enough to stay in the L2 cache.
constexpr size_t kScatterFrameBytes = 64 * kKiB;

// Routes

// A request for a local peer's segment is repeated at intervals that double from the first of these to the second. It
// is refused only while the peer is starting or is short of descriptors.
constexpr Duration kFirstAttachRetry = 2ms;
constexpr Duration kLongestAttachRetry = 100ms;

}  // namespace halyard::thresholds
