// The rules by which a program outlives failures, behind halyard_checkpoint_loop: recover until it succeeds, restore,
// end the work with a barrier, and tell a member that has finished from one that has given up.
#pragma once

#include "checkpoint/checkpoint.h"

namespace halyard::checkpoint {

class RecoveryLoop {
 public:
  explicit RecoveryLoop(Checkpoint& checkpoint) : checkpoint_(checkpoint) {}

  // Returns the step from which the body is to run, or nothing if the loop is over. `outcome` is how the body ended,
  // and is ignored at the loop's first call. If it is an error that recovery cannot cure, it is left as it is, and is
  // otherwise set to HALYARD_OK. It is an int because a program may pass a status of its own. `recover` is
  // halyard_recover on the object's group.
  std::optional<uint64_t> next(int& outcome, FunctionRef<void()> recover);

 private:
  std::optional<uint64_t> advance(bool body_ended_well, FunctionRef<void()> recover);
  uint64_t restore();

  Checkpoint& checkpoint_;
  bool is_in_body_ = false;
  bool has_work_left_ = false;  // the body has been entered since it last ended well
  bool is_finished_ = false;
};

// What a restore that finds nothing reports.
[[noreturn]] void fail_no_checkpoint(halyard_origin origin);

}  // namespace halyard::checkpoint
