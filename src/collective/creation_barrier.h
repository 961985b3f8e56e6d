// The first all-reduce in making a group. It has a deadline, because members that disagree about the group use
// different message tags and never receive each other's messages.
//
// A member that times out broadcasts a higher attempt number, which ends the attempt at every member. No member can
// have finished making the group, since the later rounds need the one that timed out. So those rounds need no deadline,
// and it is safe to call again.
#pragma once

#include "collective/control_exchange.h"

namespace halyard {

class Groups;

// After a refused creation, this process's next could meet the one that the others are still in. So it makes no more,
// and those who wait for it in one get HALYARD_MISMATCH.
void stop_making_groups(Agent& agent);
void require_makes_groups(Agent& agent, Rank rank);

class CreationBarrier {
 public:
  CreationBarrier(Agent& agent, const Members& members, uint64_t group_name, Time deadline);

  // Goes into the tag of the control exchange's messages, so that those of an earlier attempt are ignored.
  uint64_t attempt() const { return attempt_; }
  // Part of the control exchange's abort check. It throws HALYARD_TIMED_OUT once another member has timed out.
  void check() const;
  // The control exchange's check of a long wait. It throws if one of the members has called halyard_finalize or makes
  // no more groups, or if nothing in the job can happen before the deadline.
  void check_long_wait(Groups& groups, Time began);
  // Runs ControlExchange::maximum, and throws HALYARD_TIMED_OUT at the deadline.
  void enter(ControlExchange& control, std::span<uint64_t> values);

 private:
  uint64_t latest_attempt() const;
  [[noreturn]] void give_up(Identity awaited) const;

  Agent& agent_;
  const Members& members_;
  const uint64_t topic_;
  const uint64_t attempt_;
  const Time deadline_;
  bool is_passed_ = false;
  bool has_lost_member_ = false;
  bool is_in_standstill_ = false;
};

}  // namespace halyard
