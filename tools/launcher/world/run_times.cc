#include "launcher/world/run_times.h"

#include "bootstrap/control.h"
#include "launcher/process/thresholds.h"
#include "launcher/record/old_ranks.h"

namespace halyard::launcher {

static_assert(kGuardsHeadStart + kGuardsLook < record::kClockMargin);

bool RunTimes::is_congested(Time now) const { return congested_at_ > now - 2 * kCongestionReportPeriod; }

// Once the job has ended, no incarnation can follow that these processes might disturb.
KillDeadline RunTimes::kill_deadline(const Record& record, const record::World& world,
                                     const Circumstances& circumstances, const Ranks& ranks) const {
  const Time lease_end = circumstances.lease_end;
  if (!record.outlives_failures() || record.ending || lease_end == kNever) return {};
  if (!ranks.are_running || !ranks.are_calm || !are_timed_) return {lease_end, lease_end};
  const Time latest = record::end_of_watched_ranks(record, world, circumstances.next_keepers, lease_end);
  if (ranks.are_watched) return {latest, lease_end};
  const Duration afterlife = ranks.have_finalized ? kUnleasedAfterFinalize : ranks.hear_of_cut ? kWarningOfCut : 0s;
  const Time deadline = afterlife == 0s ? lease_end : std::clamp(watched_at_ + afterlife, lease_end, latest);
  return {deadline, deadline};
}

// A task notices nothing itself, so it is told as soon as no launcher at all is heard, if it can restart and no full
// link explains that.
bool RunTimes::is_cut_off(const Record& record, const record::World& world, const Circumstances& circumstances,
                          const Ranks& ranks, Time now) const {
  const Duration unleased = now - circumstances.lease_end;
  if (!ranks.are_calm) return unleased > -kWarningOfCut;
  const Time latest = record::end_of_watched_ranks(record, world, circumstances.next_keepers, circumstances.lease_end);
  if (now + kWarningOfCut > latest) return true;
  if (!record.has_tasks()) return false;
  const record::Periods periods({failure_timeout_}, record.hosts);
  const bool can_restart =
      world.restarts_in_a_row < record.restarts && !record.saves_in_vain(world, {.kind = Cause::Kind::kExit});
  return unleased > 0s && can_restart && circumstances.heard_at < now - periods.silence && !is_congested(now);
}

Time RunTimes::end_of_grace(Rank rank, const Record& record, const std::optional<Circumstances::Stop>& stop,
                            const Ranks& ranks) const {
  Time deadline = stop ? stop->kill_time : kNever;
  if (aborted_at_ != kNever) deadline = std::min(deadline, aborted_at_ + kAfterAbort);
  if (!ranks.are_running && record.outlives_failures() && !record.ending)
    deadline = std::min(deadline, closed_at_ + record::kGraceBeforeRestart);
  const bool goes_on = stop && stop->spares_groups && aborted_at_ == kNever && went_on_at_.contains(rank);
  return goes_on ? std::max(deadline, went_on_at_.at(rank) + grace_) : deadline;
}

}  // namespace halyard::launcher
