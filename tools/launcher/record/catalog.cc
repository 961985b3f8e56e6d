#include "launcher/record/catalog.h"

#include <set>

#include "launcher/record/record.h"

namespace halyard::launcher::record {
namespace {

template <typename Map>
const typename Map::mapped_type& entry_or_empty(const Map& map, typename Map::key_type key) {
  static const typename Map::mapped_type empty;
  const auto found = map.find(key);
  return found == map.end() ? empty : found->second;
}

// Every launcher does this for each change, and a pool may have a thousand shelves.
void drop_unused_layouts(Catalog& catalog, WorldId changed) {
  if (const auto found = catalog.shelves.find(changed); found != catalog.shelves.end()) {
    Shelf& shelf = found->second;
    std::set<Serial> used{shelf.current_layout()};
    for (const auto& [id, object] : shelf.objects)
      if (object.saved) used.insert(object.saved->layout);
    std::erase_if(shelf.layouts, [&](const auto& each) { return !used.contains(each.first); });
  }
  std::erase_if(catalog.rings, [&](const auto& ring) {
    for (const auto& [world, shelf] : catalog.shelves)
      for (const auto& [serial, layout] : shelf.layouts)
        if (layout.ring == ring.first) return false;
    return true;
  });
}

// Beyond the names that are kept, an incarnation repeats work until it has destroyed as many objects as any before.
bool was_forgotten(const Shelf& shelf, const CheckpointId& id) {
  if (shelf.find_forgotten(id.object)) return true;
  if (shelf.forgotten.size() < kMostForgotten) return false;
  return shelf.forgetting != id.stamp.incarnation || shelf.forgotten_lately < shelf.forgotten_before;
}

struct CatalogEditor {
  Record& record;
  Catalog& catalog;
  WorldId world;

  void operator()(const CatalogChange::Surveyed& /*change*/) const { catalog.surveyed = true; }

  void operator()(const CatalogChange::Resume& change) const {
    const ObjectId id = change.saved.checkpoint.id.object;
    if (catalog.may_resume(world, id)) {
      StoredObject& object = catalog.shelves[world].objects[id];
      object.saved = change.saved;
      object.on_disk = change.on_disk;
      object.is_of_other_command = change.is_of_other_command;
    }
  }

  void operator()(const CatalogChange::BeginRun& change) const {
    if (Shelf& shelf = catalog.shelves[world]; shelf.run == 0) shelf.run = change.run, shelf.refusal = change.refusal;
  }

  void operator()(const CatalogChange::NewLayout& /*change*/) const {
    const Ring ring = ring_for(record, catalog.latest_ring());
    if (!needs_layout(record, world, ring)) return;
    if (ring != catalog.latest_ring()) catalog.rings[++catalog.last_serial] = ring;
    catalog.shelves[world].layouts[++catalog.last_serial] = {
        catalog.rings.rbegin()->first, seats_for(record.worlds.at(world), ring), record.worlds.at(world).ranks};
  }

  void operator()(const CatalogChange::Commit& change) const {
    // A holder may have left, or dropped its shard, under any layout but the one that the record calls for.
    if (change.saved.layout != catalog.shelf(world).current_layout()) return;
    if (needs_layout(record, world, ring_for(record, catalog.latest_ring()))) return;
    const CheckpointId& id = change.saved.checkpoint.id;
    const std::optional<Saved> before = catalog.object(world, id.object).saved;
    const bool is_repair = before && before->checkpoint.id == id;
    if (!is_repair && !may_commit(record, id)) return;

    Shelf& shelf = catalog.shelves[world];
    StoredObject& object = shelf.objects[id.object];
    Saved& saved = object.saved.emplace(change.saved);
    if (before && saved.ranks.empty()) saved.ranks = before->ranks;
    if (is_repair && !before->remark.empty() && id.stamp.run != shelf.run) saved.remark = before->remark;
    if (saved.on_disk && std::ranges::count(object.on_disk, id.stamp) == 0) {
      object.on_disk.insert(object.on_disk.begin(), id.stamp);
      if (object.on_disk.size() > 2) object.on_disk.pop_back();
    }
    object.is_of_other_command &= is_repair;
    if (!before) object.runs_again = was_forgotten(shelf, id);
    const bool repeats_step = change.is_first_step || (before && before->checkpoint.step == saved.checkpoint.step);
    if (!repeats_step && !object.runs_again) record.note_progress(world);
  }

  void operator()(const CatalogChange::Fail& change) const {
    const CheckpointId id{world, change.object, change.failed.stamp};
    const StoredObject& object = catalog.object(world, id.object);
    const bool is_resumption = object.saved && object.saved->checkpoint.id == id && object.saved->layout == kNoSerial;
    if (is_resumption ? !object.failed : may_commit(record, id))
      catalog.shelves[world].objects[id.object].failed = change.failed;
  }

  void operator()(const CatalogChange::Forget& change) const {
    if (!is_running(record, world, change.incarnation)) return;
    const std::optional<Saved> saved = catalog.object(world, change.object).saved;
    Shelf& shelf = catalog.shelves[world];
    shelf.objects.erase(change.object);
    if (!saved) return;
    if (std::exchange(shelf.forgetting, change.incarnation) != change.incarnation)
      shelf.forgotten_before = std::max(shelf.forgotten_before, std::exchange(shelf.forgotten_lately, 0));
    ++shelf.forgotten_lately;
    auto entry = std::ranges::find(shelf.forgotten, change.object, &Forgotten::object);
    if (entry == shelf.forgotten.end()) {
      if (shelf.forgotten.size() == kMostForgotten) shelf.forgotten.erase(shelf.forgotten.begin() + kMostForgotten / 2);
      entry = shelf.forgotten.emplace(shelf.forgotten.end());
    }
    *entry = {change.object, saved->checkpoint.id.stamp, saved->checkpoint.step};
  }

