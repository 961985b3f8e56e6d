#include "launcher/planner/catalog_resume.h"

#include <set>

#include "archive/rejection.h"

namespace halyard::launcher::record {
namespace {

using State = StoredObject::State;
using ObjectKey = std::pair<WorldId, ObjectId>;

// All that the stores say of one object.
struct Evidence {
  std::map<uint64_t, Replicas> works;
  Replicas unreadable;
  archive::Label noted_choice;  // the latest
  std::optional<Requester> requester;

  archive::Wish wish() const { return requester ? requester->wish : archive::Wish(); }
};

struct Circumstances {
  const Record& record;
  bool hosts_change;
  bool has_waited;
  bool is_forced;
};

// Whether the rule would take `one`, if there were only the two.
bool is_preferred(const Checkpoint& one, const Checkpoint& other, const archive::Wish& wish) {
  const std::vector<size_t> order = choose(std::array{other.label, one.label}, wish);
  return !order.empty() && order[0] == 1;
}

std::map<ObjectKey, Evidence> gather_evidence(const Record& record, const StoreReports& reports, auto is_wanted) {
  std::map<ObjectKey, Evidence> objects;
  const Rank own_ranks = record.has_tasks() ? record.tasks.ranks : record.ranks;
  for (const StoreOf& report : reports) {
    for (const Finding& finding : report.store->findings) {
      const Checkpoint& found = finding.checkpoint;
      if (!is_wanted(found.id)) continue;
      const ObjectKey key(found.id.world, found.id.object);
      if (finding.flaw == Finding::Flaw::kOnlyNoted) {
        if (archive::Label& known = objects[key].noted_choice; known.choice < found.label.choice) known = found.label;
        continue;
      }
      // A smaller group's ranks mean nothing in another size of job.
      if (finding.flaw != Finding::Flaw::kNone)
        objects[key].unreadable.push_back({report, &finding});
      else if (std::cmp_equal(found.members, found.world_ranks) || found.world_ranks == own_ranks)
        objects[key].works[found.label.work].push_back({report, &finding});
    }
  }
  return objects;
}

bool was_launched_alike(const Replicas& work) {
  return std::ranges::any_of(work, [](const Replica& each) { return each.finding->same_command; });
}

bool fits_other_size(const Checkpoint& saved, const Replicas& work) {
  return std::ranges::any_of(work, [&](const Replica& each) {
    return each.finding->fits_other_size && each.finding->checkpoint.id == saved.id;
  });
}

bool is_said_to_be_same(const Checkpoint& saved, const Requester& requester) {
  return requester.is_same_work || std::ranges::count(requester.former_commands, saved.command.identity().key()) != 0;
}

// The disks that had the notes may have been drained.
Requester with_former_commands(Requester requester, const Catalog& catalog, const StoreReports& reports) {
  std::vector<SameWork> known = same_work_in(reports);
  known.insert(known.end(), catalog.same_work.begin(), catalog.same_work.end());
  requester.former_commands = former_commands(requester.command, known);
  return requester;
}

// Why those ranks may not have that checkpoint. With no known command, only the launcher's words tell.
std::optional<std::string> objection_to(const Checkpoint& saved, bool same_command,
                                        const std::optional<Requester>& requester) {
  if (!requester || is_said_to_be_same(saved, *requester)) return std::nullopt;
  if (saved.command.is_known() || same_command || requester->command.is_described)
    return difference(saved.command.identity(), requester->command);
  return "was saved by a job with another command or other arguments. Give this work a directory of its own. If it is "
         "the same work, run it with HALYARD_SAME_WORK=on";
}

// Such a checkpoint is not missed, since it belongs to a step that this job never took.
bool is_inside_other_work(const Checkpoint& found, const Catalog& catalog) {
  return found.outer != 0 && catalog.object(found.id.world, found.outer).choice.is_by_stranger(found);
}

// Where nothing is chosen nothing is passed over: a loop whose first save was cut short may have saved inner ones.
std::vector<Stamp> strangers_to(const StoredObject& choice, const Evidence& evidence, const Catalog& catalog) {
  std::map<Stamp, bool> is_chosen;
  for (const auto& [name, work] : evidence.works)
    for (const Replica& each : work)
      if (const Checkpoint& found = each.finding->checkpoint;
          found.command.is_known() && (choice.saved || is_inside_other_work(found, catalog)))
        is_chosen[{found.id.stamp.run, found.id.stamp.incarnation}] |=
            choice.saved && choice.saved->checkpoint.label.work == name;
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
           other.choice.is_by_stranger(found);
  });
}

