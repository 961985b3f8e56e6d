// The gets and fetching atomics that await their replies.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/function_ref.h"
#include "link/operation.h"

namespace halyard {

// Bounding these here is what bounds the replies that the other end may have to queue.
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
    slots_[token] = {operation.destination, &stream, operation.operation_id, operation.owner_thread,
                     operation.cancelled};
    bytes_ += operation.destination.size();
    ++stream.unfinished;
    return token;
  }

  // Where a reply goes, or null if it has been disowned. Only one reply may ever claim a request, or it could write
  // after the request had returned.
  std::byte* claim(const Header& reply) {
    if (reply.token >= slots_.size()) throw MalformedFrame{"answers no request"};
    Request& request = slots_[reply.token];
    if (!request.stream || request.claimed || request.destination.size() != reply.length)
      throw MalformedFrame{"does not fit its request"};
    request.claimed = true;
    return request.cancelled ? nullptr : request.destination.data();
  }

  // Gives back the destinations that were lent to the stream's requests before `end`. `visit` gets each one's token.
  void cancel(const Stream& stream, OperationId end, FunctionRef<void(Token, OwnerThread)> visit) {
    for (size_t token = 0; token < slots_.size(); ++token) {
      Request& request = slots_[token];
      if (request.stream == &stream && request.operation_id < end && request.owner_thread &&
          !std::exchange(request.cancelled, true))
        visit(token, request.owner_thread);
    }
  }

  void close(Token token) {
    Request& request = slots_[token];
    bytes_ -= request.destination.size();
    --request.stream->unfinished;
    request.stream = nullptr;
    free_.push_back(token);
  }

  // Whether the stream awaits a reply for an operation with a ticket in [first, end).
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
    OwnerThread owner_thread = 0;
    bool cancelled = false;
    bool claimed = false;
  };

  std::vector<Request> slots_;
  std::vector<Token> free_;
  size_t bytes_ = 0;
};

}  // namespace halyard
