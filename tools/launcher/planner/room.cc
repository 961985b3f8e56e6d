#include "launcher/planner/room.h"

namespace halyard::launcher::record {

bool fits_a_task(const Record& record, const std::set<Token>& without) {
  Rank slots = 0;
  for (const auto& [host, member] : record.members) {
    if (member.stays() && !member.stalled && !without.contains(host)) slots += slots_of(record, member.index);
    if (slots >= record.tasks.ranks) return true;
  }
  return false;
}

Room::Room(const Record& record, std::span<const Member* const> usable)
    : ranks_(record.tasks.ranks), cuts_(record.cuts) {
  std::map<Token, Rank> held;
  for (const auto& [id, world] : record.worlds)
    for (const Share& share : world.placement) held[share.host] += share.ranks.count;
  for (const Member* member : usable) {
    usable_.emplace(member->token(), member->index);
    if (const Rank slots = slots_of(record, member->index) - held[member->token()]; slots > 0)
      free_[member->index] = {member->token(), slots};
  }
}

void Room::give_back(std::span<const Share> placement) {
  for (const Share& share : placement) {
    const auto found = usable_.find(share.host);
    if (found == usable_.end() || found->second != share.index) continue;
    free_[share.index].host = share.host;
    free_[share.index].slots += share.ranks.count;
  }
}

std::vector<Share> Room::take(std::span<const Share> former, const std::set<Token>& avoided) {
  FreeByIndex allowed = free_;
  std::erase_if(allowed, [&](const auto& each) { return avoided.contains(each.second.host); });
  World best{.placement = place_near(allowed, former)};
  const auto do_without = [&](Token host) {
    FreeByIndex others = allowed;
    others.erase(usable_.at(host));
    std::vector<Share> placement = place_near(others, former);
    if (placement.empty()) return false;
    best.placement = std::move(placement);
    allowed = std::move(others);
    return true;
  };
  const auto get_round = [&](const Cut& cut) {
    return cut.divides(best) && (do_without(cut.host) || do_without(cut.other_host));
  };
  while (std::any_of(cuts_.rbegin(), cuts_.rend(), get_round)) continue;
  for (const Share& share : best.placement)
    if ((free_.at(share.index).slots -= share.ranks.count) == 0) free_.erase(share.index);
  return best.placement;
}

std::vector<Share> Room::place_near(const FreeByIndex& free, std::span<const Share> former) const {
  const World fewest{.placement = place(free, {})};
  if (former.empty()) return fewest.placement;
  const World near{.placement = place(free, former)};
  return near.hosts().size() <= fewest.hosts().size() ? near.placement : fewest.placement;
}

// The ranks that are not kept go to the fullest host that takes them all, and until there is one, to the emptiest.
std::vector<Share> Room::place(FreeByIndex free, std::span<const Share> kept) const {
  std::vector<Share> placement;
  std::vector<RankRange> gaps;
  if (kept.empty()) gaps.push_back({0, ranks_});
  Rank left = ranks_;
  for (const Share& share : kept) {
    const auto found = free.find(share.index);
    if (found == free.end() || found->second.host != share.host || found->second.slots < share.ranks.count) {
      gaps.push_back(share.ranks);
      continue;
    }
    placement.push_back(share);
    left -= share.ranks.count;
    if ((found->second.slots -= share.ranks.count) == 0) free.erase(found);
  }
  const auto misfit = [&](const auto& each) {
    return std::pair(each.second.slots < left, std::abs(each.second.slots - left));
  };
  for (auto gap = gaps.begin(); left > 0;) {
    if (free.empty()) return {};
    const auto chosen = free.extract(std::ranges::min_element(free, {}, misfit));
    for (Rank slots = chosen.mapped().slots; slots > 0 && left > 0;) {
      const Rank count = std::min(slots, gap->count);
      placement.push_back({chosen.mapped().host, chosen.key(), {gap->first, count}});
      slots -= count;
      left -= count;
      *gap = {gap->first + count, gap->count - count};
      if (gap->count == 0) ++gap;
    }
  }
  std::ranges::sort(placement, {}, [](const Share& share) { return share.ranks.first; });
  return placement;
}

}  // namespace halyard::launcher::record
