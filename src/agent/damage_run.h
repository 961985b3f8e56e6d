// Counts what the network has damaged between this process and one peer, either way. Damage costs a resend, and is a
// cut only when it goes on while no fragment gets through. See journal/sealed-paths.md.
#pragma once

#include "agent/thresholds.h"

namespace halyard {

class DamageRun {
 public:
  // `stuck_since` is when this process began to wait for its oldest fragment, or kNever.
  void note(Time stuck_since, Time now) {
    if (!is_recent(now) || (stuck_since != kNever && began_ < stuck_since)) began_ = now, length_ = 0;
    latest_ = now;
    ++length_;
    ++total_;
  }

  // Since when damage has been the reason for a wait that began then. kNever if it is not the reason.
  Time blocks_since(Time wait_began, Time now) const {
    return length_ >= thresholds::kDamageForCut && began_ >= wait_began && is_recent(now) ? began_ : kNever;
  }
  bool is_recent(Time now) const { return latest_ > now - thresholds::kDamageMemory; }
  bool is_habitual() const { return total_ >= thresholds::kDamageForCut; }

 private:
  Time began_ = kLongAgo;
  Time latest_ = kLongAgo;
  uint64_t length_ = 0;
  uint64_t total_ = 0;
};

}  // namespace halyard