  void operator()(const CatalogChange::DropShelf& /*change*/) const {
    if (!record.worlds.contains(world)) catalog.shelves.erase(world);
  }
};

}  // namespace

const Forgotten* Shelf::find_forgotten(ObjectId object) const {
  const auto found = std::ranges::find(forgotten, object, &Forgotten::object);
  return found == forgotten.end() ? nullptr : &*found;
}

const Shelf& Catalog::shelf(WorldId world) const { return entry_or_empty(shelves, world); }

const StoredObject& Catalog::object(WorldId world, ObjectId object) const {
  return entry_or_empty(shelf(world).objects, object);
}

const Ring& Catalog::latest_ring() const {
  return entry_or_empty(rings, rings.empty() ? kNoSerial : rings.rbegin()->first);
}

bool Catalog::may_resume(WorldId world, ObjectId id) const {
  const std::optional<Saved>& saved = object(world, id).saved;
  return shelf(world).run == 0 || (saved && saved->layout == kNoSerial);
}

std::vector<Holder> Catalog::holders(const Checkpoint& checkpoint, Serial layout, Rank rank) const {
  const StoreLayout& found = shelf(checkpoint.id.world).layouts.at(layout);
  return holders_of(rings.at(found.ring), found, checkpoint.redundancy, rank);
}

void apply(Record& record, const CatalogChange& change) {
  std::visit(CatalogEditor{record, record.catalog, change.world}, change.what);
  drop_unused_layouts(record.catalog, change.world);
}

bool store_needs(const Record& record, Token host) {
  const Member* member = record.member(host);
  const auto stays = [](const auto& each) { return each.second.stays(); };
  if (member && member->leaving == Member::Leaving::kNotice && std::ranges::none_of(record.members, stays))
    return false;
  if (!record.catalog.surveyed) return true;
  for (const auto& [world, shelf] : record.catalog.shelves) {
    for (const auto& [id, object] : shelf.objects) {
      if (!object.saved || object.saved->is_missing()) continue;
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

bool awaits_acceptance(const Record& record, const Saved& saved) {
  const auto world = record.worlds.find(saved.checkpoint.id.world);
  return world != record.worlds.end() && world->second.ranks != saved.checkpoint.world_ranks &&
         record.catalog.shelf(world->first).run == 0 && !saved.sources.empty() && record.departures.empty() &&
         std::ranges::all_of(record.members, [](const auto& each) { return each.second.stays(); });
}

bool needs_repair(const Record& record, const Saved& saved) {
  if (awaits_acceptance(record, saved)) return false;
  const CheckpointId& id = saved.checkpoint.id;
  if (saved.layout != record.catalog.shelf(id.world).current_layout()) return true;
  const bool is_only_in_memory = saved.layout != kNoSerial && !saved.on_disk;
  return is_only_in_memory && !record.catalog.object(id.world, id.object).on_disk.empty() && record.has_drain();
}

bool is_running(const Record& record, WorldId world, uint64_t incarnation) {
  const auto found = record.worlds.find(world);
  return !record.ending && found != record.worlds.end() && found->second.is_open(static_cast<Incarnation>(incarnation));
}

bool may_commit(const Record& record, const CheckpointId& id) {
  const StoredObject& object = record.catalog.object(id.world, id.object);
  const Shelf& shelf = record.catalog.shelf(id.world);
  const Forgotten* forgotten = shelf.find_forgotten(id.object);
  return is_running(record, id.world, id.stamp.incarnation) && id.stamp.run == shelf.run &&
         (!forgotten || forgotten->stamp < id.stamp) &&
         (!object.saved || object.saved->checkpoint.id.stamp < id.stamp) &&
         (!object.failed || object.failed->stamp < id.stamp);
}

bool needs_layout(const Record& record, WorldId world, const Ring& ring) {
  const auto found = record.worlds.find(world);
  if (found == record.worlds.end() || record.members.empty()) return false;
  const Shelf& shelf = record.catalog.shelf(world);
  if (shelf.layouts.empty()) return true;
  const StoreLayout& layout = shelf.layouts.rbegin()->second;
  return record.catalog.rings.at(layout.ring) != ring || layout.seats != seats_for(found->second, ring);
}

int hosts_lost_survived(const Record& record, const Saved& saved) {
  const auto voting = std::ranges::count_if(record.keepers, [&](Token keeper) { return record.member(keeper); });
  const auto to_spare = static_cast<int>(voting - (std::ssize(record.keepers) / 2 + 1));
  const Ring& ring = record.catalog.ring_of(saved.checkpoint.id.world, saved.layout);
  const auto gone = std::ranges::count_if(ring, [&](Token host) { return host != kNoToken && !record.member(host); });
  const int losses = (saved.on_disk ? disk_losses_survived : losses_survived)(ring, saved.checkpoint.redundancy);
  return std::max(0, std::min(to_spare, losses - static_cast<int>(gone)));
}

}  // namespace halyard::launcher::record