// What another command has left on spares alone is foreign, unless all its disks are here and the user has vouched for
// it.
bool is_foreign(const Saved& saved, const Replicas& work, const std::optional<Requester>& requester) {
  const bool is_vouched_for = saved.remark.empty() && (saved.checkpoint.command.is_described ||
                                                       (requester && is_said_to_be_same(saved.checkpoint, *requester)));
  return !is_vouched_for &&
         std::ranges::all_of(work, [](const Replica& each) { return each.member->index == kNoHost; });
}

// What one start from the initial state has to offer.
struct Offer {
  StoredObject object;
  const Replicas* work;
  bool same_command;
  bool fits;  // one that does not is still the last resort, since the program may have been given a mark since
};

// Several jobs may have begun the same object afresh. Only the work that these ranks may have is left to the rule.
std::vector<Offer> offers_in(const Evidence& evidence, const Circumstances& job, std::string& refusal) {
  const Catalog& catalog = job.record.catalog;
  std::vector<Offer> offers;
  for (const auto& [name, work] : evidence.works) {
    Offer offer{choose_checkpoint(work, evidence.unreadable, {evidence.wish(), job.has_waited, job.is_forced}), &work};
    const std::optional<Saved>& saved = offer.object.saved;
    const Checkpoint& chosen = saved ? saved->checkpoint : work[0].finding->checkpoint;
    offer.same_command =
        was_launched_alike(work) || (evidence.requester && evidence.requester->command == chosen.command.identity());
    offer.fits = !fits_other_size(chosen, work);
    if (!offer.same_command && (!saved || is_foreign(*saved, work, evidence.requester))) continue;
    if (const auto objection = objection_to(chosen, offer.same_command, evidence.requester)) {
      if (saved && !is_of_job_passed_over(chosen, catalog))
        refusal = fmt::format("the checkpoint of step {} in --checkpoint-dir {}", chosen.step, *objection);
      continue;
    }
    const auto is_stray = [&](const Replica& each) { return is_inside_other_work(each.finding->checkpoint, catalog); };
    if (evidence.requester && (!saved || saved->is_missing() || !offer.fits) && std::ranges::all_of(work, is_stray))
      continue;
    offers.push_back(std::move(offer));
  }
  return offers;
}

StoredObject choose_work(const Evidence& evidence, const Circumstances& job) {
  std::string refusal;
  const std::vector<Offer> offers = offers_in(evidence, job, refusal);
  const auto standing = [&](const Offer& each) {
    return std::tuple(each.same_command, job.has_waited && !each.object.saved.value().is_missing(), each.fits);
  };
  const Offer* best = nullptr;
  for (const Offer& each : offers) {
    if (!each.object.saved) continue;
    if (!best || standing(each) > standing(*best) ||
        (standing(each) == standing(*best) &&
         is_preferred(each.object.saved->checkpoint, best->object.saved.value().checkpoint, evidence.wish())))
      best = &each;
  }
  StoredObject object = best ? best->object : StoredObject{.choice = {.refusal = refusal}};
  object.choice.is_of_other_command = best && !best->same_command;
  for (const Offer& each : offers) {
    if (!each.fits || each.same_command == object.choice.is_of_other_command) continue;
    if (each.object.saved)
      object.pass_over(each.object.saved->checkpoint.label);
    else if (evidence.requester)
      std::ranges::copy(each.object.choice.leftovers, std::back_inserter(object.choice.leftovers));
    std::set<Stamp> seen;
    for (const Replica& replica : *each.work)
      if (replica.finding->receipt && seen.insert(replica.finding->checkpoint.id.stamp).second)
        object.pass_over(replica.finding->checkpoint.label);
  }
  return object;
}

