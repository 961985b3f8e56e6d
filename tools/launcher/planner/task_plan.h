// The planner's rules for the queue of tasks. When a task is closed, opened again or ended is for WorldPlan to say, as
// with any world. These rules give tasks their hosts, and end the job. journal/tasks.md has the reasons.
#pragma once

#include "launcher/planner/room.h"
#include "launcher/planner/world_plan.h"
#include "launcher/record/change.h"

namespace halyard::launcher::record {

// Every machine of a pool works, so each gets an index, beyond --hosts if need be. This also notes who is silent.
Entry plan_pool(const Situation& situation);

// A new leader begins with a new one, which can only make it wait longer.
class TaskPlan {
 public:
  std::optional<Cause> ending(const Situation& situation);
  // `entry` has this plan's steps of the worlds. The slots that those free are given out in the same entry.
  void complete(const Situation& situation, Entry& entry, std::map<WorldId, WorldTimes>& times);

 private:
  struct Rest {
    uint32_t blames = 0;
    Time until{};
  };

  std::optional<Cause> refusal_of_redo(const Situation& situation);
  bool is_resting(const Situation& situation, const Member& member);
  void blame_hosts(const Situation& situation, Entry& entry);
  std::vector<const Member*> usable_members(const Situation& situation);
  void take_from_later_tasks(const Situation& situation, WorldId id, const World& world, Room room,
                             std::map<WorldId, WorldTimes>& times);

  // Since when this task has been the first to lack room, while no other has ended.
  struct Stuck {
    WorldId task = TaskSet::kNoEnd;
    uint32_t ended = 0;
    Time since = kNever;
  } stuck_;
  Time too_small_since_ = kNever;
  Time redo_unnoted_since_ = kNever;
  std::map<Token, Rest> rests_;
};

}  // namespace halyard::launcher::record
