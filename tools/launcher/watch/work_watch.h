// Tells, during a move, ranks that are still computing from ranks that wait for those which stand still.
#pragma once

#include "launcher/process/local_ranks.h"

namespace halyard::launcher {

class WorkWatch {
 public:
  // To be called after each pass of the loop, with World::move.
  void update(LocalRanks& ranks, uint64_t move);
  // As in WorldReport.
  bool computes() const { return computes_; }

 private:
  uint64_t move_ = 0;
  Time next_look_ = kNever;
  Rank next_rank_ = 0;
  bool computes_ = false;
};

}  // namespace halyard::launcher
