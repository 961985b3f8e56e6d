// What a link is asked to do, before it is cut into fragments.
#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include "base/function_ref.h"
#include "wire/frame.h"

namespace halyard {

using StreamId = uint32_t;     // one for each context
using OperationId = uint64_t;  // counts a link's operations in the order of their issue
using Epoch = uint64_t;        // counts a context's fences
using CancelTag = uint64_t;    // what Link::detach says of a request that it cancels; never 0
using OnCancelled = FunctionRef<void(CancelTag, ByteSpan destination)>;

constexpr StreamId kReplyStream = 0;
constexpr StreamId kMessageStream = 1;
constexpr StreamId kFirstContextStream = 2;

struct Operation {
  Header header;    // the kind and its own fields; the link fills in the length and the sequence numbers
  ByteView source;  // of any length for kWrite; otherwise at most kMaxPayload
  // In place of a source: the old value with which a fetching atomic replies. It is stored nowhere else.
  uint64_t word = 0;
  size_t word_bytes = 0;
  ByteSpan destination;          // for a request: where the reply goes
  CancelTag cancel_tag = 0;      // for a non-blocking request; 0 if the caller waits for the reply
  bool copy = false;             // the source is copied as it enters the window, and may be reused from then on
  bool at_once = false;          // it is copied even if it must be queued; for at most SourceCopies::kSlice bytes
  bool is_still = false;         // nobody changes the source while it is issued, so it is encrypted from where it lies
  bool ordered = false;          // it is applied after the stream's earlier fragments, as if fenced
  bool exceeds_cache = false;    // this host sends more than its cache holds, so the source is best staged
  bool use_second_path = false;  // it goes on the second best path, if that is healthy, unless loss forbids it
  Epoch epoch = 0;

  // The link sets these.
  OperationId operation_id = 0;
  bool split = false;      // it needs more than one fragment
  bool halve = false;      // its first half is to go as a fragment of its own, on another path
  bool cancelled = false;  // its reply is to be discarded
};

// An operation that has not wholly entered the send window.
struct QueuedOperation : Operation {
  ByteView whole_source;                         // `source` is the unsent end of this
  std::shared_ptr<const std::byte> source_copy;  // holds `source`, once the caller has had its memory back
};

// One context's traffic on one link.
struct Stream {
  StreamId id = 0;
  std::list<QueuedOperation> queue;
  size_t kept_bytes = 0;   // the size of the queued operations' sources that have been copied
  size_t unfinished = 0;   // queued operations, fragments not known to be applied, and requests without replies
  Epoch oldest_epoch = 0;  // no unfinished operation is older

  Epoch epoch = 0;     // of the newest fragment
  Sequence end = 0;    // just past the newest fragment
  Sequence fence = 0;  // what `end` was when the epoch began

  // Counts of operations, from which the next quiet is predicted: see kMaxOperationsBeforePredictedQuiet.
  size_t since_quiet = 0;
  size_t between_quiets = 0;  // the last two
};

}  // namespace halyard
