#include "launcher/record/catalog_resume.h"

#include <set>

namespace halyard::launcher::record {
namespace {

struct Sighting {
  const Member* member;
  const Finding* finding;
};
using Sightings = std::vector<Sighting>;                     // of one checkpoint
using Lineage = std::map<Stamp, Sightings, std::greater<>>;  // the newest first

// Several jobs may have begun the same object afresh. One that another command has left on spares alone is foreign.
const Lineage* choose_lineage(const std::map<JobId, Lineage>& lineages) {
  const Lineage* best = nullptr;
  std::tuple<bool, size_t, Stamp> best_merit;
  for (const auto& [job, lineage] : lineages) {
    bool same_command = false;
    bool was_saved = false;
    std::set<Token> hosts;
    for (const auto& [stamp, sightings] : lineage) {
      for (const auto& [member, finding] : sightings) {
        same_command |= finding->same_command;
        was_saved |= finding->receipt.has_value();
        if (member->index != kNoHost) hosts.insert(member->token());
      }
    }
    if (!same_command && hosts.empty()) continue;
    const std::tuple merit(same_command, was_saved ? hosts.size() + 1 : 0, lineage.begin()->first);
    if (!best || merit > best_merit) best = &lineage, best_merit = merit;
  }
  return best;
}

// Which of the disks that held a committed checkpoint are here.
struct Attendance {
  Receipt latest;
  uint32_t holders = 0;
  uint32_t voters = 0;

