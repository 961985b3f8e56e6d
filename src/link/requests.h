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

  uint32_t open(const Operation& operation, Stream& stream) {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const uint32_t token = free_.back();
    free_.pop_back();
    slots_[token] = {operation.destination, &stream, operation.ticket, operation.lender, operation.disowned};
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
    return request.disowned ? nullptr : request.destination.data();
  }

  // Gives back the destinations that were lent to the stream's requests before `end`. `visit` gets each one's token.
  void disown(const Stream& stream, Ticket end, FunctionRef<void(uint32_t, Lender)> visit) {
    for (uint32_t token = 0; token < slots_.size(); ++token) {
      Request& request = slots_[token];
      if (request.stream == &stream && request.ticket < end && request.lender && !std::exchange(request.disowned, true))
        visit(token, request.lender);
    }
  }

  void close(uint32_t token) {
    Request& request = slots_[token];
    bytes_ -= request.destination.size();
    --request.stream->unfinished;
    request.stream = nullptr;
    free_.push_back(token);
  }

  // Whether the stream awaits a reply for an operation with a ticket in [first, end).
  bool awaits(const Stream& stream, Ticket first, Ticket end) const {
    return !empty() && std::any_of(slots_.begin(), slots_.end(), [&](const Request& request) {
      return request.stream == &stream && request.ticket >= first && request.ticket < end;
    });
  }

 private:
  struct Request {
    ByteSpan destination;
    Stream* stream = nullptr;  // null in a free slot
    Ticket ticket = 0;
    Lender lender = 0;
    bool disowned = false;
    bool claimed = false;
  };

  std::vector<Request> slots_;
  std::vector<uint32_t> free_;
  size_t bytes_ = 0;
};

}  // namespace halyard
