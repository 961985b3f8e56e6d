// Whether this machine's processors have time to spare. Time that other tenants steal is not spare.
#pragma once

#include "base/time.h"

namespace halyard::launcher::store {

class Saturation {
 public:
  // Judges the time since it last did. Returns false, and does nothing, if that is too short.
  bool measure(Time now);
  bool is_saturated() const { return is_saturated_; }

 private:
  Time measured_at_ = kLongAgo;
  uint64_t idle_ticks_ = 0;
  uint64_t ticks_ = 0;
  bool is_saturated_ = false;
};

}  // namespace halyard::launcher::store
