// A program may repeat a test, or a short wait, for ever. Such tries of one condition count as one long wait, until one
// of them is satisfied. Each thread follows all the conditions that it polls in turn.
#pragma once

#include <span>

#include "base/function_ref.h"
#include "base/ids.h"
#include "base/time.h"
#include "halyard/wait.h"

namespace halyard {

class Retries {
 public:
  Retries(const halyard_condition& condition, std::span<const Rank> listed);

  void note_satisfied() const;
  // A try that took `waited` has ended in vain. Runs `check` as often as a long wait would, or each time if it throws.
  void note_unsatisfied(Duration waited, FunctionRef<void()> check) const;

 private:
  uint64_t key_;
};

}  // namespace halyard
