#include "archive/history.h"

#include <algorithm>

#include "archive/inventory.h"
#include "archive/patience.h"
#include "base/digest.h"

namespace halyard::archive {

// A manifest with no lineage is given one from all that it has in common with those before it.
History::Place History::Place::of(const Manifest& manifest) {
  const std::string owner = manifest.owner.program + '\n' + manifest.owner.description;
  const uint64_t presumed = mix(manifest.first_run, digest(std::as_bytes(std::span(owner))), manifest.command.key());
  return {manifest.id, manifest.lineage != 0 ? manifest.lineage : presumed, manifest.distance};
}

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
  // If the first is damaged, the one that it went on from comes next.
  const auto first = std::ranges::find_if(ids_, [&](const CheckpointId& id) { return found_.contains(id); });
  if (first == ids_.end()) return;
  std::stable_partition(ids_.begin(), ids_.end(), [&, lineage = found_[*first].lineage](const CheckpointId& id) {
    return !found_.contains(id) || found_[id].lineage == lineage;
  });
}

std::optional<CheckpointId> History::passed_over() const {
  if (ids_.empty() || !found_.contains(ids_[0])) return std::nullopt;
  const Place& first = found_.at(ids_[0]);
  for (const CheckpointId& id : ids_) {
    if (!found_.contains(id)) continue;
    const Place& other = found_.at(id);
    const bool may_have_counted_down =
        other.distance == 0 && other.lineage == first.lineage && id.count < first.id.count;
    if (other.reach() > first.reach() && !may_have_counted_down) return id;
  }
  return std::nullopt;
}

// Any save then overtakes it, since it takes the room of the next.
void History::note_damage(const CheckpointId& id) {
  if (const auto found = found_.find(id); found != found_.end()) found->second.distance = 1;
}

void History::label(Manifest& manifest) const {
  const uint64_t steps = std::min(manifest.id.step - present_.id.step, present_.id.step - manifest.id.step);
  manifest.lineage = present_.lineage;
  manifest.distance = present_.reach() + std::min(steps, UINT64_MAX - present_.reach());
}

void History::add(const Manifest& manifest) {
  ids_.insert(ids_.begin(), manifest.id);
  counts_down_ = static_cast<int64_t>(manifest.id.step - present_.id.step) < 0;
  go_on_from(manifest);
}

bool History::is_overtaken(const CheckpointId& id) const {
  if (!found_.contains(id)) return id.count <= present_.id.count;
  const Place& other = found_.at(id);
  if (other.lineage != present_.lineage) return false;
  if (other.distance != 0) return other.distance <= present_.reach();
  return id.count <= present_.id.count && (counts_down_ || id.step <= present_.id.step);
}

}  // namespace halyard::archive
