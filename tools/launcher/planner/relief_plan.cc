#include "launcher/planner/relief_plan.h"

namespace halyard::launcher::record {
namespace {

// If many hosts are busy, no few set the pace.
constexpr size_t kHostsForEachRelieved = 8;
// A stand-in may hold four hosts' shards of two checkpoints. One host's are up to 1.7 times the largest host's parts.
constexpr uint64_t kRoomForEachOwnByte = 16;

class RoomForRelief {
 public:
  RoomForRelief(const StoreReports& reports, const Ring& ring) : reports_(reports), ring_(ring) {
    for (const auto& [member, store] : reports)
      if (store->load) needed_ = std::max(needed_, kRoomForEachOwnByte * store->load->own_bytes);
  }

  // At each of its stand-ins, and at the host itself, to which the shards will come back.
  bool is_there_for(Token host, bool if_unknown) const {
    const size_t place = std::ranges::find(ring_, host) - ring_.begin();
    if (place == ring_.size()) return if_unknown;
    for (size_t ahead = 0; ahead <= kFarthestStandIn; ++ahead)
      if (const Token other = ring_[(place + ahead) % ring_.size()]; other != kNoToken && !has_room(other, if_unknown))
        return false;
    return true;
  }

 private:
  bool has_room(Token host, bool if_unknown) const {
    const auto token_of = [](const StoreOf& each) { return each.member->token(); };
    const auto found = std::ranges::lower_bound(reports_, host, {}, token_of);
    if (found == reports_.end() || token_of(*found) != host) return if_unknown;
    const std::optional<StoreReport::Load>& load = found->store->load;
    return load ? load->room_for_shards >= needed_ : if_unknown;
  }

  const StoreReports& reports_;  // in the order of their tokens
  const Ring& ring_;
  uint64_t needed_ = 0;
};

std::vector<Token> hosts_to_relieve(const Record& record, const StoreReports& reports, const Ring& ring) {
  if (ring.size() < kLeastRingForRelief || record.has_tasks() || record.restarts == 0) return {};
  std::vector<Token> hosts;
  for (const auto& [member, store] : reports)
    if (store->load && store->load->is_saturated) hosts.push_back(member->token());
  if (hosts.size() > ring.size() / kHostsForEachRelieved) return {};
  const RoomForRelief room(reports, ring);
  std::erase_if(hosts, [&](Token host) { return !room.is_there_for(host, false); });
  return hosts;
}

}  // namespace

// Just after a save, the stores have the most time for a new layout. But a relief that has come to lack room ends at
// once, since no save may succeed while it lasts.
void plan_relief(const Record& record, const StoreReports& reports, const Ring& ring,
                 std::vector<CatalogChange>& changes) {
  const auto is_save = [&](const CatalogChange& change) {
    const auto* commit = std::get_if<CatalogChange::Commit>(&change.what);
    return commit && may_commit(record, commit->saved.checkpoint.id);
  };
  std::vector<Token> hosts = record.catalog.relieved;
  if (record.catalog.saves_until_relief <= 1 && std::ranges::any_of(changes, is_save)) {
    hosts = hosts_to_relieve(record, reports, ring);
  } else if (!hosts.empty()) {
    const RoomForRelief room(reports, ring);
    std::erase_if(hosts, [&](Token host) { return !room.is_there_for(host, true); });
  }
  if (hosts == record.catalog.relieved) return;
  changes.push_back({0, CatalogChange::Relieve{std::move(hosts)}});
  for (const auto& [world, stored] : record.catalog.worlds) changes.push_back({world, CatalogChange::NewLayout{}});
}

}  // namespace halyard::launcher::record
