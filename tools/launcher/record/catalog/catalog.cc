#include "launcher/record/catalog/catalog.h"

#include <set>

#include "base/assert.h"
#include "launcher/record/record.h"

namespace halyard::launcher::record {
namespace {

using Course = StoredObject::Course;
using State = StoredObject::State;

template <typename Map>
const typename Map::mapped_type& entry_or_empty(const Map& map, typename Map::key_type key) {
  static const typename Map::mapped_type empty;
  const auto found = map.find(key);
  return found == map.end() ? empty : found->second;
}

// Every launcher does this for each change, and a pool may have a thousand worlds.
void drop_unused_layouts(Catalog& catalog, WorldId changed) {
  if (const auto found = catalog.worlds.find(changed); found != catalog.worlds.end()) {
    WorldCatalog& stored = found->second;
    std::set<Serial> used{stored.current_layout()};
    for (const auto& [id, object] : stored.objects) {
      if (object.saved) used.insert(object.saved->layout);
      if (object.before) used.insert(object.before->layout);
    }
    std::erase_if(stored.layouts, [&](const auto& each) { return !used.contains(each.first); });
  }
  std::erase_if(catalog.rings, [&](const auto& ring) {
    for (const auto& [world, stored] : catalog.worlds)
      for (const auto& [serial, layout] : stored.layouts)
        if (layout.ring == ring.first) return false;
    return true;
  });
}

// What the stores rely on as they look up a checkpoint's holders, and judge its age.
bool is_coherent(const Catalog& catalog, WorldId world) {
  const WorldCatalog& stored = catalog.of(world);
  for (const auto& [serial, layout] : stored.layouts)
    if (serial > catalog.last_serial || !catalog.rings.contains(layout.ring) ||
        !std::ranges::is_sorted(layout.relieved))
      return false;
  for (const auto& [id, object] : stored.objects)
    for (const std::optional<Saved>* each : {&object.saved, &object.before}) {
      if (!*each) continue;
      const Saved& saved = **each;
      if (saved.checkpoint.id.world != world || saved.checkpoint.id.object != id) return false;
      if (saved.layout != kNoSerial && !stored.layouts.contains(saved.layout)) return false;
    }
  return stored.forgotten.size() <= kMostForgotten;
}

// 4 KiB, which still tell one new object in twenty after 100,000 have been destroyed.
constexpr size_t kWordsOfUnnamed = 512;
size_t word_of_unnamed(ObjectId object) { return object / 64 % kWordsOfUnnamed; }
uint64_t bit_of_unnamed(ObjectId object) { return uint64_t{1} << (object % 64); }

// Beyond the names that are kept, one that may have been destroyed counts so until the incarnation has destroyed as
// many objects as any before.
bool was_forgotten(const WorldCatalog& stored, const Checkpoint& checkpoint) {
  const CheckpointId& id = checkpoint.id;
  if (stored.find_forgotten(id.object)) return true;
  if (stored.forgotten.size() < kMostForgotten || (checkpoint.outer == 0 && !stored.has_unnamed_outer)) return false;
  if (stored.unnamed.size() != kWordsOfUnnamed ||
      !(stored.unnamed[word_of_unnamed(id.object)] & bit_of_unnamed(id.object)))
    return false;
  return stored.forgetting != id.stamp.incarnation || stored.forgotten_lately < stored.forgotten_before;
}

// The objects that were made in its body go with it.
void forget(WorldCatalog& stored, ObjectId id, Incarnation incarnation) {
  const auto object = stored.objects.extract(id);
  if (!object || !object.mapped().saved) return;
  const Checkpoint& last = object.mapped().saved->checkpoint;
  if (std::exchange(stored.forgetting, incarnation) != incarnation)
    stored.forgotten_before = std::max(stored.forgotten_before, std::exchange(stored.forgotten_lately, 0));
  ++stored.forgotten_lately;
  auto entry = std::ranges::find(stored.forgotten, id, &Forgotten::object);
  if (entry == stored.forgotten.end()) {
    if (stored.forgotten.size() == kMostForgotten) {
      const Forgotten& dropped = stored.forgotten[kMostForgotten / 2];
      stored.has_unnamed_outer |= dropped.outer == 0;
      stored.unnamed.resize(kWordsOfUnnamed);
      stored.unnamed[word_of_unnamed(dropped.object)] |= bit_of_unnamed(dropped.object);
      stored.forgotten.erase(stored.forgotten.begin() + kMostForgotten / 2);
    }
    entry = stored.forgotten.emplace(stored.forgotten.end());
  }
  *entry = {id, last.id.stamp, last.step, last.outer};

  const auto is_inside = [&](const auto& each) {
    return each.second.is_destroyed() && each.second.saved && each.second.saved->checkpoint.outer == id;
  };
  for (auto inner = stored.objects.end();
       (inner = std::ranges::find_if(stored.objects, is_inside)) != stored.objects.end();)
    forget(stored, inner->first, incarnation);
}

// An object may outlive the body in which it was made, but not its incarnation.
void forget_what_is_left_behind(WorldCatalog& stored, Incarnation incarnation) {
  std::vector<ObjectId> left;
  for (const auto& [id, object] : stored.objects) {
    if (!object.saved || !is_left_behind(stored, object.saved->checkpoint, !object.on_disk.empty())) continue;
    if (object.is_destroyed() || object.saved->checkpoint.id.stamp < Stamp{stored.run, incarnation}) left.push_back(id);
  }
  for (const ObjectId id : left) forget(stored, id, incarnation);
}

// An object that has outlived a restart is beyond all that were destroyed before it, unless it is one of them.
Course course_of(const WorldCatalog& stored, const StoredObject& object, const Checkpoint& next) {
  if (!object.saved) return was_forgotten(stored, next) ? Course::kRepeated : Course::kFresh;
  const Checkpoint& last = object.saved->checkpoint;
  if (last.id.stamp.run == next.id.stamp.run && last.id.stamp.incarnation == next.id.stamp.incarnation)
    return object.course;
  if (stored.find_forgotten(next.id.object)) return Course::kRepeated;
  return last.label.work == next.label.work ? Course::kResumed : Course::kFresh;
}

void note_new_work(World& world, const WorldCatalog& stored, ObjectId saved, bool repeats_step) {
  const Course course = stored.objects.at(saved).course;
  const bool is_behind = world.new_work_in != world.incarnation && saved != world.foremost &&
                         entry_or_empty(stored.objects, world.foremost).state == State::kLive;
  if (course == Course::kRepeated || (course == Course::kResumed && (is_behind || repeats_step))) return;
  world.foremost = saved;
  if (!repeats_step) world.new_work_in = world.incarnation;
}

// A task that has no place among the hosts is given one in the ring.
std::vector<Seat> seats_in(const Record& record, WorldId world, const Ring& ring) {
  const auto found = record.worlds.find(world);
  if (found != record.worlds.end()) return seats_for(found->second, ring);
  return {{0, static_cast<uint32_t>(world % ring.size())}};
}

struct CatalogEditor {
  Record& record;
  Catalog& catalog;
  WorldId world;

