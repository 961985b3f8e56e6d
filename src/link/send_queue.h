// Cuts operations into fragments and admits them to the send window as room allows. It applies each stream's fences,
// and answers whether an operation is complete.
#pragma once

#include <memory>
#include <vector>

#include "base/function_ref.h"
#include "link/operation.h"
#include "link/requests.h"
#include "link/send_window.h"
#include "link/source_copies.h"
#include "link/thresholds.h"

namespace halyard {

class SendQueue {
 public:
  // Called with each new fragment as soon as it can be sent, so that the copy for retransmission does not delay it.
  using Offer = FunctionRef<void(Fragment&)>;

  SendQueue(SendWindow& window, Requests& requests, BlockPool& blocks, Transport& transport)
      : window_(window), requests_(requests), blocks_(blocks), transport_(transport) {}

  // Admits as much of the operation as the window has room for, and queues the rest.
  OperationId issue(StreamId id, Operation& operation, Offer offer);
  // Admits queued operations, a fragment from each stream in turn.
  void refill(Offer offer);
  // Whether admission stopped only to let other work run, so that `refill` should be called again at once.
  bool paused() const { return paused_; }

  OperationId next_operation_id() const { return next_operation_id_; }
  bool has_queue() const { return queued_ != 0; }
  const std::vector<std::unique_ptr<Stream>>& streams() const { return streams_; }
  Stream* find(StreamId id) const;

  // Whether the whole operation has entered the window.
  bool admitted(StreamId id, OperationId operation_id) const;
  // Whether a request has had its reply.
  bool answered(StreamId id, OperationId operation_id) const;
  // Whether every operation of the stream before `end` is complete.
  bool complete_before(StreamId id, OperationId end) const;
  // Copies the borrowed sources of the stream's operations before `end`, so that their caller can have them back. It
  // copies one slice in each call, and returns false until it has finished.
  bool copy_sources(Stream& stream, OperationId end, SourceCopies& copies);

 private:
  enum class Step { kNoRoom, kMore, kDone };

  Stream& stream(StreamId id);
  bool claim_room(const Stream& stream, const Operation& operation, const Header& fragment);
  Step admit_fragment(Stream& stream, Operation& operation, Offer offer);
  void copy_payload(Fragment& fragment, bool past_the_cache);

  SendWindow& window_;
  Requests& requests_;
  BlockPool& blocks_;
  Transport& transport_;
  std::vector<std::unique_ptr<Stream>> streams_;
  size_t next_stream_ = 0;
  const Stream* waiting_for_window_ = nullptr;
  const Stream* waiting_for_requests_ = nullptr;
  size_t queued_ = 0;
  bool paused_ = false;
  OperationId next_operation_id_ = 0;
};

}  // namespace halyard
