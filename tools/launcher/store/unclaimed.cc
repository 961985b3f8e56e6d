#include "launcher/store/unclaimed.h"

#include <fmt/format.h>

namespace halyard::launcher::store {

void AskedObjects::note(record::WorldId world, Incarnation incarnation, record::ObjectId object) {
  auto& asked = worlds_[world];
  if (asked.size() < kMostObjects)
    asked.try_emplace(object, Asked{static_cast<uint32_t>(asked.size())}).first->second.latest = incarnation;
}

void AskedObjects::drop_ended(const record::Record& record) {
  std::erase_if(worlds_, [&](const auto& each) { return !record.worlds.contains(each.first); });
}

const Checkpoint* AskedObjects::passed_by(const Context& context, record::WorldId world, Incarnation incarnation,
                                          record::ObjectId object) const {
  const auto asked = worlds_.find(world);
  if (asked == worlds_.end() || asked->second.size() >= kMostObjects || asked->second.contains(object)) return nullptr;
  const Checkpoint* last = nullptr;
  Asked of_last;
  for (const auto& [id, stored] : context.catalog().of(world).objects) {
    if (stored.state != record::StoredObject::State::kLive) continue;
    const Checkpoint& saved = stored.saved.value().checkpoint;
    if (record::is_left_behind(context.catalog().of(world), saved, false)) continue;
    const auto known = asked->second.find(id);
    if (std::cmp_equal(saved.members, saved.world_ranks) && known != asked->second.end() &&
        known->second.turn >= of_last.turn)
      last = &saved, of_last = known->second;
  }
  return of_last.latest < incarnation ? last : nullptr;
}

void warn_of_other_build(Context& context, record::WorldId world, Incarnation incarnation, const StoreRequest& asked) {
  if (asked.member != 0 || incarnation == 0) return;
  for (const auto& [id, stored] : context.catalog().of(world).objects) {
    if (stored.state != record::StoredObject::State::kLive || !stored.saved) continue;
    const Checkpoint& saved = stored.saved->checkpoint;
    if (saved.name == asked.name && saved.command.arguments == asked.command.arguments &&
        saved.command.program != asked.command.program)
      context.warn(
          fmt::format("a checkpoint object starts afresh, though step {} of that name was saved by '{}'; if that is "
                      "this program, give it the same name on every host",
                      saved.step, saved.command.text));
  }
}

}  // namespace halyard::launcher::store