  void operator()(const CatalogChange::Surveyed& change) const {
    catalog.surveyed = true;
    catalog.has_missed_disks |= change.has_missed_disks;
    catalog.same_work = change.same_work;
  }

  void operator()(const CatalogChange::RaiseRun& change) const {
    catalog.least_run = std::max(catalog.least_run, change.least);
  }

  void operator()(const CatalogChange::NoteSavedTasks& change) const {
    for (const auto& [object, tasks] : change.tasks) catalog.saved_tasks[object].add(tasks);
  }

  void operator()(const CatalogChange::Resume& change) const {
    if (!catalog.may_resume(world, change.object)) return;
    WorldCatalog& stored = catalog.worlds[world];
    StoredObject& object = stored.objects[change.object];
    const bool was_kept = object.state == State::kKeeping;
    object.revise(change.choice);
    if (object.saved && catalog.was_only_seen(world, change.object)) {
      TaskSet& tasks = catalog.saved_tasks[change.object];
      TaskSet own;
      own.add(world);
      tasks = tasks.without(own);
      if (tasks.empty()) catalog.saved_tasks.erase(change.object);
    }
    // The copies go, so nothing that their holders have acknowledged may count any more.
    if (was_kept && object.state == State::kFound && !stored.layouts.empty())
      stored.layouts.emplace(++catalog.last_serial, stored.layouts.rbegin()->second);
  }

