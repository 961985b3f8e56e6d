#include "launcher/planner/task_plan.h"

#include <fmt/format.h>

#include <set>

namespace halyard::launcher::record {
namespace {

bool runs_any_task(const Record& record) {
  return std::ranges::any_of(record.worlds, [](const auto& each) { return !each.second.waits(); });
}

// A spare that was started before the job may bring the only disk that knows which tasks are done.
bool awaits_spares(const Situation& situation) {
  const auto has_disk = [](const auto& each) { return each.second.report.store.least_run > 0; };
  return (situation.record.hosts > 1 || situation.record.restarts > 0) && situation.record.worlds.empty() &&
         situation.since(situation.survey.leading_since) < kEarlySpareTimeout &&
         std::ranges::any_of(situation.survey.hosts, has_disk);
}

// This job's own --redo comes after all that the disks know of.
std::optional<DoneEarlier> news_of_tasks(const Situation& situation) {
  const Tasks& tasks = situation.record.tasks;
  DoneTasks found;
  for (const auto& [host, seen] : situation.survey.hosts) found.add(seen.report.done_earlier);
  if (DoneTasks news = tasks.news_in(found); !news.empty()) return DoneEarlier{std::move(news)};
  for (const auto& [host, seen] : situation.survey.hosts) {
    if (tasks.has_own_redo || seen.report.own_redo.by_date.empty()) continue;
    auto [date, redone] = *seen.report.own_redo.by_date.begin();
    const uint64_t least = tasks.redos.by_date.empty() ? 0 : tasks.redos.by_date.rbegin()->first + 1;
    DoneEarlier change{.has_own_redo = true};
    change.tasks.redos.by_date.emplace(std::max(date, least), std::move(redone));
    return change;
  }
  return std::nullopt;
}

// A task that began before the disks knew of its redo would still count as done, though it may have emptied its result.
std::optional<Token> host_without_redo(const Situation& situation) {
  const Record& record = situation.record;
  if (!record.awaits_note_of_redo()) return std::nullopt;
  std::optional<Token> lacking;
  for (const auto& [host, seen] : situation.survey.hosts) {
    const std::optional<LedgerReport>& ledger = seen.report.ledger;
    if (!ledger || !record.member(host) || record.member(host)->index == kNoHost || !situation.hears(host)) continue;
    if (ledger->latest_redo >= record.tasks.redos.by_date.rbegin()->first) continue;
    if (!ledger->error.empty()) return host;
    lacking = host;
  }
  return lacking;
}

Cause outcome_of_tasks(const Record& record) {
  const Tasks& tasks = record.tasks;
  if (tasks.failed.empty()) return {.exit_status = record.flaw.empty() ? 0 : 1, .text = record.flaw};
  return {.text = fmt::format("{} of {} tasks failed: {}", tasks.failed.size(), tasks.count, tasks.failed.text())};
}

// Only another host can show whether it is the task that fails, or the host. Its last try is not spent where
// another task has just failed.
std::set<Token> hosts_to_avoid(const Record& record, const World& world) {
  const bool keeps_failing =
      world.cause.kind != Cause::Kind::kMove && world.restarts_in_a_row >= std::min(record.restarts, 2u);
  std::set<Token> avoided;
  if (!keeps_failing) return avoided;
  for (const auto& [host, member] : record.members)
    if (member.sick) avoided.insert(host);  // it is given no tasks, and so is no way out
  const auto avoid = [&](Token host) {
    if (avoided.insert(host).second && !fits_a_task(record, avoided)) avoided.erase(host);
  };
  avoid(world.cause.host);
  std::for_each(world.failed_starts.rbegin(), world.failed_starts.rend(), avoid);
  for (const auto& [host, member] : record.members)
    if (member.blames > 0 && world.restarts_in_a_row >= record.restarts) avoid(host);
  return avoided;
}

}  // namespace

Entry plan_pool(const Situation& situation) {
  const Record& record = situation.record;
  if (!record.has_tasks()) return {};
  std::set<HostIndex> held;
  Entry entry;
  for (const auto& [host, known] : record.members) {
    const bool silent =
        known.silent ? !situation.hears(host) : situation.silence_of(host) > situation.periods.unwatched_silence;
    const bool needs_index = known.index == kNoHost && known.stays();
    if (silent == known.silent && !needs_index) continue;
    Member member = known;
    member.silent = silent;
    if (needs_index) {
      if (held.empty())
        for (const auto& [token, other] : record.members) held.insert(other.index);
      member.index = member.applicant.asked_index;
      for (HostIndex lowest = 0; !held.insert(member.index).second;) member.index = lowest++;
    }
    entry.push_back(SetMember{member});
  }
  return entry;
}

std::optional<Cause> TaskPlan::ending(const Situation& situation) {
  const Record& record = situation.record;
  const Tasks& tasks = record.tasks;
  if (const TaskSet changed = tasks.marks.changed.within(0, tasks.count);
      !changed.empty() && record.catalog.surveyed && !news_of_tasks(situation))
    return Cause{.kind = Cause::Kind::kAbort,
                 .text = fmt::format("these tasks are done, but an input that they had declared has changed since: {}; "
                                     "name them in --redo, or if the change does not matter, set HALYARD_SAME_WORK=on",
                                     changed.text())};
  // One disk may say that all are done, and another that some are to be redone.
  if (record.worlds.empty() && tasks.first_unbegun(0) >= tasks.count && !news_of_tasks(situation) &&
      (tasks.inherited.size() < tasks.count || (record.catalog.surveyed && !awaits_spares(situation))))
    return outcome_of_tasks(record);
  const auto cut_short = [&](Cause cause) {
    cause.text += fmt::format("; {} of {} tasks are done", tasks.done.size(), tasks.count);
    if (!tasks.failed.empty()) cause.text += ", and these failed: " + tasks.failed.text();
    return cause;
  };
  const bool any_stays = std::ranges::any_of(record.members, [](const auto& each) { return each.second.stays(); });
  for (const auto& [host, seen] : situation.survey.hosts) {
    if (!any_stays && seen.report.notice && !runs_any_task(record)) return cut_short(*seen.report.notice);
    // Another job may be doing these very tasks.
    if (!record.catalog.surveyed && !seen.report.store.search_error.empty())
      return Cause{.kind = Cause::Kind::kAbort, .text = seen.report.store.search_error};
  }
  if (std::optional<Cause> refusal = refusal_of_redo(situation)) return refusal;
  too_small_since_ = fits_a_task(record) ? kNever : std::min(too_small_since_, situation.survey.now);
  if (too_small_since_ == kNever || situation.since(too_small_since_) < situation.periods.startup ||
      runs_any_task(record))
    return std::nullopt;
  return cut_short({.kind = Cause::Kind::kHostLost,
                    .text = fmt::format("the hosts that are left have no room for a task of {} ranks, and no other "
                                        "came within HALYARD_STARTUP_TIMEOUT",
                                        tasks.ranks)});
}

std::optional<Cause> TaskPlan::refusal_of_redo(const Situation& situation) {
  const std::optional<Token> host = host_without_redo(situation);
  redo_unnoted_since_ =
      host && situation.record.catalog.surveyed ? std::min(redo_unnoted_since_, situation.survey.now) : kNever;
  if (redo_unnoted_since_ == kNever || !host) return std::nullopt;
  const std::string& error = situation.survey.of(*host)->report.ledger.value().error;
  if (error.empty() && situation.since(redo_unnoted_since_) < situation.periods.startup) return std::nullopt;
  return Cause{
      .kind = Cause::Kind::kAbort,
      .text = fmt::format("host {} cannot record --redo in its --checkpoint-dir ({}), so no task has begun; put that "
                          "right, and give the option again",
                          situation.record.member(*host)->index, error.empty() ? "the disk does not answer" : error)};
}

// Tasks that have begun go first, and while one of them lacks room no new one takes any.
void TaskPlan::complete(const Situation& situation, Entry& entry, std::map<WorldId, WorldTimes>& times) {
  const Record& record = situation.record;
  for (auto& [id, each] : times) each.yields_to.reset();
  blame_hosts(situation, entry);
  if (std::optional<DoneEarlier> news = news_of_tasks(situation)) return entry.push_back(std::move(*news));
  if (!record.catalog.surveyed || awaits_spares(situation)) return;
  const auto doubts = [&](const auto& each) { return each.second.report.doubts_ledger && situation.hears(each.first); };
  if (std::ranges::any_of(situation.survey.hosts, doubts) || host_without_redo(situation)) return;

  Room room(record, usable_members(situation));
  std::map<WorldId, World> waiting;
  for (const auto& [id, world] : record.worlds)
    if (world.waits()) waiting.emplace(id, world);
  for (const Change& change : entry) {
    if (const auto* ending = std::get_if<TaskEnding>(&change)) {
      room.give_back(record.worlds.at(ending->task).placement);
      room.note_failure(ending->cause);
    }
    if (const auto* open = std::get_if<Open>(&change)) {
      World& world = waiting[open->world] = record.worlds.at(open->world);
      room.give_back(world.placement);
      room.note_failure(open->cause);
      reopen(world, *open);
    }
  }
  for (const auto& [id, world] : waiting) {
    // One that was lost whole would hold idle slots.
    if (std::ranges::count(world.stragglers, Straggler::Bound::kClock, &Straggler::bound) > 0) continue;
    std::vector<Share> placement = room.take(world.former, hosts_to_avoid(record, world));
    if (placement.empty()) return take_from_later_tasks(situation, id, world, std::move(room), times);
    entry.push_back(PlaceTask{id, std::move(placement)});
  }
  stuck_ = {};
  for (WorldId id = record.tasks.first_unbegun(0); id < record.tasks.count; id = record.tasks.first_unbegun(id + 1)) {
    std::vector<Share> placement = room.take();
    if (placement.empty()) return;
    entry.push_back(PlaceTask{id, std::move(placement)});
  }
}

// Later tasks may be waiting for this one's result, and then none ever ends. But one that does not save loses its work
// when it yields. So it first gets as long again as it had run, in which it may well end.
void TaskPlan::take_from_later_tasks(const Situation& situation, WorldId id, const World& world, Room room,
                                     std::map<WorldId, WorldTimes>& times) {
  const Record& record = situation.record;
  const uint32_t ended = record.tasks.done.size() + record.tasks.failed.size();
  if (stuck_.task != id || stuck_.ended != ended) stuck_ = {id, ended, situation.survey.now};
  if (situation.since(stuck_.since) < kBeforeTakingSlots) return;

  const std::set<Token> avoided = hosts_to_avoid(record, world);
  std::vector<WorldId> yielders;
  World taken;
  for (auto later = record.worlds.rbegin(); later->first > id && taken.waits(); ++later) {
    const auto is_pinned = [&](const Share& share) {
      const WorldReport* report = situation.report_of(share.host, later->first);
      return report && report->keeps_local_file;
    };
    if (later->second.waits() || std::ranges::any_of(later->second.placement, is_pinned) ||
        stuck_.since - times[later->first].opened > situation.since(stuck_.since))
      continue;
    yielders.push_back(later->first);
    room.give_back(later->second.placement);
    taken.placement = room.take(world.former, avoided);
  }
  for (const WorldId later : yielders)
    if (std::ranges::any_of(record.worlds.at(later).hosts(), [&](Token host) { return taken.uses(host); }))
      times[later].yields_to = id;
}

// A host that has missed a call may be dead, and a task that was sent there would use up a restart.
std::vector<const Member*> TaskPlan::usable_members(const Situation& situation) {
  const bool may_rest = runs_any_task(situation.record);
  std::vector<const Member*> usable;
  for (const auto& [host, member] : situation.record.members) {
    const Observation* seen = situation.survey.of(host);
    if (seen &&
        situation.since(seen->heard_at) < situation.periods.report + situation.periods.held_back + kReportInterval &&
        member.stays() && !member.sick && !member.stalled && member.index != kNoHost &&
        !(is_resting(situation, member) && may_rest))
      usable.push_back(&member);
  }
  return usable;
}

// A broken host fails tasks much faster than the others do them. But so does any host in a run of bad inputs, so it is
// only rested, for twice as long each time.
bool TaskPlan::is_resting(const Situation& situation, const Member& member) {
  if (member.blames < kBlamesBeforeRest) {
    rests_.erase(member.token());
    return false;
  }
  Rest& rest = rests_[member.token()];
  if (std::exchange(rest.blames, member.blames) != member.blames)
    rest.until = situation.survey.now + kFirstRest * (1 << std::min(member.blames - kBlamesBeforeRest, kRestDoublings));
  return situation.survey.now < rest.until;
}

// Only a task's first failure counts, so that one bad input is held against no host.
void TaskPlan::blame_hosts(const Situation& situation, Entry& entry) {
  std::map<Token, Member> blamed;
  const auto blame = [&](WorldId task, const Cause& cause) {
    const Member* member = situation.record.member(cause.host);
    if (member && cause.exit_status != 0 && cause.kind != Cause::Kind::kMove &&
        situation.record.worlds.at(task).failures == 0 && !is_resting(situation, *member))
      blamed.try_emplace(cause.host, *member).first->second.blames = member->blames + 1;
  };
  for (const Change& change : entry) {
    if (const auto* ending = std::get_if<TaskEnding>(&change)) blame(ending->task, ending->cause);
    if (const auto* open = std::get_if<Open>(&change)) blame(open->world, open->cause);
  }
  for (const auto& [host, member] : blamed) entry.insert(entry.begin(), SetMember{member});  // ahead of any departure
}

}  // namespace halyard::launcher::record
