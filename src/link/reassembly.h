// A fragment whose payload is coming in pieces, perhaps as several copies on several paths at once.
#pragma once

#include <array>

#include "link/environment.h"

namespace halyard {

// All copies share one count of the bytes received. Whichever is ahead writes, and the others' bytes go nowhere, so no
// byte is written twice. A word that a read has split is held back until it is whole.
class Reassembly {
 public:
  // The payload goes to `place`; or, if that is null, to `buffer`, to be applied when it is all there.
  Reassembly(const Header& header, std::byte* place, PooledBuffer buffer)
      : header_(header), buffer_(std::move(buffer)), place_(place ? place : buffer_.get()) {}

  const Header& header() const { return header_; }
  bool complete() const { return received_ == header_.length; }
  // What has still to be applied: nothing, if the payload went straight to its place.
  ByteView buffered() const { return buffer_ ? ByteView(place_, header_.length) : ByteView(); }

  // The rest of the payload is not wanted. It goes to `buffer`, which then holds rubbish.
  void divert(PooledBuffer buffer) {
    buffer_ = std::move(buffer);
    place_ = buffer_.get();
  }

  // A copy's bytes from `offset` on.
  void take(size_t offset, ByteView piece, Target& target);

  // Where a copy's next bytes may be read to, given that `available` of them are sure to come. Empty if the copy is
  // behind another. The read must follow at once, and then `placed`.
  ByteSpan placement(size_t offset, size_t available);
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
