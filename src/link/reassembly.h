// Reassembles a fragment whose payload arrives in pieces, perhaps as several copies on several paths at once.
#pragma once

#include <array>

#include "link/environment.h"

namespace halyard {

// All copies share one count of the bytes received. The copy that is furthest ahead writes, and the other copies' bytes
// are discarded, so no byte is written twice. An aligned word that a read has split is held back until it is whole, so
// that a thread which polls that word never sees half of it.
class Reassembly {
 public:
  // The payload is written straight to `place`. If that is null, it is collected in `buffer` and applied when complete.
  Reassembly(const Header& header, std::byte* place, PooledBuffer buffer)
      : header_(header), buffer_(std::move(buffer)), place_(place ? place : buffer_.get()) {}

  const Header& header() const { return header_; }
  size_t received() const { return received_; }
  bool complete() const { return received_ == header_.length; }
  // The payload that has yet to be applied. It is empty if the payload was written straight to its place.
  ByteView buffered() const { return buffer_ ? ByteView(place_, header_.length) : ByteView(); }

  // Discards the rest of the payload, by sending it to `buffer` in place of its destination.
  void discard_into(PooledBuffer buffer) {
    buffer_ = std::move(buffer);
    place_ = buffer_.get();
  }

  // Takes in the bytes of one copy, from `offset` in the payload on.
  void take(size_t offset, ByteView piece, Target& target);

  // Direct placement: where the socket may write a copy's next bytes, of which `available` are sure to come. It is
  // empty if that copy is behind another. The caller must read at once, and then call `placed`.
  ByteSpan direct_target(size_t offset, size_t available);
  void placed(size_t count);

 private:
  // How much of the first `count` bytes can be written without splitting a word.
  size_t whole_part(size_t count) const;

  Header header_;
  PooledBuffer buffer_;
  std::byte* place_;
  size_t received_ = 0;
  std::array<std::byte, 8> split_word_{};  // the bytes from whole_part(received_) to received_
};

}  // namespace halyard
