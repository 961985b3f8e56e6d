#include "launcher/store/retention.h"

namespace halyard::launcher::store {

bool is_obsolete(const record::Record& record, const record::Checkpoint& checkpoint, Origin origin) {
  const record::CheckpointId& id = checkpoint.id;
  if (checkpoint.is_task && origin.same_command && record.tasks.done.contains(id.world)) return true;

  const record::WorldCatalog& stored = record.catalog.of(id.world);
  const record::StoredObject& object = record.catalog.object(id.world, id.object);
  const auto is_among = [&](const auto& stamps) { return std::ranges::count(stamps, id.stamp) > 0; };
  if ((object.saved && object.saved->checkpoint.id == id) || is_among(object.on_disk)) return false;
  // The record lists all that this job has saved and still wants.
  if (id.stamp.run == stored.run) return !is_among(object.spared) && !may_commit(record, id);
  if (!object.saved)
    return is_among(object.leftovers) ||
           (is_left_behind(stored, checkpoint, true) &&
            !record.catalog.object(id.world, checkpoint.outer).is_by_stranger(checkpoint));

  // A job that was killed in its first save has left a lineage that nothing can go on from.
  const record::Checkpoint& latest = object.saved->checkpoint;
  const bool is_same_work = checkpoint.lineage == latest.lineage ||
                            (origin.same_command && !origin.has_receipts && checkpoint.parent == record::Stamp() &&
                             checkpoint.command == latest.command);
  const bool is_overtaken = checkpoint.progress() < object.reached ||
                            (latest.id.stamp == object.reached.stamp && latest.has_counted_down_from(checkpoint));
  return is_among(object.leftovers) || (object.is_accepted() && is_same_work && is_overtaken);
}

bool wants_copies(const record::Record& record, const record::CheckpointId& id) {
  const record::StoredObject& object = record.catalog.object(id.world, id.object);
  return !object.saved || object.claim >= (record.ending ? record::Claim::kKeeping : record::Claim::kCopying);
}

}  // namespace halyard::launcher::store
