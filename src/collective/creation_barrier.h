// The first round of making a group, which has a deadline: members that disagree about the group never hear each other.
//
// Whoever gives up says so in a notice, which ends that attempt for all who are in it, and names the next. Nobody can
// have finished it, since the later rounds need that member too. So those need no deadline, and calling again is safe.
#pragma once

#include "collective/control_exchange.h"

namespace halyard {

class CreationBarrier {
 public:
  CreationBarrier(Agent& agent, uint64_t group_name, Time deadline);

  // For the meeting's subject.
  uint64_t attempt() const { return attempt_; }
  // For the meeting's concern. It throws HALYARD_TIMED_OUT once another member has given up.
  void check() const;
  // Meeting::maximum, or HALYARD_TIMED_OUT.
  void enter(ControlExchange& control, std::span<uint64_t> values) const;

 private:
  uint64_t latest_attempt() const;
  [[noreturn]] void give_up(Identity awaited) const;

  Agent& agent_;
  const uint64_t topic_;
  const uint64_t attempt_;
  const Time deadline_;
};

}  // namespace halyard
