// Makes a halo object right for a program that asks for an outbox or an inbox once, and keeps the pointer.
//
// The object's own buffers alternate, and the network may still be reading one of them after the wait. So the first
// request gets a private buffer, which is copied at each step. A request at a second step shows that the program asks
// every time, and from then on it gets the object's own buffers, with no copy.
#pragma once

#include <cstring>

#include "base/private_pages.h"

namespace halyard {

class KeptPointer {
 public:
  // What to give a program that asks for `buffer`. A new private buffer starts as a copy of it if `holds_data`.
  std::byte* on_request(ByteSpan buffer, bool holds_data) {
    if (!std::exchange(asked_this_step_, true) && steps_asked_ < 2) {
      if (++steps_asked_ == 2) {
        copy_ = {};
        was_given_own_buffer_ = !buffer.empty();
      } else if (!copy_) {
        copy_ = PrivatePages(buffer.size());
        if (holds_data) fill_from(buffer);
      }
    }
    return copy_ ? copy_.data() : buffer.data();
  }

  // Whether the program was given one of the alternating buffers at an earlier step, and has not asked at this one.
  bool is_stale() const { return !asked_this_step_ && !copy_ && was_given_own_buffer_; }

  void copy_to(std::byte* outbox) const {
    if (copy_) std::memcpy(outbox, copy_.data(), copy_.size());
  }
  void fill_from(ByteView inbox) {
    if (copy_) std::memcpy(copy_.data(), inbox.data(), copy_.size());
  }

  void on_next_step() { asked_this_step_ = false; }
  // After a recovery a program may ask once more and keep that pointer, or go on with the one that it has.
  void on_recovery() {
    asked_this_step_ = false;
    steps_asked_ = 0;
  }

 private:
  PrivatePages copy_;
  int steps_asked_ = 0;  // counted up to 2
  bool asked_this_step_ = false;
  bool was_given_own_buffer_ = false;
};

}  // namespace halyard