  // The job cannot have gone on after losing half of its hosts at once.
  bool is_quorum() const { return 2 * voters >= latest.voters || holders + latest.disks_lost >= latest.holders; }
  bool is_full() const { return holders >= latest.holders; }
};

std::optional<Attendance> attendance_of(const Sightings& sightings) {
  Attendance attendance;
  for (const auto& [member, finding] : sightings) {
    // A host with files and no receipt was stopped before it heard of the commit.
    const Receipt receipt = finding->receipt.value_or(Receipt{.role = Receipt::Role::kVoter});
    if (std::tie(receipt.run, receipt.layout) > std::tie(attendance.latest.run, attendance.latest.layout))
      attendance.latest = receipt;
    attendance.holders += receipt.role != Receipt::Role::kNone;
    attendance.voters += receipt.role == Receipt::Role::kVoter;
  }
  return attendance.latest.layout == kNoSerial ? std::nullopt : std::optional(attendance);
}

// Empty unless every part can be had.
std::map<Rank, std::vector<Token>> sources_of(const Sightings& sightings) {
  std::map<Rank, std::vector<Token>> sources;
  const size_t members = sightings[0].finding->checkpoint.members;
  for (const auto& [member, finding] : sightings)
    for (const auto& [ranks, shard] : finding->held)
      for (Rank rank = ranks.first; shard == kWhole && rank < ranks.end(); ++rank)
        sources[rank].push_back(member->token());
  if (sources.size() == members) return sources;

  std::map<std::pair<Rank, size_t>, std::map<Shard, Token>> by_code;
  for (const auto& [member, finding] : sightings)
    for (const auto& [ranks, shard] : finding->held)
      for (Rank rank = ranks.first; rank < ranks.end(); ++rank)
        if (!sources.contains(rank)) by_code[{rank, shard.data}][shard] = member->token();
  for (const auto& [code, shards] : by_code)
    if (shards.size() >= code.second)
      for (const auto& [shard, host] : shards) sources[code.first].push_back(host);
  if (sources.size() != members) sources.clear();
  return sources;
}

// The newest checkpoint that is whole. It needs no receipt, since every member has given its part.
std::optional<CatalogChange::Resume> newest_whole(const Lineage& lineage) {
  for (auto each = lineage.begin(); each != lineage.end(); ++each) {
    Saved saved{.checkpoint = each->second[0].finding->checkpoint, .sources = sources_of(each->second)};
    if (saved.sources.empty()) continue;
    for (const auto& [rank, hosts] : saved.sources) saved.ranks.push_back({rank, 1});
    const auto has_same_command = [](const Sighting& sighting) { return sighting.finding->same_command; };
    CatalogChange::Resume resume{std::move(saved), {each->first}, std::ranges::none_of(each->second, has_same_command)};
    const auto was_saved = [](const auto& older) { return attendance_of(older.second).has_value(); };
    if (const auto before = std::find_if(std::next(each), lineage.end(), was_saved); before != lineage.end())
      resume.on_disk.push_back(before->first);
    return resume;
  }
  return std::nullopt;
}

std::optional<CatalogChange::Resume> choose_checkpoint(const Lineage& lineage, bool has_waited) {
  std::optional<CatalogChange::Resume> whole = newest_whole(lineage);
  for (const auto& [stamp, sightings] : lineage) {
    const std::optional<Attendance> disks = attendance_of(sightings);
    if (!disks) continue;
    const Checkpoint& latest = sightings[0].finding->checkpoint;
    const std::string lack = disks->is_full() ? fmt::format("files of step {} are damaged or missing", latest.step)
                                              : fmt::format("only {} of the {} disks that held step {} are in this job",
                                                            disks->holders, disks->latest.holders, latest.step);
    const bool goes_back = whole && whole->saved.checkpoint.id.stamp < stamp;
    if (!whole || !disks->is_quorum() || (goes_back && !disks->is_full() && !has_waited)) {
      const char* cure = disks->is_full() ? "put them back" : "add the other machines, as hosts or spares";
      const std::string remark = fmt::format("{}; {}, or empty --checkpoint-dir to start afresh", lack, cure);
      return CatalogChange::Resume{{.checkpoint = latest, .remark = remark}, {stamp}};
    }
    if (goes_back)
      whole->saved.remark = fmt::format("{}, so the job goes back to step {}", lack, whole->saved.checkpoint.step);
    else if (!disks->is_full())
      whole->saved.remark = lack + ", and a later checkpoint may be on the others";
    break;
  }
  return whole;
}

// Files that cannot be read are no proof that nothing later was saved.
void allow_for_unreadable(const Checkpoint& unreadable, std::optional<CatalogChange::Resume>& choice) {
  const std::string lack = fmt::format("files of step {} cannot be read", unreadable.step);
  if (!choice)
    choice = {
        {.checkpoint = unreadable, .remark = lack + "; put them right, or empty --checkpoint-dir to start afresh"}};
  else if (choice->saved.checkpoint.id < unreadable.id && choice->saved.remark.empty())
    choice->saved.remark = fmt::format("{}, so the job goes back to step {}", lack, choice->saved.checkpoint.step);
}

}  // namespace

std::vector<CatalogChange> plan_resumptions(const Record& record, const StoreReports& reports, bool has_waited) {
  std::map<std::pair<WorldId, ObjectId>, std::map<JobId, Lineage>> objects;
  std::map<std::pair<WorldId, ObjectId>, Checkpoint> unreadable;  // the newest
  const auto may_resume = [&](const CheckpointId& id) {
    const uint64_t run = record.catalog.shelf(id.world).run;
    return record.worlds.contains(id.world) && record.catalog.may_resume(id.world, id.object) &&
           (run == 0 || id.stamp.run < run);
  };
  for (const auto& [member, store] : reports) {
    for (const Checkpoint& each : store->unreadable) {
      if (!may_resume(each.id)) continue;
      const std::pair key(each.id.world, each.id.object);
      objects.try_emplace(key);
      if (unreadable[key].id < each.id) unreadable[key] = each;
    }
    for (const Finding& finding : store->findings) {
      const CheckpointId& id = finding.checkpoint.id;
      const Rank ranks = finding.checkpoint.world_ranks;  // a smaller group's ranks mean nothing in another size of job
      if (may_resume(id) &&
          (std::cmp_equal(finding.checkpoint.members, ranks) || record.worlds.at(id.world).ranks == ranks))
        objects[{id.world, id.object}][finding.checkpoint.lineage][id.stamp].push_back({member, &finding});
    }
  }
  std::vector<CatalogChange> changes;
  for (const auto& [key, lineages] : objects) {
    const Lineage* lineage = choose_lineage(lineages);
    std::optional<CatalogChange::Resume> choice = lineage ? choose_checkpoint(*lineage, has_waited) : std::nullopt;
    const std::optional<Saved>& before = record.catalog.object(key.first, key.second).saved;
    if (unreadable.contains(key) && (choice || !before)) allow_for_unreadable(unreadable.at(key), choice);
    if (!choice) continue;
    if (before && before->layout != kNoSerial) {
      // It has been spread, so that what the disks held at first matters only if it is newer.
      const Checkpoint& chosen = choice->saved.checkpoint;
      if (choice->saved.is_missing()) continue;
      if (chosen.lineage != before->checkpoint.lineage || chosen.id <= before->checkpoint.id) continue;
    }
    // A host that is lost takes its findings with it, but not the knowledge that the checkpoint was saved.
    if (before && choice->saved.checkpoint.id < before->checkpoint.id && choice->saved.remark.empty())
      choice->saved.remark = fmt::format("step {} can no longer be read, so the job goes back to step {}",
                                         before->checkpoint.step, choice->saved.checkpoint.step);
    else if (before && !before->is_missing() && choice->saved.checkpoint.id == before->checkpoint.id)
      choice->saved.remark = before->remark;
    if (!before || encoding::encode(*before) != encoding::encode(choice->saved))
      changes.push_back({key.first, std::move(*choice)});
  }
  return changes;
}

}  // namespace halyard::launcher::record
