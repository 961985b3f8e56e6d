// Notices that a restore has broken the rotation of a field's time levels. That happens when a program swaps pointers
// which the checkpoint does not follow: the arrays go back to the saved step, and the pointers do not.
#pragma once

#include <array>
#include <cstdint>

#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

// The arrays to which one field was bound at the latest steps. It is saved with the state, so an array is named by a
// number that is the same in every process, and is never zero.
class Rotation {
 public:
  void record(uint64_t array);
  // Whether the recorded arrays take turns in a cycle of two or more, and it is not this one's turn.
  bool is_broken_by(uint64_t array) const;

 private:
  std::array<uint64_t, kRotationSteps> arrays_{};  // the latest first, and then zeros
};

}  // namespace halyard::checkpoint
