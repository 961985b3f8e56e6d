// The gets and fetching atomics that await their replies.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/assert.h"
#include "base/function_ref.h"
#include "link/operation.h"

namespace halyard {

// The limit on open requests also limits the replies that the peer may have to queue, so replies never wait for room.
class Requests {
 public:
  bool empty() const { return free_.size() == slots_.size(); }
  bool has_room(size_t bytes) const {
    return slots_.size() - free_.size() < kMaxRequests && bytes_ + bytes <= kWindowBytes;
  }

  Token open(const Operation& operation, Stream& stream) {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const Token token = free_.back();
    free_.pop_back();
    slots_[token] = {operation.destination, &stream, operation.operation_id, operation.cancel_tag, operation.cancelled};
    bytes_ += operation.destination.size();
    ++stream.unfinished;
    return token;
  }

  // Returns a reply's destination, or null if its request has been cancelled. Only one reply may claim a request, since
  // a second could write to the destination after the caller had it back.
  std::byte* claim(const Header& reply) {
    if (reply.token >= slots_.size()) throw MalformedFrame{"answers no request"};
    Request& request = slots_[reply.token];
    if (!request.stream || request.claimed || request.destination.size() != reply.length)
      throw MalformedFrame{"does not fit its request"};
    request.claimed = true;
    return request.cancelled ? nullptr : request.destination.data();
  }

  // Cancels the stream's non-blocking requests before `end`, so that their destinations are no longer written. `visit`
  // is given each one's token, tag and destination.
  void cancel(const Stream& stream, OperationId end, FunctionRef<void(Token, CancelTag, ByteSpan)> visit) {
    for (size_t token = 0; token < slots_.size(); ++token) {
      Request& request = slots_[token];
      if (request.stream != &stream || request.operation_id >= end || !request.cancel_tag || request.cancelled)
        continue;
      visit(token, request.cancel_tag, request.destination);  // first, so that if it throws, the reply still comes
      request.cancelled = true;
    }
  }

  void close(Token token) {
    Request& request = slots_[token];
    HALYARD_ASSERT(request.stream && request.claimed && request.stream->unfinished != 0);
    bytes_ -= request.destination.size();
    --request.stream->unfinished;
    request.stream = nullptr;
    free_.push_back(token);
  }

  // Whether the stream awaits a reply for an operation whose id is in [first, end).
  bool awaits(const Stream& stream, OperationId first, OperationId end) const {
    return !empty() && std::any_of(slots_.begin(), slots_.end(), [&](const Request& request) {
      return request.stream == &stream && request.operation_id >= first && request.operation_id < end;
    });
  }

 private:
  struct Request {
    ByteSpan destination;
    Stream* stream = nullptr;  // null in a free slot
    OperationId operation_id = 0;
    CancelTag cancel_tag = 0;
    bool cancelled = false;
    bool claimed = false;
  };

  std::vector<Request> slots_;
  std::vector<Token> free_;
  size_t bytes_ = 0;
};

}  // namespace halyard
