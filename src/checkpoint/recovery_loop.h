// The rules by which a program outlives failures, behind halyard_checkpoint_loop: recover until it succeeds, restore,
// end the work with a barrier, and tell a member that has finished from one that has given up.
#pragma once

#include "checkpoint/checkpoint.h"
#include "collective/recover.h"

namespace halyard::checkpoint {

class RecoveryLoop {
 public:
  using Recover = FunctionRef<bool(LoopProgress)>;

  explicit RecoveryLoop(Checkpoint& checkpoint)
      : checkpoint_(checkpoint), has_work_left_(checkpoint.group().agent().self().incarnation == 0) {}

  // Returns the step from which the body is to run, or nothing if the loop is over. `outcome` is how the body ended,
  // and is ignored at the loop's first call. If it is an error that recovery cannot cure, it is left as it is, and is
  // otherwise set to HALYARD_OK. It is an int because a program may pass a status of its own. `recover` is
  // halyard_recover on the object's group.
  std::optional<uint64_t> next(int& outcome, Recover recover);

 private:
  std::optional<uint64_t> advance(bool body_ended_well, Recover recover);
  void roll_back_after_late_report();
  bool has_ended_elsewhere();
  uint64_t restore();
  bool is_work_complete() const;
  std::string title() const;
  uint64_t title_in_family() const;
  uint64_t& finished_loops_like_this() const;
  // Tells this loop from the group's others. It is the same at every member, and never 0.
  uint32_t identity() const;

  Checkpoint& checkpoint_;
  bool is_in_body_ = false;
  // The others cannot have finished. Only a replacement starts without work, since its predecessor may have done it.
  bool has_work_left_;
  // Well, and since the latest restore. It outlasts a call that returns for the program to recover the group's parent.
  bool has_body_ended_ = false;
  bool have_all_ended_ = false;  // this member knows that every member's body has ended well
  bool is_finished_ = false;
  uint64_t late_reports_ = 0;  // the latest Completion::late_reports that the loop has seen
  uint64_t late_rollbacks_ = 0;
};

}  // namespace halyard::checkpoint