// If no receipt shows the user's choice any more, the ranks hear of its note, and refuse what it has rejected.
void allow_for_noted_choice(const Evidence& evidence, StoredObject& object) {
  uint64_t shown = object.saved ? object.saved->checkpoint.label.choice : 0;
  for (const auto& [name, work] : evidence.works)
    for (const Replica& each : work)
      if (each.finding->receipt && !each.finding->is_intent())
        shown = std::max(shown, each.finding->checkpoint.label.choice);
  if (shown >= evidence.noted_choice.choice) return;
  // A new choice needs only the number, and the user is still to hear of the branch that it leaves.
  if (std::optional<archive::Label>& left = object.choice.passed_over; left && evidence.wish().has_step)
    left->choice = evidence.noted_choice.choice;
  else
    object.pass_over(evidence.noted_choice);
}

// Files that cannot be read are no proof that nothing later was saved.
void allow_for_unreadable(const Replicas& unreadable, StoredObject& object) {
  if (unreadable.empty() || !object.choice.refusal.empty()) return;
  const auto id_of = [](const Replica& each) { return each.finding->checkpoint.id; };
  const Checkpoint& newest = std::ranges::max(unreadable, {}, id_of).finding->checkpoint;
  const std::string lack = fmt::format("files of step {} cannot be read", newest.step);
  object.choice.is_unreadable = std::ranges::any_of(
      unreadable, [](const Replica& each) { return each.finding->flaw == Finding::Flaw::kUnreadable; });
  const std::string cure = lack + "; put them right, or empty --checkpoint-dir to start afresh";
  if (!object.saved)
    object.saved = {.checkpoint = newest, .remark = cure};
  else if (object.saved->is_missing() && object.choice.is_unreadable)
    object.saved->remark = cure;
  else if (object.saved->checkpoint.id < newest.id && object.saved->remark.empty())
    object.saved->remark = fmt::format("{}, so the job goes back to step {}", lack, object.saved->checkpoint.step);
}

// The ranks may have come to ask since it was chosen.
bool is_still_wanted(const StoredObject& earlier, const Evidence& evidence, const Catalog& catalog) {
  if (!earlier.saved) return false;
  const Checkpoint& known = earlier.saved->checkpoint;
  const bool is_stray = evidence.requester && earlier.saved->is_missing() && is_inside_other_work(known, catalog);
  const bool is_left =
      known.has_label() ? choose({&known.label, 1}, evidence.wish()).empty() : evidence.wish().leaves_earlier_jobs();
  return !is_stray && !is_left && !objection_to(known, !earlier.choice.is_of_other_command, evidence.requester);
}

// A host that is lost takes its findings with it, but not the knowledge that the checkpoint was saved.
void allow_for_earlier_choice(const StoredObject& earlier, const archive::Wish& wish, bool awaits_lost_hosts,
                              StoredObject& object) {
  const Checkpoint& known = earlier.saved.value().checkpoint;
  const bool was_own = !earlier.choice.is_of_other_command;
  const bool is_own = !object.choice.is_of_other_command;
  const Checkpoint* whole = object.saved && !object.saved->is_missing() ? &object.saved->checkpoint : nullptr;
  const bool is_better = whole && is_own && whole->id != known.id && is_preferred(*whole, known, wish);
  const bool is_worse =
      whole && (is_own == was_own ? whole->id != known.id && is_preferred(known, *whole, wish) : was_own);
  if (earlier.saved->layout != kNoSerial && !is_better) {
    object = earlier;  // it has been spread, so what the disks held at first no longer matters
  } else if (!object.saved || (is_worse && awaits_lost_hosts && !earlier.choice.was_never_whole)) {
    object = {.saved = Saved{.checkpoint = known, .remark = earlier.saved->remark},
              .choice = {.passed_over = earlier.choice.passed_over, .is_of_other_command = !was_own}};
    if (known.has_label())
      object.saved->remark = fmt::format(
          "the machines that held step {} are no longer in this job; add them, or empty --checkpoint-dir to start "
          "afresh",
          known.step);
  } else if (is_own == was_own) {
    if (known.has_label()) object.pass_over(known.label);
    if (earlier.choice.passed_over) object.pass_over(*earlier.choice.passed_over);
  }
}

