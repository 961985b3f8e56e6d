// The grace period for a peer on a network route that has never been used. It ends with the peer's first packet, unless
// that was slow to come: a route that a large network was slow to set up may pass a few packets and then stall again.
#pragma once

#include <algorithm>

#include "membership/thresholds.h"

namespace halyard {

class FirstContact {
 public:
  void await(Time deadline, Time now) {
    if (deadline_ < now) waiting_since_ = now, is_owed_ = true;
    deadline_ = std::max(deadline_, deadline);
  }

  void note_heard(Time when, const Timing& timing) {
    if (timing.large_network && is_owed_ && when - waiting_since_ > timing.slow_contact)
      settles_at_ = when + timing.settling;
    waiting_since_ = std::max(waiting_since_, when);
    if (when >= settles_at_) deadline_ = kLongAgo;
  }

  // For data, which comes only when the program sends some. A gap in it counts only if an acknowledgement was overdue.
  void note_frame(Time when, const Timing& timing) {
    note_heard(when, timing);
    is_owed_ = false;
  }
  void note_stall(Time since) {
    if (!is_owed_ && since >= settles_at_) deadline_ = kLongAgo;
    is_owed_ = true;
  }

  // The end of the grace period, or kLongAgo if there is none.
  Time deadline() const { return deadline_; }

 private:
  Time waiting_since_ = kLongAgo;  // for the peer's next packet
  bool is_owed_ = true;
  Time settles_at_ = kLongAgo;
  Time deadline_ = kLongAgo;
};

}  // namespace halyard
