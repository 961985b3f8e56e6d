// Cuts operations into fragments as the window allows, keeps each stream's fences, and knows what is unfinished.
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
  // Offered each new fragment as soon as it can go, which is before any copy that sending does not need.
  using Offer = FunctionRef<void(Fragment&)>;

  SendQueue(SendWindow& window, Requests& requests, BlockPool& blocks, Transport& transport)
      : window_(window), requests_(requests), blocks_(blocks), transport_(transport) {}

  // Admits as much of the operation as the window has room for, and queues the rest.
  OperationId issue(StreamId id, Operation& operation, Offer offer);
  // Admits queued operations, a fragment from each stream in turn.
  void refill(Offer offer);
  // It stopped to let other work in, and should be refilled again at once.
  bool paused() const { return paused_; }

  OperationId next_operation_id() const { return next_operation_id_; }
  bool has_queue() const { return queued_ != 0; }
  const std::vector<std::unique_ptr<Stream>>& streams() const { return streams_; }
  Stream* find(StreamId id) const;

  bool admitted(StreamId id, OperationId operation_id) const;
  // Whether a request has had its reply.
  bool answered(StreamId id, OperationId operation_id) const;
  // Whether every operation of the stream before `end` is complete.
  bool complete_before(StreamId id, OperationId end) const;
  // Lets those operations go on without their lent sources. It does a little at a time, and is false until it is done.
  bool copy_sources(Stream& stream, OperationId end, SourceCopies& copies);

 private:
  enum class Step { kNoRoom, kMore, kDone };

  Stream& stream(StreamId id);
  Step admit_fragment(Stream& stream, Operation& operation, Offer offer);
  void keep_payload(Fragment& fragment, bool cold);

  SendWindow& window_;
  Requests& requests_;
  BlockPool& blocks_;
  Transport& transport_;
  std::vector<std::unique_ptr<Stream>> streams_;
  size_t next_stream_ = 0;
  size_t queued_ = 0;
  bool paused_ = false;
  OperationId next_operation_id_ = 0;
};

}  // namespace halyard
