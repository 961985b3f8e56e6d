// Makes a halo object work for a program that asks for an outbox or an inbox, and keeps the pointer.
//
// The object's own buffers alternate, and the network may still be reading one of them after the wait. So a program is
// first given a private buffer, which is copied at each step. Only one that has asked at many steps in a row is taken
// to ask every time, and is given the object's own buffers, with no copy.
#pragma once

#include <cstring>
#include <utility>

#include "base/private_pages.h"
#include "halo/thresholds.h"

namespace halyard {

class KeptPointer {
 public:
  // What to give a program that asks for `buffer`. The private buffer starts as a copy of it if `holds_data`.
  std::byte* on_request(ByteSpan buffer, bool holds_data) {
    if (buffer.empty()) return buffer.data();
    if (!std::exchange(asked_this_step_, true) && steps_in_a_row_ < thresholds::kRequestsBeforeOwnBuffers) {
      const bool copying = ++steps_in_a_row_ < thresholds::kRequestsBeforeOwnBuffers;
      if (!copy_) copy_ = PrivatePages(buffer.size());
      if (copying && given_ != Given::kCopy && holds_data) std::memcpy(copy_.data(), buffer.data(), buffer.size());
      if (!copying) copy_.discard();  // it stays mapped, so that a stale pointer leads to an error and not a crash
      given_ = copying ? Given::kCopy : Given::kOwnBuffer;
    }
    return given_ == Given::kCopy ? copy_.data() : buffer.data();
  }

  // Whether the program was last given one of the alternating buffers, and has not asked at this step.
  bool is_stale() const { return given_ == Given::kOwnBuffer && !asked_this_step_; }

  void copy_to(std::byte* outbox) const {
    if (given_ == Given::kCopy) std::memcpy(outbox, copy_.data(), copy_.size());
  }
  void fill_from(ByteView inbox) {
    if (given_ == Given::kCopy) std::memcpy(copy_.data(), inbox.data(), copy_.size());
  }

  void on_next_step() {
    if (!std::exchange(asked_this_step_, false) && given_ == Given::kCopy) steps_in_a_row_ = 0;
  }
  // After a recovery a program may ask once more and keep that pointer.
  void on_recovery() {
    asked_this_step_ = false;
    steps_in_a_row_ = 0;
  }

 private:
  enum class Given { kNothing, kCopy, kOwnBuffer };

  PrivatePages copy_;
  Given given_ = Given::kNothing;
  int steps_in_a_row_ = 0;  // at which the program has asked
  bool asked_this_step_ = false;
};

}  // namespace halyard