// Some of the disks may go while the job runs on.
bool hosts_change(const Record& record) {
  const auto stays = [](const auto& each) { return each.second.stays(); };
  return std::ranges::any_of(record.members, stays) &&
         !(record.departures.empty() && std::ranges::all_of(record.members, stays));
}

// The job repairs its own work, which includes all of a survey's tasks, since the list of done ones admits no other
// survey. The rest is left alone, until a host that leaves hands its files on as they are.
State state_for(const StoredObject& object, const Circumstances& job) {
  if (!object.saved) return State::kFound;
  const Saved& saved = *object.saved;
  const Checkpoint& found = saved.checkpoint;
  const std::optional<Requester>& requester = object.choice.requester;
  const bool is_own = requester || !object.choice.is_of_other_command || (found.is_task && job.record.has_tasks());
  // A task that waits cannot ask for its repair.
  const bool needs_repair =
      job.has_waited && !job.record.worlds.contains(found.id.world) && !saved.is_missing() && !saved.remark.empty();
  if (is_own && (job.hosts_change || needs_repair)) return State::kKeeping;
  const bool is_asked_for =
      requester && (!requester->takes_sample || saved.is_missing() || requester->members == found.members);
  return is_asked_for ? State::kCopying : State::kFound;
}

void drop_repeated_sources(Saved& saved) {
  std::map<Rank, std::vector<Token>> kept;
  for (auto& [rank, hosts] : saved.sources)
    if (kept.empty() || kept.rbegin()->second != hosts) kept.emplace(rank, std::move(hosts));
  saved.sources = std::move(kept);
}

// Every launcher has a copy of the record, and the disks may have hundreds of objects for which no rank will ask.
void make_small(StoredObject& object) {
  Saved& saved = object.saved.value();
  if (object.state == State::kFound) {
    if (!saved.is_missing()) saved.sources = {{saved.ranks[0].first, {}}};
    object.before.reset(), object.abandoned.clear(), object.choice.leftovers.clear();
    object.settled = {}, object.open_run.reset();
  }
  drop_repeated_sources(saved);
  if (object.before) drop_repeated_sources(*object.before);
}

bool is_marked_finished(const Checkpoint& chosen, const Evidence& evidence) {
  const auto work = evidence.works.find(chosen.label.work);
  return work != evidence.works.end() && std::ranges::any_of(work->second, [&](const Replica& each) {
           return each.finding->is_finished && each.finding->checkpoint.label.job == chosen.label.job;
         });
}

bool has_twin(const Checkpoint& chosen, const Evidence& evidence) {
  const auto is_twin = [&](const Replica& each) {
    return each.finding->receipt &&
           archive::is_on_other_branch_at_same_step(each.finding->checkpoint.label, chosen.label);
  };
  return std::ranges::any_of(evidence.works,
                             [&](const auto& work) { return std::ranges::any_of(work.second, is_twin); });
}

