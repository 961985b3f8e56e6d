// What the user's HALYARD_RESUME_STEP asks of each checkpoint object, and what follows for the objects after it.
//
// The loops inside a chosen one, and after it, have checkpoints that were computed on the branch which the user has
// left. So they take only those that were saved since the choice, and hand it on in their own labels.
#pragma once

#include <mutex>

#include "archive/rule.h"
#include "base/settings.h"
#include "checkpoint/session/identity.h"

namespace halyard::checkpoint {

// A maximum over the members makes theirs one.
struct WishVote {
  uint64_t has_step = 0;
  uint64_t step = 0;
  uint64_t least_choice = 0;
  uint64_t is_unnamed = 0;  // the setting names other objects, and has met none of them yet
};

// Of one process, in one incarnation.
class Choices {
 public:
  // For an object's first restore.
  WishVote wish_for(const Options& options, const Settings& settings);
  void note(uint64_t choice);

 private:
  std::mutex mutex_;
  bool has_met_object_ = false;
  uint64_t latest_ = 0;
};

}  // namespace halyard::checkpoint
