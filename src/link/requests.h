// The gets and fetching atomics that await their replies.
#pragma once

#include <algorithm>
#include <vector>

#include "link/operation.h"

namespace halyard {

// Bounding these here is what bounds the replies that the other end may have to queue.
class Requests {
 public:
  bool empty() const { return free_.size() == slots_.size(); }
  bool has_room(size_t bytes) const {
    return slots_.size() - free_.size() < kMaxRequests && bytes_ + bytes <= kWindowBytes;
  }

  uint32_t open(ByteSpan destination, Stream& stream, Ticket ticket) {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const uint32_t token = free_.back();
    free_.pop_back();
    slots_[token] = {destination, &stream, ticket, false};
    bytes_ += destination.size();
    ++stream.unfinished;
    return token;
  }

  // Where a reply goes. Only one reply may ever claim a request, or it could write after the request had returned.
  std::byte* claim(const Header& reply) {
    if (reply.token >= slots_.size()) throw MalformedFrame{"answers no request"};
    Request& request = slots_[reply.token];
    if (!request.stream || request.claimed || request.destination.size() != reply.length)
      throw MalformedFrame{"does not fit its request"};
    request.claimed = true;
    return request.destination.data();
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
    bool claimed = false;
  };

  std::vector<Request> slots_;
  std::vector<uint32_t> free_;
  size_t bytes_ = 0;
};

}  // namespace halyard
