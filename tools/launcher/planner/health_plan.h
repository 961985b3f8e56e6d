// Routes checkpoints round a host that the keepers hear, but whose disk or link passes no data.
#pragma once

#include "launcher/planner/situation.h"
#include "launcher/record/change.h"

namespace halyard::launcher::record {

class HealthPlan {
 public:
  Entry next_step(const Situation& situation);

 private:
  struct Rest {
    uint32_t count = 0;
    Time until = kNever;
  };

  bool has_rested(const Situation& situation, Token host);

  Time complaints_since_ = kNever;
  std::map<Token, Rest> rests_;
};

}  // namespace halyard::launcher::record
