#include "launcher/record/catalog_resume.h"

namespace halyard::launcher::record {
namespace {

using ObjectKey = std::pair<WorldId, ObjectId>;

// All that the stores say of one object.
struct Evidence {
  std::map<uint64_t, Replicas> lineages;
  Replicas unreadable;
  std::optional<Asker> asker;
};

std::map<ObjectKey, Evidence> gather_evidence(const Record& record, const StoreReports& reports, auto is_wanted) {
  std::map<ObjectKey, Evidence> objects;
  const Rank own_ranks = record.has_tasks() ? record.tasks.ranks : record.ranks;
  for (const StoreOf& report : reports) {
    for (const Finding& finding : report.store->findings) {
      const Checkpoint& found = finding.checkpoint;
      if (!is_wanted(found.id)) continue;
      const ObjectKey key(found.id.world, found.id.object);
      // A smaller group's ranks mean nothing in another size of job.
      if (finding.flaw != Finding::Flaw::kNone)
        objects[key].unreadable.push_back({report, &finding});
      else if (std::cmp_equal(found.members, found.world_ranks) || found.world_ranks == own_ranks)
        objects[key].lineages[found.lineage].push_back({report, &finding});
    }
  }
  return objects;
}

bool was_launched_alike(const Replicas& lineage) {
  return std::ranges::any_of(lineage, [](const Replica& each) { return each.finding->same_command; });
}

bool fits_other_size(const Checkpoint& saved, const Replicas& lineage) {
  return std::ranges::any_of(lineage, [&](const Replica& each) {
    return each.finding->fits_other_size && each.finding->checkpoint.id == saved.id;
  });
}

bool is_said_to_be_same(const Checkpoint& saved, const Asker& asker) {
  return asker.is_same_work || std::ranges::count(asker.former_commands, saved.command.identity().key()) != 0;
}

// The disks that had the notes may have been drained.
Asker with_former_commands(Asker asker, const Catalog& catalog, const StoreReports& reports) {
  std::vector<SameWork> known = same_work_in(reports);
  known.insert(known.end(), catalog.same_work.begin(), catalog.same_work.end());
  asker.former_commands = former_commands(asker.command, known);
  return asker;
}

// Why those ranks may not have that checkpoint. Format 3 knows only whether the launcher was given the same words.
std::optional<std::string> objection_to(const Checkpoint& saved, bool same_command, const std::optional<Asker>& asker) {
  if (!asker || is_said_to_be_same(saved, *asker)) return std::nullopt;
  if (saved.command.is_known() || same_command || asker->command.is_described)
    return difference(saved.command.identity(), asker->command);
  return "was saved by a job with another command or other arguments. Give this work a directory of its own. If it is "
         "the same work, run it with HALYARD_SAME_WORK=on";
}

// Such a checkpoint is not missed, since it belongs to a step that this job never took.
bool is_inside_other_work(const Checkpoint& found, const Catalog& catalog) {
  return found.outer != 0 && catalog.object(found.id.world, found.outer).is_by_stranger(found);
}

// Where nothing is chosen nothing is passed over: a loop whose first save was cut short may have saved inner ones.
std::vector<Stamp> strangers_to(const StoredObject& choice, const Evidence& evidence, const Catalog& catalog) {
  std::map<Stamp, bool> is_chosen;
  for (const auto& [name, lineage] : evidence.lineages)
    for (const Replica& each : lineage)
      if (const Checkpoint& found = each.finding->checkpoint;
          found.command.is_known() && (choice.saved || is_inside_other_work(found, catalog)))
        is_chosen[{found.id.stamp.run, found.id.stamp.incarnation}] |=
            choice.saved && choice.saved->checkpoint.lineage == name;
  std::vector<Stamp> strangers;
  for (const auto& [stamp, chosen] : is_chosen)
    if (!chosen) strangers.push_back(stamp);
  return strangers;
}

// Another command refuses a job at the first loop that they share, or not at all.
bool is_of_job_passed_over(const Checkpoint& found, const Catalog& catalog) {
  return std::ranges::any_of(catalog.of(found.id.world).objects, [&](const auto& each) {
    const StoredObject& other = each.second;
    return each.first != found.id.object && other.saved && other.saved->layout != kNoSerial &&
           other.is_by_stranger(found);
  });
}

// Several jobs may have begun the same object afresh. What another command has left on spares alone is foreign,
// unless all its disks are here and the user has vouched for it.
StoredObject choose_lineage(const Evidence& evidence, const Catalog& catalog, bool has_waited) {
  StoredObject best;
  std::tuple<bool, bool, bool, Progress> best_merit;
  std::array<Progress, 2> furthest{};  // of other commands, and of this one
  std::string refusal;
  for (const auto& [name, lineage] : evidence.lineages) {
    StoredObject object = choose_checkpoint(lineage, evidence.unreadable, has_waited);
    if (!object.saved) continue;
    const Checkpoint& chosen = object.saved->checkpoint;
    const bool same_command =
        was_launched_alike(lineage) || (evidence.asker && evidence.asker->command == chosen.command.identity());
    const auto is_on_host = [](const Replica& each) { return each.member->index != kNoHost; };
    const bool is_vouched_for =
        object.saved->remark.empty() &&
        (chosen.command.is_described || (evidence.asker && is_said_to_be_same(chosen, *evidence.asker)));
    if (!same_command && !is_vouched_for && std::ranges::none_of(lineage, is_on_host)) continue;
    if (const auto objection = objection_to(chosen, same_command, evidence.asker)) {
      if (!is_of_job_passed_over(chosen, catalog))
        refusal = fmt::format("the checkpoint of step {} in --checkpoint-dir {}", chosen.step, *objection);
      continue;
    }
    const auto is_stray = [&](const Replica& each) { return is_inside_other_work(each.finding->checkpoint, catalog); };
    if (evidence.asker && object.saved->is_missing() && std::ranges::all_of(lineage, is_stray)) continue;
    // It is still the last resort, since the program may have been given a mark since.
    const bool fits = !fits_other_size(chosen, lineage);
    if (fits) furthest.at(same_command) = std::max(furthest.at(same_command), chosen.progress());
    const std::tuple merit(same_command, has_waited && !object.saved->is_missing(), fits, chosen.progress());
    object.is_of_other_command = !same_command;
    if (!best.saved || merit > best_merit) best = std::move(object), best_merit = merit;
  }
  if (!best.saved) best.refusal = refusal;
  best.furthest = std::max({best.passed_over, best.reached, furthest.at(!best.is_of_other_command)});
  return best;
}

// Files that cannot be read are no proof that nothing later was saved.
void allow_for_unreadable(const Replicas& unreadable, StoredObject& choice) {
  if (unreadable.empty() || !choice.refusal.empty()) return;
  const auto id_of = [](const Replica& each) { return each.finding->checkpoint.id; };
  const Checkpoint& newest = std::ranges::max(unreadable, {}, id_of).finding->checkpoint;
  const std::string lack = fmt::format("files of step {} cannot be read", newest.step);
  choice.is_unreadable = std::ranges::any_of(
      unreadable, [](const Replica& each) { return each.finding->flaw == Finding::Flaw::kUnreadable; });
  const std::string cure = lack + "; put them right, or empty --checkpoint-dir to start afresh";
  if (!choice.saved)
    choice.saved = {.checkpoint = newest, .remark = cure};
  else if (choice.saved->is_missing() && choice.is_unreadable)
    choice.saved->remark = cure;
  else if (choice.saved->checkpoint.id < newest.id && choice.saved->remark.empty())
    choice.saved->remark = fmt::format("{}, so the job goes back to step {}", lack, choice.saved->checkpoint.step);
}

// A host that is lost takes its findings with it, but not the knowledge that the checkpoint was saved.
void allow_for_earlier_choice(const StoredObject& earlier, const Evidence& evidence, bool awaits_lost_hosts,
                              StoredObject& choice) {
  if (!earlier.saved || objection_to(earlier.saved->checkpoint, !earlier.is_of_other_command, evidence.asker)) return;
  const Checkpoint& known = earlier.saved->checkpoint;
  const bool is_further =
      choice.saved && !choice.saved->is_missing() && !choice.is_of_other_command && known.progress() < choice.reached;
  const bool is_worse = choice.saved && !choice.saved->is_missing() &&
                        std::pair(!choice.is_of_other_command, choice.reached) <
                            std::pair(!earlier.is_of_other_command, known.progress());
  if (earlier.saved->layout != kNoSerial && !is_further) {
    choice = earlier;  // it has been spread, so what the disks held at first no longer matters
  } else if (!choice.saved || (is_worse && awaits_lost_hosts && !earlier.was_never_whole)) {
    choice = {.saved = Saved{.checkpoint = known}, .is_of_other_command = earlier.is_of_other_command};
    choice.saved->remark = fmt::format(
        "the machines that held step {} are no longer in this job; add them, or empty --checkpoint-dir to start afresh",
        known.step);
    choice.furthest = earlier.furthest;
  } else if (choice.is_of_other_command == earlier.is_of_other_command) {
    choice.furthest = std::max(choice.furthest, earlier.furthest);
  }
}

// Some of the disks may go while the job runs on.
bool hosts_change(const Record& record) {
  const auto stays = [](const auto& each) { return each.second.stays(); };
  return std::ranges::any_of(record.members, stays) &&
         !(record.departures.empty() && std::ranges::all_of(record.members, stays));
}

struct Circumstances {
  const Record& record;
  bool must_hand_on;
  bool has_waited;
};

bool has_resumed(const WorldCatalog& stored) {
  return std::ranges::any_of(
      stored.objects, [](const auto& each) { return each.second.is_accepted() && each.second.furthest != Progress(); });
}

// Whether the ranks have resumed nothing, and have saved other work in that checkpoint's place.
bool is_replaced(const Checkpoint& found, const Record& record) {
  const WorldCatalog& stored = record.catalog.of(found.id.world);
  return !has_resumed(stored) && std::ranges::any_of(stored.objects, [&](const auto& each) {
    const std::optional<Saved>& own = each.second.saved;
    return own && each.second.is_accepted() &&
           (own->checkpoint.name == found.name ||
            (found.command.is_known() && own->checkpoint.command.program != found.command.program));
  });
}

// Only the ranks can tell whose work a checkpoint is, and a host that leaves cannot wait for them.
bool may_be_own_work(const StoredObject& choice, const Saved& saved, const Record& record) {
  const Checkpoint& found = saved.checkpoint;
  if (choice.asker) return true;
  if (found.command.is_known() && found.is_task != record.has_tasks()) return false;
  if (!choice.is_of_other_command) return true;
  if (saved.is_missing() || is_replaced(found, record)) return false;
  // If its label names no owner, a copy would pass for this command's.
  if (!found.command.is_known() && !found.command.has_only_words()) return false;
  const WorldCatalog& stored = record.catalog.of(found.id.world);
  // The programs of a script have a job in common. Format 3 may be of any program.
  const auto is_akin = [&](const auto& each) {
    const StoredObject& object = each.second;
    if (!object.is_accepted()) return false;
    const Checkpoint& own = object.saved.value().checkpoint;
    if (own.command.program == found.command.program) return true;
    return object.furthest != Progress() && (!found.command.is_known() || own.lineage == found.lineage ||
                                             object.furthest.stamp.run == found.id.stamp.run);
  };
  return stored.run == 0 || std::ranges::any_of(stored.objects, is_akin);
}

bool must_keep(const StoredObject& choice, const Saved& saved, Circumstances job) {
  // A task that waits cannot ask for its repair.
  const bool needs_repair = job.has_waited && !job.record.worlds.contains(saved.checkpoint.id.world) &&
                            !saved.is_missing() && !saved.remark.empty();
  return (job.must_hand_on || needs_repair) && may_be_own_work(choice, saved, job.record);
}

Claim claim_on(const StoredObject& choice, Circumstances job) {
  if (!choice.saved) return Claim::kNone;
  if (must_keep(choice, *choice.saved, job)) return Claim::kKeeping;
  const bool is_asked_for = choice.asker && (!choice.asker->takes_sample || choice.saved->is_missing() ||
                                             choice.asker->members == choice.saved->checkpoint.members);
  return is_asked_for ? Claim::kCopying : Claim::kNone;
}

void drop_repeated_sources(Saved& saved) {
  std::map<Rank, std::vector<Token>> kept;
  for (auto& [rank, hosts] : saved.sources)
    if (kept.empty() || kept.rbegin()->second != hosts) kept.emplace(rank, std::move(hosts));
  saved.sources = std::move(kept);
}

StoredObject choose(const StoredObject& earlier, const Evidence& evidence, Circumstances job) {
  StoredObject choice = choose_lineage(evidence, job.record.catalog, job.has_waited);
  allow_for_unreadable(evidence.unreadable, choice);
  const bool was_stray = evidence.asker && earlier.saved && earlier.saved->is_missing() &&
                         is_inside_other_work(earlier.saved->checkpoint, job.record.catalog);
  if (!was_stray && (earlier.claim != Claim::kKeeping || evidence.asker || !earlier.saved ||
                     !earlier.is_of_other_command || !is_replaced(earlier.saved->checkpoint, job.record)))
    allow_for_earlier_choice(earlier, evidence, job.record.has_lost_host() && !job.has_waited, choice);
  choice.asker = evidence.asker;
  choice.failed = earlier.failed;
  if (evidence.asker) choice.strangers = strangers_to(choice, evidence, job.record.catalog);
  const bool is_laid_out = choice.saved && choice.saved->layout != kNoSerial;
  choice.claim = std::max(is_laid_out ? choice.claim : Claim::kNone, claim_on(choice, job));
  if (!choice.saved || is_laid_out) return choice;

  Saved& saved = *choice.saved;
  choice.was_never_whole =
      saved.is_missing() && (earlier.saved ? earlier.was_never_whole : !job.record.has_lost_host());
  if (saved.remark.empty() && choice.reached.distance < choice.furthest.distance)
    saved.remark = fmt::format("step {} cannot be read from the disks in this job, so the job goes back to step {}",
                               choice.furthest.step, saved.checkpoint.step);
  // Every launcher has a copy of the record, and the disks may have hundreds of objects for which no rank will ask.
  if (choice.claim == Claim::kNone && !saved.is_missing()) saved.sources = {{saved.ranks[0].first, {}}};
  if (choice.claim == Claim::kNone) choice.before.reset(), choice.leftovers.clear();
  drop_repeated_sources(saved);
  if (choice.before) drop_repeated_sources(*choice.before);
  return choice;
}

}  // namespace

std::vector<SameWork> same_work_in(const StoreReports& reports) {
  std::vector<SameWork> known;
  for (const StoreOf& report : reports)
    for (const SameWork& commands : report.store->same_work)
      if (std::ranges::count(known, commands) == 0) known.push_back(commands);
  return known;
}

std::vector<CatalogChange> plan_resumptions(const Record& record, const StoreReports& reports, bool knows_disks,
                                            bool has_waited) {
  const Catalog& catalog = record.catalog;
  const bool must_hand_on = hosts_change(record);
  std::map<ObjectKey, Evidence> objects = gather_evidence(record, reports, [&](const CheckpointId& id) {
    const uint64_t run = catalog.of(id.world).run;
    return (record.worlds.contains(id.world) || is_unfinished_task(record, id.world)) &&
           catalog.may_resume(id.world, id.object) && (run == 0 || id.stamp.run < run);
  });
  for (const auto& [member, store] : reports)
    for (const auto& [world, object, asker] : store->wishes)
      if (knows_disks && catalog.may_resume(world, object))
        if (auto& known = objects[{world, object}].asker; !known || known->takes_sample)
          known = with_former_commands(asker, catalog, reports);

  std::vector<CatalogChange> changes;
  for (auto& [key, evidence] : objects) {
    const auto [world, object] = key;
    const StoredObject& earlier = catalog.object(world, object);
    if (!knows_disks && (!must_hand_on || earlier.asker || earlier.is_kept_on_disk())) continue;
    if (earlier.asker && (!evidence.asker || !earlier.asker->takes_sample)) evidence.asker = earlier.asker;
    StoredObject choice = choose(earlier, evidence, {record, must_hand_on, has_waited});
    if (!record.worlds.contains(world) && !choice.is_kept_on_disk()) continue;
    if (encoding::encode(earlier) != encoding::encode(choice))
      changes.push_back({world, CatalogChange::Resume{object, std::move(choice)}});
  }
  return changes;
}

std::optional<uint64_t> find_late_work(const Record& record, const StoreReports& reports) {
  const Catalog& catalog = record.catalog;
  const auto has_gone_on_without = [&](const CheckpointId& id) {
    return id.stamp.run != catalog.of(id.world).run && catalog.object(id.world, id.object).is_accepted();
  };
  for (const auto& [key, evidence] : gather_evidence(record, reports, has_gone_on_without)) {
    const StoredObject& object = catalog.object(key.first, key.second);
    const Checkpoint& own = object.saved.value().checkpoint;
    for (const auto& [name, lineage] : evidence.lineages) {
      if (name != own.lineage && !was_launched_alike(lineage)) continue;
      const std::optional<Saved> late = choose_checkpoint(lineage, evidence.unreadable, true).saved;
      if (late && name != own.lineage && fits_other_size(late->checkpoint, lineage)) continue;
      if (late && !late->is_missing() && !difference(late->checkpoint.command.identity(), own.command.identity()) &&
          !own.has_counted_down_from(late->checkpoint) &&
          late->checkpoint.distance > std::max(own.distance, object.furthest.distance))
        return late->checkpoint.step;
    }
  }
  return std::nullopt;
}

}  // namespace halyard::launcher::record
