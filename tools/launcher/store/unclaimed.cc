#include "launcher/store/unclaimed.h"

namespace halyard::launcher::store {

void AskedObjects::note(record::WorldId world, Incarnation incarnation, record::ObjectId object) {
  if (auto& asked = latest_[world]; asked.size() < kMostObjects) asked[object] = incarnation;
}

void AskedObjects::drop_ended(const record::Record& record) {
  std::erase_if(latest_, [&](const auto& each) { return !record.worlds.contains(each.first); });
}

const Checkpoint* AskedObjects::passed_by(const Context& context, record::WorldId world, Incarnation incarnation,
                                          record::ObjectId object) const {
  const auto asked = latest_.find(world);
  if (asked == latest_.end() || asked->second.size() >= kMostObjects || asked->second.contains(object)) return nullptr;
  for (const auto& [id, stored] : context.catalog().of(world).objects) {
    if (stored.state != record::StoredObject::State::kLive || !stored.saved) continue;
    const Checkpoint& saved = stored.saved->checkpoint;
    const auto known = asked->second.find(id);
    if (std::cmp_equal(saved.members, saved.world_ranks) && known != asked->second.end() && known->second < incarnation)
      return &saved;
  }
  return nullptr;
}

}  // namespace halyard::launcher::store
