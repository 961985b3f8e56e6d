// A run of consecutive pings of which none has connected.
#pragma once

#include <algorithm>
#include <deque>

#include "detector/thresholds.h"

namespace halyard {

class LossRun {
 public:
  void note_sent(Time now) {
    ++length_;
    sent_at_.push_front(now);
    if (sent_at_.size() > thresholds::kLostPingsForCutOfOnePort) sent_at_.pop_back();
  }
  void clear() { length_ = 0; }

  int length() const { return length_; }
  Time last_sent() const { return sent_at_.empty() ? Time() : sent_at_.front(); }
  // When the earliest of the last `count` pings was sent, or kNever if the run is shorter.
  Time start_of_last(int count) const {
    return length_ < count || sent_at_.empty() ? kNever : sent_at_[std::max(count - 1, 0)];
  }

 private:
  int length_ = 0;
  std::deque<Time> sent_at_;  // newest first
};

}  // namespace halyard
