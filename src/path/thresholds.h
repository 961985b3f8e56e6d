// Every tuning constant of the path layer, with its unit and its reason.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace halyard {

// Sending.

// A payload up to this size is copied into a path's buffer, to share a system call with the frames around it.
constexpr size_t kMaxBatchedPayloadBytes = 4 * kKiB;
// A batch of small frames is sent when it reaches this size, by when the system call is a small part of its cost.
constexpr size_t kFullBatchBytes = 32 * kKiB;
// A path may hold four send windows of unsent bytes. Only a peer that asks for replies and never reads them can cause
// more, and its path is closed.
constexpr size_t kMaxBacklogBytes = 16 * kMiB;
// An empty buffer larger than this is freed, so that one burst does not pin memory for each peer.
constexpr size_t kMaxIdleBufferBytes = 256 * kKiB;
// The send buffer of a Unix socket, which unlike TCP's does not grow by itself. It holds several whole fragments.
constexpr int kLocalSendBufferBytes = 1 * kMiB;
// The staging buffer is one huge page. With small pages, the kernel's reference counts cost as much as a copy would.
constexpr size_t kStagingBytes = 2 * kMiB;
// Borrowed sources get that page only if they would fill it within this time. At lower rates staging them saves
// nothing, and a virtual machine can take 20 ms to supply the page.
constexpr Duration kStagingFillTime = 10ms;
// Sends in one io_uring submission. It covers the six neighbours of a halo, with two paths each.
constexpr size_t kMaxSendsPerBatch = 16;

// What a record carries where paths are slow, or break. It is three packets, and its overhead is 0.6%.
constexpr size_t kShortRecordContent = 4 * kKiB;

// Receiving.

// One read of a sealed path. It takes three strips whole, and stays in the L2 cache until they have been stored.
constexpr size_t kSealedReadBytes = 256 * kKiB - kCacheLine;

// TCP.

// The minimum retransmit timeout under heavy loss, in place of the kernel's 200 ms. Most kernels accept no less.
constexpr Duration kShortRto = 5ms;
// TCP holds an acknowledgement for at least this long, unless it has been told otherwise.
constexpr Duration kTcpAckDelay = 40ms;
// A queue counts as long when it adds this much to twice the minimum round trip. Delayed acknowledgements add less.
constexpr Duration kLongQueueDelay = 20ms;

// Connections that have yet to finish their handshake.

// For this long the kernel keeps a connection that has sent nothing to itself, where it costs no descriptor.
constexpr std::chrono::seconds kDeferAcceptTimeout = 5s;
// A handshake is given up after this long, which allows for several lost packets and a starved peer.
constexpr Duration kHandshakeTimeout = 10s;
// A call that is still unanswered after TCP has repeated it once makes way for another, which has a new port and so
// may take another route. The oldest to each peer is kept, in case the route is only slow.
constexpr Duration kUnansweredCallTimeout = 1200ms;
// The kernel's retransmit timeout on a local network.
constexpr Duration kUsualRto = 200ms;
// When there are too many, one that has named the right job keeps its place for this long.
constexpr Duration kHandshakeGracePeriod = 250ms;
// When the process is short of descriptors, only so many are accepted at once, which leaves the rest to its paths.
constexpr size_t kMaxPendingWhenShort = 16;
// Accepting pauses for this long when there is no room, so that a full listen queue does not keep the loop spinning.
constexpr Duration kAcceptPause = 2ms;
// Connections accepted in one poll, so that a flood of them cannot starve the open paths.
constexpr int kMaxAcceptsPerPoll = 16;

}  // namespace halyard
