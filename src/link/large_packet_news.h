// When full-size packets last passed between two machines, as far as one of their links knows. A sender whose own are
// all being dropped by a full queue would otherwise have to test the route, and hundreds of such tests fill the queue
// for good.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace halyard {

class LargePacketNews {
 public:
  // From any rank of the peer's machine.
  void on_arrival(Time when) { arrived_at_ = when; }
  // For an acknowledgement: how many nanoseconds ago that was, plus one. Zero says nothing.
  uint64_t report(Time now) const { return arrived_at_ == Time() ? 0 : std::max(now - arrived_at_, 0ns).count() + 1; }

  void on_report(uint64_t report, Time now) {
    if (report == 0 || report > static_cast<uint64_t>(now.time_since_epoch().count())) return;
    delivered_at_ = std::max(delivered_at_, now - Duration(report));
  }
  // To the peer, from any rank of this machine.
  Time delivered_at() const { return delivered_at_; }

 private:
  Time arrived_at_{};
  Time delivered_at_{};
};

}  // namespace halyard
