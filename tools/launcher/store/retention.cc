#include "launcher/store/retention.h"

#include "base/assert.h"

namespace halyard::launcher::store {
namespace {

using record::StoredObject;

bool is_among(const std::vector<record::Stamp>& stamps, const Checkpoint& checkpoint) {
  return std::ranges::count(stamps, checkpoint.id.stamp) > 0;
}

bool is_of_done_task(const Context& context, const Checkpoint& checkpoint) {
  return checkpoint.is_task && context.has_own_words(checkpoint) &&
         context.record->tasks.done.contains(checkpoint.id.world);
}

// The leader judges the saves that it hears of in time. This is for a disk that comes later. That a disk has no receipt
// proves nothing, since it may have been stopped just after the commit.
bool was_cut_short(const StoredObject& object, const Checkpoint& checkpoint) {
  return object.is_accepted() && checkpoint.label.work == object.saved->checkpoint.label.work &&
         object.settled.contains(checkpoint.id.stamp);
}

// What must be so for each reason, whichever way the caller has come to it.
bool is_sound(const Context& context, const Checkpoint& checkpoint, Removal why) {
  const CheckpointId& id = checkpoint.id;
  const StoredObject& object = context.catalog().object(id.world, id.object);
  const record::Saved* latest = object.latest_on_disk();
  switch (why) {
    case Removal::kSuperseded:
      return object.is_accepted() && latest && is_ancestor(checkpoint.label, latest->checkpoint.label);
    case Removal::kUnfinished:
      return !object.has_on_disk(id.stamp) && !is_among(object.abandoned, checkpoint) && !context.saved(id) &&
             (id.stamp.run == context.catalog().of(id.world).run || object.settled.contains(id.stamp) ||
              is_among(object.choice.leftovers, checkpoint));
    case Removal::kSurplus:
      return true;  // that depends on the file, so its holder asserts it
    case Removal::kTaskDone:
      return checkpoint.is_task && context.record->tasks.done.contains(id.world);
    case Removal::kLoopPassed:
      return checkpoint.outer != 0 && !object.saved;
  }
  return false;
}

}  // namespace

std::optional<Removal> reason_to_remove(const Context& context, const Checkpoint& checkpoint, bool has_receipts) {
  const CheckpointId& id = checkpoint.id;
  const record::WorldCatalog& stored = context.catalog().of(id.world);
  const StoredObject& object = context.catalog().object(id.world, id.object);
  const auto if_so = [](bool holds, Removal why) { return holds ? std::optional(why) : std::nullopt; };
  if (is_of_done_task(context, checkpoint)) return Removal::kTaskDone;
  if (context.saved(id) || object.has_on_disk(id.stamp)) return std::nullopt;
  if (object.supersedes(checkpoint)) return Removal::kSuperseded;
  if (is_among(object.abandoned, checkpoint)) return std::nullopt;
  if (is_among(object.choice.leftovers, checkpoint)) return Removal::kUnfinished;
  // The record lists all that this job has saved and still wants.
  if (id.stamp.run == stored.run)
    return if_so(!may_commit(*context.record, id),
                 checkpoint.outer != 0 && !object.saved ? Removal::kLoopPassed : Removal::kUnfinished);
  if (object.saved) return if_so(!has_receipts && was_cut_short(object, checkpoint), Removal::kUnfinished);
  return if_so(is_left_behind(stored, checkpoint, true) &&
                   !context.catalog().object(id.world, checkpoint.outer).choice.is_by_stranger(checkpoint),
               Removal::kLoopPassed);
}

bool wants_copies(const record::Record& record, const CheckpointId& id) {
  using enum StoredObject::State;
  const StoredObject& object = record.catalog.object(id.world, id.object);
  return !object.saved || object.state >= (record.ending ? kKeeping : kCopying);
}

void remove_file(const Context& context, const Checkpoint& checkpoint, Space& file, Removal why) {
  HALYARD_ASSERT(is_sound(context, checkpoint, why));
  file.remove();
}

}  // namespace halyard::launcher::store
