// The planner's rules for one world: when its incarnation is closed, and what comes next.
#pragma once

#include <set>

#include "launcher/planner/layout.h"
#include "launcher/record/change.h"

namespace halyard::launcher::record {

// When this leader first saw things. A new leader begins again, which can only make it wait longer.
struct WorldTimes {
  Incarnation incarnation = kNoIncarnation;
  Time opened = kNever;
  Time met = kNever;
  Time watched = kNever;
  Time congested = kLongAgo;  // most recently
  Time move_wanted = kNever;
  Time first_stood = kNever;
  Time computed = kLongAgo;            // most recently, by WorldReport::computes
  Time move_planned = kNever;          // most recently
  std::optional<WorldId> yields_to{};  // an earlier task that needs its slots; TaskPlan says so
  Version closed_in = 0;
  Time closed = kNever;
};

// It lives for one plan.
class WorldPlan {
 public:
  WorldPlan(const Situation& situation, WorldId id, WorldTimes& times);

  // Whether the work is done, or something has happened that no restart cures.
  std::optional<Cause> ending() const;
  TaskEnding end_task(const Cause& cause) const {
    return {id_, cause, any(&WorldReport::is_in_doubt), any(&WorldReport::has_own_inputs)};
  }
  Entry next_step() {
    if (world_.is_aborted_with_0()) return {};
    return world_.closed ? while_closed() : while_open();
  }

 private:
  bool any(bool WorldReport::*flag) const { return std::ranges::any_of(reports_, flag); }
  std::optional<Cause> ending_of_abort_with_0() const;
  Close close(Cause cause) const;
  Cause loss_of(Token host) const;

  Entry while_open();
  std::optional<Token> unheard_host() const;
  const Member* unproven_host() const;
  std::optional<Cause> stalled_start();
  std::optional<Cause> lack_of_ports() const;
  bool have_stragglers_gone() const;
  std::set<Outwaited> outwaited_by_survivors(Incarnation incarnation) const;
  std::optional<Cause> reason_to_leave() const;
  std::optional<Cause> reason_to_move() const;
  Entry plan_move();
  void stop_clocks_while_saving();
  bool has_stood_long() const;
  bool is_ready_to_move();

  Entry while_closed();
  // Returns nothing once every host has answered or is lost.
  std::optional<Entry> call_the_roll() const;
  bool awaits_answer_of(const Layout& layout) const;
  std::optional<Token> absent_host() const;
  std::optional<Token> host_without_memory() const;
  Cause final_cause() const;
  Entry give_up(Cause cause, std::string_view why) const;
  bool may_work_apart() const;
  Entry plan_last_saves();
  Entry drop_silent_hosts() const;
  bool backs_off() const;
  Entry reopen_task(const Cause& cause) const;
  bool have_met() const;
  bool was_short_lived() const;
  // Returns whether the failure is excused, as that of a host which has never worked.
  bool lay_blame(const Cause& cause, Record& next) const;
  void avoid_failed_starts(const Cause& cause, Record& next) const;
  std::string_view why_not_restart(const Cause& cause) const;  // empty if it may
  bool is_extra(const Cause& cause) const;                     // as in Open
  uint32_t restarts_left(const Cause& cause) const;
  LostHosts lost_hosts() const;
  Entry open(Record next, const Layout& layout, const Cause& cause, bool counts) const;

  const Situation& situation_;
  const Record& record_;
  WorldId id_;
  const World& world_;
  WorldTimes& times_;
  std::vector<Token> hosts_;
  std::vector<const WorldReport*> reports_;  // of those hosts that have one for this incarnation
  Cause best_account_;
};

}  // namespace halyard::launcher::record
