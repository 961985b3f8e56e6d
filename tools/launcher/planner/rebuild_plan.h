// Gives an overdue host's shards and its vote to a spare, while its ranks and its lease are left alone. Until that is
// done, the next loss counts as simultaneous. journal/waves.md has the reasons.
#pragma once

#include "launcher/planner/situation.h"
#include "launcher/record/change.h"

namespace halyard::launcher::record {

class RebuildPlan {
 public:
  Entry next_step(const Situation& situation);

 private:
  Entry readmit(const Situation& situation);
  Duration patience(const Situation& situation) const;

  // A save can be committed only under a layout that lasts, so each false alarm doubles the patience for a while.
  uint32_t false_alarms_ = 0;
  Time latest_false_alarm_ = kLongAgo;
};

}  // namespace halyard::launcher::record
