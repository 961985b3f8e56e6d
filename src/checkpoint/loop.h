// What halyard_checkpoint_loop does before its body, and after it.
#pragma once

#include "checkpoint/checkpoint.h"

namespace halyard::checkpoint {

// Does not return if the incarnation is over, and this process is to be started again.
void exit_if_restarting(const Agent& agent);

class Loop {
 public:
  Loop(Identities& identities, Checkpoint& checkpoint) : identities_(identities), checkpoint_(checkpoint) {}
  Loop(const Loop&) = delete;
  ~Loop() { identities_.leave_body(checkpoint_.present_step()); }

  // Returns the step from which the body is to run, or nothing if the loop is over. `outcome` is how the body ended,
  // and is ignored at the first call. It is an int because a program may pass a status of its own. If the process is
  // to be started again, this does not return.
  std::optional<uint64_t> next(int outcome);
  bool is_unfinished() const { return phase_ == Phase::kInBody || phase_ == Phase::kGivenUp; }

 private:
  enum class Phase : uint8_t { kNew, kInBody, kGivenUp, kFinished };

  Identities& identities_;
  Checkpoint& checkpoint_;
  Phase phase_ = Phase::kNew;
  bool has_begun_ = false;  // a first call that has failed may be made again
};

}  // namespace halyard::checkpoint
