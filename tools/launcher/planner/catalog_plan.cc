// What the leader makes of the stores' reports.
#include <set>

#include "launcher/planner/catalog_resume.h"
#include "launcher/planner/relief_plan.h"
#include "launcher/record/report.h"

namespace halyard::launcher::record {
namespace {

using CatalogChanges = std::vector<CatalogChange>;

StoreReports reports_of_members(const Record& record, const Survey& survey) {
  StoreReports reports;
  for (const auto& [token, member] : record.members)
    if (const Observation* seen = survey.of(token)) reports.push_back({&member, &seen->report.store});
  return reports;
}

// "Nothing was saved" takes the word of every member, or in the end that of a majority. By then the rest are lost.
bool disks_are_known(const Record& record, const StoreReports& reports, Duration waited) {
  const bool has_waited = waited >= (record.catalog.surveyed ? kLateDiskTimeout / 2 : kLateDiskTimeout);
  if (std::ranges::any_of(reports, [](const StoreOf& each) { return each.store->searching; })) return false;
  return reports.size() == record.members.size() || (has_waited && 2 * reports.size() > record.members.size());
}

bool would_miss_disks(const Record& record, const StoreReports& reports) {
  const auto has_disk = [](const StoreOf& each) { return each.store->least_run > 0; };
  return !record.catalog.surveyed && (record.has_lost_host() || reports.size() < record.members.size()) &&
         std::ranges::any_of(reports, has_disk);
}

// A survey that has begun does without a disk that cannot be searched, since it can only be a newcomer's.
void plan_runs(const Record& record, const StoreReports& reports, Duration waited, CatalogChanges& changes) {
  // The disks on which a checkpoint was found may have handed it on, and left.
  CatalogChange::BeginRun begin{.run = std::max<uint64_t>(record.catalog.least_run, 1)};
  std::set<WorldId> asked;
  for (const auto& [member, store] : reports) {
    begin.run = std::max(begin.run, store->least_run);
    if (begin.refusal.empty() && member->index != kNoHost && !record.has_tasks()) begin.refusal = store->search_error;
    asked.insert(store->asked.begin(), store->asked.end());
  }
  const bool has_disks = begin.run > 1;
  if (has_disks && (record.hosts > 1 || record.restarts > 0) && waited < kEarlySpareTimeout) return;
  begin.run = round_up(std::max(begin.run, has_disks ? record.tasks.first_run() : 0), kRunsPerSecond) +
              record.job % kRunsPerSecond;
  for (const WorldId world : asked)
    if (record.worlds.contains(world) && record.catalog.of(world).run == 0) changes.push_back({world, begin});
}

// Under one layout each part is reported by one host: a save's by its rank's, and a repair's by its owner.
std::map<CheckpointId, SpreadParts> sum_spread_parts(const Record& record, const StoreReports& reports) {
  std::map<CheckpointId, SpreadParts> sums;
  for (const auto& [member, store] : reports) {
    for (const SpreadParts& parts : store->spread) {
      const CheckpointId& id = parts.checkpoint.id;
      if (parts.layout != record.catalog.of(id.world).current_layout()) continue;
      // Once a save is committed, its files may move to memory. So a late report of it says nothing of a repair.
      const std::optional<Saved>& saved = record.catalog.object(id.world, id.object).saved;
      if (parts.is_repair != (saved && saved->checkpoint.id == id)) continue;
      const auto [entry, is_first] = sums.try_emplace(id, parts);
      if (is_first) continue;
      SpreadParts& sum = entry->second;
      sum.ranks.insert(sum.ranks.end(), parts.ranks.begin(), parts.ranks.end());
      sum.digest += parts.digest;
      sum.is_first_step |= parts.is_first_step;
      sum.on_disk &= parts.on_disk;
      if (sum.disk_error.empty()) sum.disk_error = parts.disk_error;
      if (sum.error.empty()) sum.error = parts.error;
      if (parts.checkpoint.step != sum.checkpoint.step) sum.error = kDifferentSteps;
    }
  }
  return sums;
}

void plan_commit(const Record& record, const SpreadParts& sum, CatalogChanges& changes) {
  const CheckpointId& id = sum.checkpoint.id;
  const StoredObject& object = record.catalog.object(id.world, id.object);
  const bool is_repair = object.saved && sum.is_repair;
  const bool is_resumption = is_repair && object.saved->layout == kNoSerial;
  if (is_repair ? !needs_repair(record, *object.saved) : !may_commit(record, id)) return;
  if (!sum.error.empty()) {
    // No rank waits for any other repair, and the stores try it again.
    if (!is_repair || (is_resumption && !object.failed))
      changes.push_back({id.world, CatalogChange::Fail{id.object, {id.stamp, sum.error}}});
    return;
  }
  if (sum.ranks.size() != sum.checkpoint.members) return;
  if (is_repair && !is_resumption && sum.digest != object.saved->digest) return;
  if (is_repair && object.saved->layout == sum.layout && !sum.on_disk) return;
  Saved saved{.checkpoint = sum.checkpoint,
              .layout = sum.layout,
              .digest = sum.digest,
              .on_disk = sum.on_disk,
              .remark = sum.disk_error};
  if (!object.saved || object.saved->layout == kNoSerial || object.saved->checkpoint.members != sum.checkpoint.members)
    saved.ranks = as_rank_ranges(sum.ranks);
  changes.push_back({id.world, CatalogChange::Commit{std::move(saved), sum.is_first_step}});
}

void plan_what_ranks_have_chosen(const Record& record, const StoreReports& reports, CatalogChanges& changes) {
  std::set<CheckpointId> accepted;
  std::set<CheckpointId> given_up;
  std::set<CheckpointId> renamed;
  for (const auto& [member, store] : reports) {
    accepted.insert(store->accepted.begin(), store->accepted.end());
    given_up.insert(store->given_up.begin(), store->given_up.end());
    renamed.insert(store->renamed.begin(), store->renamed.end());
  }
  const auto object_of = [&](const CheckpointId& id) {
    const StoredObject& object = record.catalog.object(id.world, id.object);
    return object.saved && object.saved->checkpoint.id == id ? &object : nullptr;
  };
  for (const CheckpointId& id : accepted)
    if (const StoredObject* object = object_of(id); object && !object->is_accepted())
      changes.push_back({id.world, CatalogChange::Accept{id}});
  for (const CheckpointId& id : given_up)
    if (const StoredObject* object = object_of(id); object && (object->before || object->is_last_resort()))
      changes.push_back({id.world, CatalogChange::GoBack{id}});
  for (const CheckpointId& id : renamed)
    if (const StoredObject* object = object_of(id); object && object->is_accepted())
      changes.push_back({id.world, CatalogChange::Retire{id}});
}

void plan_settling(const Record& record, const StoreReports& reports, CatalogChanges& changes) {
  for (const auto& [world, stored] : record.catalog.worlds)
    for (const auto& [id, object] : stored.objects)
      if (object.open_run && object.is_accepted() && is_run_settled(world, id, object, reports))
        changes.push_back({world, CatalogChange::Settle{id, object.open_run->run}});
}

void plan_forgetting(const Record& record, const StoreReports& reports, CatalogChanges& changes) {
  std::map<std::pair<WorldId, ObjectId>, uint32_t> sums;
  for (const auto& [member, store] : reports) {
    for (const StoreReport::Destroyed& each : store->destroyed) {
      if (!is_running(record, each.world, each.incarnation)) continue;
      if (!record.catalog.of(each.world).objects.contains(each.object)) continue;
      const StoredObject& object = record.catalog.object(each.world, each.object);
      if (object.is_destroyed() || (object.is_open() && !object.on_disk.empty())) continue;
      if ((sums[{each.world, each.object}] += each.here) == each.members)
        changes.push_back({each.world, CatalogChange::Forget{each.object, each.incarnation}});
    }
  }
}

}  // namespace

std::vector<CatalogChange> plan_catalog(const Record& record, const Survey& survey, bool awaits_lost_hosts) {
  CatalogChanges changes;
  const StoreReports reports = reports_of_members(record, survey);
  const Duration waited = survey.now - survey.leading_since;
  const bool has_waited = waited >= kLateDiskTimeout / 2;
  const bool misses_disks = would_miss_disks(record, reports);
  const bool has_heard_members = disks_are_known(record, reports, waited);
  const bool knows_disks = has_heard_members && !(misses_disks && awaits_lost_hosts);
  if (has_heard_members || record.catalog.surveyed)
    changes = plan_resumptions(record, reports, knows_disks, has_waited && !awaits_lost_hosts);
  uint64_t least_run = 0;
  for (const auto& [member, store] : reports)
    if (!store->findings.empty()) least_run = std::max(least_run, store->least_run);
  if (least_run > record.catalog.least_run) changes.push_back({0, CatalogChange::RaiseRun{least_run}});
  if (knows_disks) {
    if (!record.catalog.surveyed) changes.push_back({0, CatalogChange::Surveyed{misses_disks, same_work_in(reports)}});
    plan_runs(record, reports, waited, changes);
  }
  if (record.catalog.worlds.empty()) return changes;

  const Ring ring = ring_for(record, record.catalog.latest_ring());
  std::set<WorldId> laid_out;
  for (const auto& [world, stored] : record.catalog.worlds) {
    if (!needs_catalog(record, world))
      changes.push_back({world, CatalogChange::DropWorld{}});
    else if (needs_layout(record, world, ring))
      changes.push_back({world, CatalogChange::NewLayout{}});
    else
      laid_out.insert(world);
  }
  plan_what_ranks_have_chosen(record, reports, changes);
  for (const auto& [id, sum] : sum_spread_parts(record, reports))
    if (laid_out.contains(id.world)) plan_commit(record, sum, changes);
  plan_relief(record, reports, ring, changes);
  plan_forgetting(record, reports, changes);
  plan_settling(record, reports, changes);
  return changes;
}

// A disk that does not answer can hand nothing on, so it holds its host only if it is known to have such files, or
// has never been searched. A machine with notice goes whatever it has.
bool handover_needs(const Record& record, const Survey& survey, Token host) {
  const Observation* seen = survey.of(host);
  if (!seen || !hands_files_on(record, host)) return false;
  const StoreReport& store = seen->report.store;
  if (!store.released) return !store.search_error.empty() && record.member(host)->leaving == Member::Leaving::kDrain;
  return store.is_stalled ? store.handover == StoreReport::Handover::kPending
                          : store.handover != StoreReport::Handover::kDone;
}

bool has_lost_checkpoint(const Record& record, const Survey& survey, WorldId world) {
  const StoreReport::Loss loss{world, record.worlds.at(world).incarnation};
  return std::ranges::any_of(reports_of_members(record, survey),
                             [&](const StoreOf& each) { return std::ranges::count(each.store->losses, loss) > 0; });
}

// A survey is not ended for the sake of one task, whose files stay.
std::optional<Cause> ending_for_late_work(const Record& record, const Survey& survey) {
  const auto has_findings = [](const auto& each) { return !each.second.report.store.findings.empty(); };
  if (record.has_tasks() || std::ranges::none_of(survey.hosts, has_findings)) return std::nullopt;
  const std::optional<uint64_t> step = find_late_work(record, reports_of_members(record, survey));
  if (!step) return std::nullopt;
  return Cause{.kind = Cause::Kind::kAbort,
               .text = fmt::format("machines that joined late have step {} of this work, which the job has yet to "
                                   "reach; start it again with those machines first, or empty their --checkpoint-dir",
                                   *step)};
}

}  // namespace halyard::launcher::record
