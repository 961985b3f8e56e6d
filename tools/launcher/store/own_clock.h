// The time by which a store's deadlines go. It leaves out what the store could not have spent listening, because it was
// suspended or its own disk held it up.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace halyard::launcher::store {

class OwnClock {
 public:
  // Of any delay that was not planned, `longest_step` counts.
  OwnClock(Time real, Duration longest_step) : expected_(real), longest_step_(longest_step) {}

  Time read(Time real) {
    if (real - longest_step_ > expected_) left_out_ += real - longest_step_ - expected_;
    expected_ = real;
    return real - left_out_;
  }

  // Plans a wait until this clock shows `own`, and returns the real time of its end.
  Time wait_until(Time own) { return expected_ = own == kNever ? kNever : std::max(expected_, own + left_out_); }

 private:
  Time expected_;  // the real time by which it should next be read
  Duration longest_step_;
  Duration left_out_{};
};

}  // namespace halyard::launcher::store
