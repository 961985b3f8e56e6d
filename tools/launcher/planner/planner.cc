#include "launcher/planner/planner.h"

#include "launcher/planner/resize_plan.h"

namespace halyard::launcher::record {

// A checkpoint that is whole is recorded ahead of a closing in the same entry. The saves of tasks share entries, as
// their other steps do.
Entry Planner::plan(const Record& record, const Survey& survey, const Periods& periods) {
  Entry entry;
  const bool is_due = survey.now >= next_task_entry_;
  for (const Departure& each : record.departures)
    if (each.lost && each.version > last_loss_)
      last_loss_ = each.version, lost_hosts_due_ = survey.now + periods.startup / 2;
  Entry step = next_step({record, survey, periods});
  if (is_due || !step.empty())
    for (CatalogChange& change : plan_catalog(record, survey, record.has_lost_host() && survey.now < lost_hosts_due_))
      entry.emplace_back(std::move(change));
  const bool catalog_changes = !entry.empty();
  if (is_due && catalog_changes && record.has_tasks())
    next_task_entry_ = survey.now + (record.hosts - 1) * kTaskEntryGapPerHost;
  for (Change& change : step) {
    const auto* departure = std::get_if<Departure>(&change);
    const bool may_be_needed_now = catalog_changes && departure && !departure->lost;
    if (!may_be_needed_now) entry.push_back(std::move(change));
  }
  return entry;
}

// While the ranks watch each other and nothing is under way, no deadline is urgent.
Duration Planner::rest(const Record& record) const {
  const auto awaits_release = [](const World& world) { return !world.closed && !world.stragglers.empty(); };
  if (!record.has_tasks() && awaits_release(record.worlds.at(0)))
    return std::clamp<Duration>(record.hosts * kPlanGapPerHost, kPlanIntervalBeforeRelease, kPlanInterval);
  if (record.has_tasks() || !times_.contains(0) || times_.at(0).watched == kNever) return kPlanInterval;
  const World& world = record.worlds.at(0);
  if (world.closed || world.move != 0) return kPlanInterval;
  return std::clamp<Duration>(record.hosts * kCalmPlanIntervalPerHost, kPlanInterval, kLongestPlanInterval);
}

// One rule acts at a time, so each sees a record in which those before it have nothing left to do.
Entry Planner::next_step(const Situation& situation) {
  if (Entry entry = plan_recut_facts(situation); !entry.empty()) return entry;
  for (const auto& [host, seen] : situation.survey.hosts) {
    if (situation.record.flaw.empty() && !seen.report.flaw.empty()) return {NoteFlaw{seen.report.flaw}};
    if (situation.record.doubt.empty() && !seen.report.doubt.empty()) return {NoteDoubt{seen.report.doubt}};
  }
  std::optional<WorldPlan> only_world;
  if (!situation.record.has_tasks()) only_world.emplace(situation, 0, times_[0]);
  if (const auto ending = only_world ? only_world->ending() : tasks_.ending(situation)) return {End{*ending}};
  for (const auto& [host, seen] : situation.survey.hosts)
    if (seen.report.ending && situation.record.member(host)) return {End{*seen.report.ending}};
  if (const auto ending = ending_for_late_work(situation.record, situation.survey)) return {End{*ending}};

  for (const auto rule : {plan_members, plan_pool, plan_drains, plan_departures, plan_resizing})
    if (Entry entry = rule(situation); !entry.empty()) return entry;
  if (Entry entry = plan_blocked_drains(situation, drains_blocked_since_); !entry.empty()) return entry;
  if (Entry entry = rebuild_.next_step(situation); !entry.empty()) return entry;
  if (Entry entry = health_.next_step(situation); !entry.empty()) return entry;
  if (Entry entry = plan_keepers(situation, wanted_keepers_); !entry.empty()) return entry;
  return only_world ? only_world->next_step() : next_steps_of_tasks(situation);
}

// Every task takes its step in the one entry, so that none waits for another. Several may miss the same host.
Entry Planner::next_steps_of_tasks(const Situation& situation) {
  if (situation.survey.now < next_task_entry_) return {};
  std::erase_if(times_, [&](const auto& each) { return !situation.record.worlds.contains(each.first); });
  Entry entry;
  std::set<Token> lost;
  for (const auto& [id, world] : situation.record.worlds) {
    WorldPlan plan(situation, id, times_[id]);
    const std::optional<Cause> ending = plan.ending();
    for (Change& change : ending ? Entry{plan.end_task(*ending)} : plan.next_step()) {
      const auto* departure = std::get_if<Departure>(&change);
      if (!departure || lost.insert(departure->host).second) entry.push_back(std::move(change));
    }
  }
  tasks_.complete(situation, entry, times_);
  if (!entry.empty()) next_task_entry_ = situation.survey.now + (situation.record.hosts - 1) * kTaskEntryGapPerHost;
  return entry;
}

}  // namespace halyard::launcher::record