  StoredObject* object_whose_latest_is(const CheckpointId& id) const {
    const std::optional<Saved>& saved = catalog.object(world, id.object).saved;
    return saved && saved->checkpoint.id == id ? &catalog.worlds[world].objects[id.object] : nullptr;
  }

  void operator()(const CatalogChange::Accept& change) const {
    if (StoredObject* object = object_whose_latest_is(change.id)) object->accept();
  }

  void operator()(const CatalogChange::GoBack& change) const {
    if (StoredObject* object = object_whose_latest_is(change.from)) object->go_back();
  }

  void operator()(const CatalogChange::Retire& change) const {
    if (StoredObject* object = object_whose_latest_is(change.id); object && object->is_accepted()) object->retire();
  }

  void operator()(const CatalogChange::Settle& change) const {
    if (const auto& open = catalog.object(world, change.object).open_run; !open || open->run != change.run) return;
    catalog.worlds[world].objects[change.object].settle_open_run();
  }

  void operator()(const CatalogChange::BeginRun& change) const {
    if (WorldCatalog& stored = catalog.worlds[world]; stored.run == 0)
      stored.run = change.run, stored.refusal = change.refusal;
  }

  void operator()(const CatalogChange::NewLayout& /*change*/) const {
    const Ring ring = ring_for(record, catalog.latest_ring());
    if (!needs_layout(record, world, ring)) return;
    if (ring != catalog.latest_ring()) catalog.rings[++catalog.last_serial] = ring;
    catalog.worlds[world].layouts[++catalog.last_serial] = {
        catalog.rings.rbegin()->first, seats_in(record, world, ring),
        record.has_tasks() ? record.tasks.ranks : record.ranks, heirs_in(record, ring), catalog.relieved};
    // Other hosts may succeed with a resumption that has failed.
    for (auto& [id, object] : catalog.worlds[world].objects) object.retry_resumption();
  }

  void operator()(const CatalogChange::Relieve& change) const {
    catalog.relieved = change.hosts;
    catalog.saves_until_relief = kSavesBetweenReliefs * static_cast<uint32_t>(catalog.of(world).objects.size());
  }

  void operator()(const CatalogChange::Commit& change) const {
    // A holder may have left, or dropped its shard, under any layout but the one that the record calls for.
    if (change.saved.layout != catalog.of(world).current_layout()) return;
    if (needs_layout(record, world, ring_for(record, catalog.latest_ring()))) return;
    const Checkpoint& next = change.saved.checkpoint;
    const CheckpointId& id = next.id;
    if (StoredObject* object = object_whose_latest_is(id))
      return object->commit_repair(change.saved, catalog.of(world).run);
    if (!may_commit(record, id)) return;

    WorldCatalog& stored = catalog.worlds[world];
    StoredObject& object = stored.objects[id.object];
    const bool repeats_step = change.is_first_step || (object.saved && object.saved->checkpoint.step == next.step);
    object.commit_save(change.saved, course_of(stored, object, next), catalog.object(world, next.outer).saved);
    if (catalog.saves_until_relief > 0) --catalog.saves_until_relief;
    if (!repeats_step && object.course != Course::kRepeated) record.note_progress(world);
    note_new_work(record.worlds.at(world), stored, id.object, repeats_step);
    if (!repeats_step && object.course == Course::kResumed) record.worlds.at(world).unresumed = {};
    forget_what_is_left_behind(stored, static_cast<Incarnation>(id.stamp.incarnation));
  }

  void operator()(const CatalogChange::Fail& change) const {
    const CheckpointId id{world, change.object, change.failed.stamp};
    const StoredObject& object = catalog.object(world, id.object);
    const bool is_resumption = object.saved && object.saved->checkpoint.id == id && object.saved->layout == kNoSerial;
    if (is_resumption ? !object.failed : may_commit(record, id))
      catalog.worlds[world].objects[id.object].fail(change.failed);
  }

  void operator()(const CatalogChange::Forget& change) const {
    if (!is_running(record, world, change.incarnation)) return;
    WorldCatalog& stored = catalog.worlds[world];
    const StoredObject& object = catalog.object(world, change.object);
    const bool was_taken_up = object.saved && !object.is_destroyed() && object.course != Course::kRepeated &&
                              object.saved->checkpoint.id.stamp < Stamp{stored.run, change.incarnation};
    if (was_taken_up) record.worlds.at(world).unresumed = {};
    if (object.on_disk.empty()) return forget(stored, change.object, change.incarnation);
    if (object.is_open()) return;
    stored.objects[change.object].destroy();
    forget_what_is_left_behind(stored, change.incarnation);
  }

