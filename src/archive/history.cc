#include "archive/history.h"

#include <algorithm>

#include "archive/inventory.h"
#include "archive/patience.h"

namespace halyard::archive {

void History::read(const std::filesystem::path& object, std::vector<CheckpointId> committed, uint64_t job,
                   bool may_resize) {
  ids_ = std::move(committed);
  found_.clear();
  std::optional<Manifest> latest;
  std::vector<CheckpointId> further;
  for (const CheckpointId& id : ids_) {
    std::optional<Manifest> manifest;
    if_possible([&] { manifest = read_manifest(object, id); });  // a restore that needs it reports the error
    if (!manifest) continue;
    found_[id] = Place::of(*manifest);
    if (!latest) latest = manifest;
    // A writer counts on from all that it finds, so one with a higher count has come since the latest was saved.
    if (id.count > latest->id.count && found_[id].reach() > found_[latest->id].reach() && latest->job != job &&
        (manifest->outer == 0 || manifest->outer == latest->outer) &&
        !difference(manifest->owner, latest->owner, may_resize) && !difference(manifest->command, latest->command))
      further.push_back(id);
  }
  std::stable_partition(ids_.begin(), ids_.end(),
                        [&](const CheckpointId& id) { return std::ranges::count(further, id) > 0; });
}

std::optional<CheckpointId> History::passed_over() const {
  if (ids_.empty() || !found_.contains(ids_[0])) return std::nullopt;
  const Place& first = found_.at(ids_[0]);
  for (const CheckpointId& id : ids_)
    if (found_.contains(id) && found_.at(id).reach() > first.reach() && !overtakes(first, id)) return id;
  return std::nullopt;
}

// It takes the room of one that the job is about to save.
void History::note_damage(const CheckpointId& id) {
  if (const auto found = found_.find(id); found != found_.end()) found->second.distance = 0;
}

void History::label(Manifest& manifest) const {
  const uint64_t steps = std::min(manifest.id.step - present_.id.step, present_.id.step - manifest.id.step);
  manifest.lineage = present_.lineage;
  manifest.distance = present_.reach() + std::min(steps, UINT64_MAX - present_.reach());
}

void History::add(const Manifest& manifest) {
  ids_.insert(ids_.begin(), manifest.id);
  go_on_from(manifest);
}

bool History::is_overtaken(const CheckpointId& id) const { return overtakes(present_, id); }

bool History::overtakes(const Place& place, const CheckpointId& id) const {
  const auto found = found_.find(id);
  if (found != found_.end() && found->second.lineage != place.lineage) return false;
  if (found == found_.end() || found->second.distance == 0) return id.count <= place.id.count;
  return found->second.distance <= place.reach();
}

}  // namespace halyard::archive