StoredObject choose_object(const ObjectKey& key, const Evidence& evidence, const Circumstances& job) {
  const Catalog& catalog = job.record.catalog;
  const StoredObject& earlier = catalog.object(key.first, key.second);
  StoredObject object = choose_work(evidence, job);
  allow_for_noted_choice(evidence, object);
  if (!evidence.wish().leaves_earlier_jobs()) allow_for_unreadable(evidence.unreadable, object);
  if (is_still_wanted(earlier, evidence, catalog))
    allow_for_earlier_choice(earlier, evidence.wish(), job.record.has_lost_host() && !job.has_waited, object);
  object.choice.requester = evidence.requester;
  object.failed = earlier.failed;
  if (evidence.requester) object.choice.strangers = strangers_to(object, evidence, catalog);
  const bool is_laid_out = object.saved && object.saved->layout != kNoSerial;
  object.state = std::max(is_laid_out ? object.state : State::kFound, state_for(object, job));
  if (!object.saved || is_laid_out) return object;

  Saved& saved = *object.saved;
  object.choice.is_finished = is_marked_finished(saved.checkpoint, evidence);
  object.choice.has_twin = evidence.wish().has_step && has_twin(saved.checkpoint, evidence);
  object.choice.was_never_whole =
      saved.is_missing() && (earlier.saved ? earlier.choice.was_never_whole : !job.record.has_lost_host());
  if (saved.remark.empty() && object.has_gone_back())
    saved.remark = fmt::format("step {} cannot be read from the disks in this job, so the job goes back to step {}",
                               object.choice.passed_over.value().step, saved.checkpoint.step);
  make_small(object);
  return object;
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
  const auto forces = [](const StoreOf& each) { return each.store->forces_resumption; };
  const Circumstances job{record, hosts_change(record), has_waited, std::ranges::any_of(reports, forces)};
  std::map<ObjectKey, Evidence> objects = gather_evidence(record, reports, [&](const CheckpointId& id) {
    const uint64_t run = catalog.of(id.world).run;
    return (record.worlds.contains(id.world) || is_unfinished_task(record, id.world)) &&
           catalog.may_resume(id.world, id.object) && (run == 0 || id.stamp.run < run) &&
           id.stamp.run >= record.tasks.first_run();
  });
  for (const auto& [member, store] : reports)
    for (const auto& [world, object, requester] : store->wishes)
      if (knows_disks && catalog.may_resume(world, object))
        if (auto& known = objects[{world, object}].requester; !known || known->takes_sample)
          known = with_former_commands(requester, catalog, reports);

  std::vector<CatalogChange> changes;
  std::map<record::ObjectId, TaskSet> saved_tasks;
  for (auto& [key, evidence] : objects) {
    const auto [world, id] = key;
    const StoredObject& earlier = catalog.object(world, id);
    const std::optional<Requester>& requester = earlier.choice.requester;
    if (!knows_disks && (!job.hosts_change || requester || earlier.is_kept_on_disk())) continue;
    if (requester && (!evidence.requester || !requester->takes_sample)) evidence.requester = requester;
    StoredObject object = choose_object(key, evidence, job);
    if (!record.worlds.contains(world) && !object.is_kept_on_disk()) {
      if (object.saved && object.saved->checkpoint.is_task && !catalog.was_only_seen(world, id))
        saved_tasks[id].add(world);
    } else if (encoding::encode(earlier) != encoding::encode(object)) {
      changes.push_back({world, CatalogChange::Resume{id, std::move(object)}});
    }
  }
  if (!saved_tasks.empty()) changes.push_back({0, CatalogChange::NoteSavedTasks{saved_tasks}});
  return changes;
}

bool is_late_work(const StoredObject& object, const archive::Label& found) {
  const std::optional<archive::Label>& known = object.choice.passed_over;
  return object.saved && is_ahead(found, object.saved->checkpoint.label) && (!known || is_ahead(found, *known));
}

std::optional<uint64_t> find_late_work(const Record& record, const StoreReports& reports) {
  const Catalog& catalog = record.catalog;
  const auto has_gone_on_without = [&](const CheckpointId& id) {
    return id.stamp.run != catalog.of(id.world).run && catalog.object(id.world, id.object).is_accepted();
  };
  for (const auto& [key, evidence] : gather_evidence(record, reports, has_gone_on_without)) {
    const StoredObject& object = catalog.object(key.first, key.second);
    const Checkpoint& own = object.saved.value().checkpoint;
    for (const auto& [name, work] : evidence.works) {
      if (name != own.label.work && !was_launched_alike(work)) continue;
      const Terms terms{.wish = object.choice.wish(), .has_waited = true};
      const std::optional<Saved> late = choose_checkpoint(work, evidence.unreadable, terms).saved;
      if (!late || late->is_missing() || (name != own.label.work && fits_other_size(late->checkpoint, work))) continue;
      if (!difference(late->checkpoint.command.identity(), own.command.identity()) &&
          is_late_work(object, late->checkpoint.label))
        return late->checkpoint.step;
    }
  }
  return std::nullopt;
}

}  // namespace halyard::launcher::record