  void operator()(const CatalogChange::DropWorld& /*change*/) const {
    if (!needs_catalog(record, world)) catalog.worlds.erase(world);
  }
};

}  // namespace

const Forgotten* WorldCatalog::find_forgotten(ObjectId object) const {
  const auto found = std::ranges::find(forgotten, object, &Forgotten::object);
  return found == forgotten.end() ? nullptr : &*found;
}

const WorldCatalog& Catalog::of(WorldId world) const { return entry_or_empty(worlds, world); }

const StoredObject& Catalog::object(WorldId world, ObjectId object) const {
  return entry_or_empty(of(world).objects, object);
}

const Ring& Catalog::latest_ring() const {
  return entry_or_empty(rings, rings.empty() ? kNoSerial : rings.rbegin()->first);
}

bool Catalog::was_only_seen(WorldId task, ObjectId object) const {
  return entry_or_empty(saved_tasks, object).contains(task);
}

bool Catalog::may_resume(WorldId world, ObjectId id) const {
  if (!of(world).objects.contains(id)) return of(world).run == 0;
  const StoredObject& known = object(world, id);
  return known.awaits_requester() || (known.is_open() && known.saved && known.saved->layout == kNoSerial);
}

std::vector<Holder> Catalog::holders(const Checkpoint& checkpoint, Serial layout, Rank rank) const {
  const StoreLayout& found = of(checkpoint.id.world).layouts.at(layout);
  return holders_of(rings.at(found.ring), found, checkpoint.redundancy, rank);
}

void apply(Record& record, const CatalogChange& change) {
  std::visit(CatalogEditor{record, record.catalog, change.world}, change.what);
  drop_unused_layouts(record.catalog, change.world);
  HALYARD_SLOW_ASSERT(is_coherent(record.catalog, change.world));
}

bool awaits_lost_disks(const Record& record, const StoredObject& object) {
  return object.saved && object.saved->is_missing() && object.state != State::kFound &&
         !object.choice.was_never_whole && record.has_lost_host();
}

bool store_needs(const Record& record, Token host) {
  const Member* member = record.member(host);
  const auto stays = [](const auto& each) { return each.second.stays(); };
  if (member && member->leaving == Member::Leaving::kNotice && std::ranges::none_of(record.members, stays))
    return false;
  if (!record.catalog.surveyed) return true;
  for (const auto& [world, stored] : record.catalog.worlds) {
    for (const auto& [id, object] : stored.objects) {
      if (!object.saved || (object.saved->is_missing() && !awaits_lost_disks(record, object)) ||
          object.state == State::kFound)
        continue;
      const Saved& saved = *object.saved;
      if (saved.layout == kNoSerial) return true;
      // While writes fail, the last checkpoint that would outlive the job may need this host's files.
      if (member && member->leaving == Member::Leaving::kDrain && !saved.on_disk && !object.on_disk.empty())
        return true;
      if (std::ranges::count(record.catalog.ring_of(world, saved.layout), host) == 0) continue;
      for (const RankRange& ranks : saved.ranks)
        for (Rank rank = ranks.first; rank < ranks.end(); ++rank)
          if (std::ranges::count(record.catalog.holders(saved.checkpoint, saved.layout, rank), host, &Holder::host) > 0)
            return true;
    }
  }
  return false;
}

bool hands_files_on(const Record& record, Token host) {
  const Member* member = record.member(host);
  return member && !member->stays() && record.outlives_failures() && !record.ending &&
         std::ranges::any_of(record.members, [](const auto& each) { return each.second.stays(); });
}

bool needs_repair(const Record& record, const Saved& saved) {
  const CheckpointId& id = saved.checkpoint.id;
  if (record.catalog.object(id.world, id.object).state == State::kFound) return false;
  if (saved.layout != record.catalog.of(id.world).current_layout()) return true;
  const bool is_only_in_memory = saved.layout != kNoSerial && !saved.on_disk;
  return is_only_in_memory && !record.catalog.object(id.world, id.object).on_disk.empty() && record.has_drain();
}

bool is_left_behind(const WorldCatalog& stored, const Checkpoint& inner, bool is_on_disk) {
  const std::optional<Saved>& saved = entry_or_empty(stored.objects, inner.outer).saved;
  if (inner.outer == 0 || !saved || (is_on_disk && !saved->on_disk)) return false;
  const Checkpoint& outer = saved->checkpoint;
  if (entry_or_empty(stored.objects, inner.id.object).outer_at_save == outer.id.stamp)
    return false;  // it may have turned
  // The step numbers are those of one branch. What was saved before a choice may be of the one that it has left.
  if (inner.id.stamp.run != stored.run && inner.label.choice < outer.label.choice) return false;
  const auto sign = [&](uint64_t from) { return static_cast<int64_t>(outer.step - from) <=> 0; };
  return outer.id.stamp.run == stored.run && outer.step != inner.outer_step &&
         sign(inner.outer_step) == sign(outer.parent_step) &&
         (inner.id.stamp.run == stored.run || !difference(inner.command.identity(), outer.command.identity()));
}

bool is_unfinished_task(const Record& record, WorldId world) {
  return record.has_tasks() && !record.tasks.done.contains(world) && !record.tasks.done_beyond.contains(world);
}

bool needs_catalog(const Record& record, WorldId world) {
  const auto is_kept = [](const auto& each) { return each.second.is_kept_on_disk(); };
  return record.worlds.contains(world) ||
         (is_unfinished_task(record, world) && std::ranges::any_of(record.catalog.of(world).objects, is_kept));
}

std::vector<RankRange> as_rank_ranges(std::vector<Rank> ranks) {
  std::ranges::sort(ranks);
  std::vector<RankRange> ranges;
  for (const Rank rank : ranks) {
    if (ranges.empty() || ranges.back().end() != rank) ranges.push_back({.first = rank});
    ++ranges.back().count;
  }
  return ranges;
}

bool is_running(const Record& record, WorldId world, uint64_t incarnation) {
  const auto found = record.worlds.find(world);
  if (record.ending || found == record.worlds.end()) return false;
  // Where no incarnation can follow, a closing has nothing to protect, and groups that have lost nobody go on.
  return found->second.incarnation == incarnation && !(found->second.closed && record.outlives_failures());
}

bool may_commit(const Record& record, const CheckpointId& id) {
  const StoredObject& object = record.catalog.object(id.world, id.object);
  const WorldCatalog& stored = record.catalog.of(id.world);
  const Forgotten* forgotten = stored.find_forgotten(id.object);
  return is_running(record, id.world, id.stamp.incarnation) && id.stamp.run == stored.run &&
         (!forgotten || forgotten->stamp < id.stamp) &&
         (!object.saved || object.saved->checkpoint.id.stamp < id.stamp) &&
         (!object.failed || object.failed->stamp < id.stamp);
}

bool needs_layout(const Record& record, WorldId world, const Ring& ring) {
  if (!needs_catalog(record, world) || record.members.empty()) return false;
  const WorldCatalog& stored = record.catalog.of(world);
  if (stored.layouts.empty()) return true;
  const StoreLayout& layout = stored.layouts.rbegin()->second;
  return record.catalog.rings.at(layout.ring) != ring || layout.seats != seats_in(record, world, ring) ||
         (!record.has_tasks() && layout.ranks != record.ranks) || layout.heirs != heirs_in(record, ring) ||
         layout.relieved != record.catalog.relieved;
}

int hosts_lost_survived(const Record& record, const Saved& saved) {
  const auto voting = std::ranges::count_if(record.keepers, [&](Token keeper) { return record.member(keeper); });
  const auto to_spare = static_cast<int>(voting - (std::ssize(record.keepers) / 2 + 1));
  const Ring& ring = record.catalog.ring_of(saved.checkpoint.id.world, saved.layout);
  const auto gone = std::ranges::count_if(
      ring, [&](Token host) { return host != kNoToken && (!record.member(host) || record.member(host)->sick); });
  const int losses = (saved.on_disk ? disk_losses_survived : losses_survived)(ring, saved.checkpoint.redundancy);
  return std::max(0, std::min(to_spare, losses - static_cast<int>(gone)));
}

}  // namespace halyard::launcher::record
