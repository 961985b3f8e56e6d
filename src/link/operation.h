// What a link is asked to do, before it is cut into fragments.
#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include "wire/frame.h"

namespace halyard {

using StreamId = uint32_t;     // one for each context
using OperationId = uint64_t;  // counts a link's operations in the order of their issue
using Epoch = uint64_t;        // counts a context's fences
using OwnerThread = uint64_t;  // names a thread, and is never 0

constexpr StreamId kReplyStream = 0;
constexpr StreamId kMessageStream = 1;
constexpr StreamId kFirstContextStream = 2;

struct Operation {
  Header header;      // the kind and its own fields; the link fills in the length and the numbers
  ByteView source;    // of any length for kWrite; otherwise one fragment's worth at most
  uint64_t word = 0;  // instead of a source: the value that a fetching atomic replies with, which has no other home
  size_t word_bytes = 0;
  ByteSpan destination;          // for a request: where the reply goes
  OwnerThread owner_thread = 0;  // of `destination`, unless the caller waits for the reply
  bool copy = false;             // the source is released as soon as the operation has been admitted...
  bool at_once = false;          // ...or even if it must be queued; for at most one of Copies' slices
  bool ordered = false;          // it lands after the stream's earlier fragments, as if fenced
  bool crowded = false;          // this host sends more than its cache holds, so even a lent source is best staged
  Epoch epoch = 0;

  OperationId operation_id = 0;  // the link's own
  bool split = false;
  bool halve = false;      // its first half is to go as a fragment of its own, by another path
  bool cancelled = false;  // the reply is to go nowhere
  bool cold = false;       // the link has just rested for so long that its buffers will have left the cache
};

// An operation that has not been wholly admitted to the window.
struct Queued : Operation {
  ByteView whole_source;                  // of which `source` is the end
  std::shared_ptr<const std::byte> kept;  // holds `source`, once the caller has had its memory back
};

// One context's traffic on one link.
struct Stream {
  StreamId id = 0;
  std::list<Queued> queue;
  size_t kept_bytes = 0;   // the whole sources of those in the queue that have been copied
  size_t unfinished = 0;   // queued operations, fragments not known to be applied, and requests without replies
  Epoch oldest_epoch = 0;  // no unfinished operation is older

  Epoch epoch = 0;     // of the newest fragment
  Sequence end = 0;    // just past the newest fragment
  Sequence fence = 0;  // what `end` was when the epoch began

  // A context that quiets after every few operations will again, so those ask for their acknowledgements at once.
  size_t since_quiet = 0;
  size_t before_quiet = 0;
};

}  // namespace halyard
