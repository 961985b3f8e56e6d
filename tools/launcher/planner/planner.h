// Decides the record's next version. Only the leader has one.
#pragma once

#include "launcher/planner/health_plan.h"
#include "launcher/planner/member_plan.h"
#include "launcher/planner/rebuild_plan.h"
#include "launcher/planner/task_plan.h"
#include "launcher/planner/world_plan.h"

namespace halyard::launcher::record {

class Planner {
 public:
  // The entry is empty if nothing is to change now.
  Entry plan(const Record& record, const Survey& survey, const Periods& periods);
  // How long after the latest plan the next is due, if no report changes.
  Duration rest(const Record& record) const;

 private:
  Entry next_step(const Situation& situation);
  Entry next_steps_of_tasks(const Situation& situation);

  std::map<WorldId, WorldTimes> times_;
  WantedKeepers wanted_keepers_;
  HealthPlan health_;
  RebuildPlan rebuild_;
  Time drains_blocked_since_ = kNever;
  TaskPlan tasks_;
  Version last_loss_ = 0;
  Time lost_hosts_due_{};  // the ranks wait for twice as long
  Time next_task_entry_ = kLongAgo;
};

}  // namespace halyard::launcher::record
