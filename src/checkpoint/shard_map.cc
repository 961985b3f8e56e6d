#include "checkpoint/shard_map.h"

#include <algorithm>
#include <set>

namespace halyard::checkpoint {

int hosts_that_leave_majority(std::span<const uint64_t> machines, const std::map<uint64_t, int>& ranks_by_machine) {
  const std::set<uint64_t> of_group(machines.begin(), machines.end());
  std::multiset<int, std::greater<>> sizes;
  int left = 0;
  for (const auto& [machine, ranks] : ranks_by_machine) {
    left += ranks;
    if (of_group.contains(machine)) sizes.insert(ranks);
  }
  const int job_size = left;
  int hosts = 0;
  for (const int ranks : sizes) hosts += 2 * (left -= ranks) > job_size;
  return hosts;
}

ShardMap::ShardMap(std::span<const uint64_t> machines, const Redundancy& wanted, const std::vector<bool>& leaving)
    : positions_(machines.size()) {
  const auto members = static_cast<Member>(machines.size());
  const bool one_machine = std::ranges::count(machines, machines[0]) == members;
  std::map<uint64_t, std::vector<Member>> by_domain;
  for (Member member = 0; member < members; ++member)
    by_domain[one_machine ? member : machines[member]].push_back(member);

  const auto leaves = [&](Member member) { return !leaving.empty() && leaving[member]; };
  const auto stays = [&](const auto& domain) { return !std::ranges::all_of(domain.second, leaves); };
  const auto staying = std::ranges::count_if(by_domain, stays);
  // A leaver's state goes with it, so among few hosts it may survive fewer losses in all if only those that stay hold
  // shards. The usual placement is then kept.
  const auto has_leavers = [&](const auto& domain) { return std::ranges::any_of(domain.second, leaves); };
  const auto level_among = [&](ptrdiff_t domains) {
    return std::min(wanted.hosts_lost, static_cast<int>(domains) - 1);
  };
  const auto survived = std::ranges::count_if(by_domain, has_leavers) + level_among(staying) - 1;
  const bool avoid_leavers = staying >= 2 && survived >= level_among(std::ssize(by_domain));
  // With one domain left, the members that are being drained count as a second domain, since they leave together. Each
  // side then holds whole copies.
  bool shares_machine = one_machine;
  if (staying == 1 && by_domain.size() > 1) {
    shares_machine |= std::ranges::any_of(std::ranges::find_if(by_domain, stays)->second, leaves);
    by_domain.clear();
    for (Member member = 0; member < members; ++member) by_domain[leaves(member)].push_back(member);
  }
  for (auto& [machine, in_domain] : by_domain) {
    for (size_t index = 0; index < in_domain.size(); ++index) positions_[in_domain[index]] = {domains_.size(), index};
    if (avoid_leavers) std::erase_if(in_domain, leaves);
    domains_.push_back(std::move(in_domain));
  }
  choose_code(wanted, shares_machine);
  relieve_small_domains(wanted, shares_machine);
}

// The owner's snapshot is one way to restore a state, so the shards need survive only one loss fewer.
void ShardMap::choose_code(const Redundancy& wanted, bool shares_machine) {
  const auto holds_shards = [](const std::vector<Member>& domain) { return !domain.empty(); };
  const int others = static_cast<int>(std::ranges::count_if(domains_, holds_shards)) - 1;
  const int losses = std::min(wanted.hosts_lost, others);
  tolerance_ = {shares_machine ? 0 : losses, losses};
  if (losses == 0) return;
  code_ = {};
  code_.parity = losses - 1;
  if (wanted.kind == HALYARD_REDUNDANCY_ERASURE_CODE) code_.data = std::min(kMaxDataShards, others - code_.parity);
  shards_ = code_.shards();
}

std::optional<size_t> ShardMap::overloaded_domain(uint64_t most_held) const {
  if (most_held >= kPartsOfState * positions_.size()) return std::nullopt;
  std::vector<uint64_t> held(positions_.size());
  for (Member owner = 0; owner < std::ssize(held); ++owner)
    for (const Member holder : holders_of(owner)) held[holder] += kPartsOfState / code_.data;
  const auto most = std::ranges::max_element(held);
  return *most > most_held ? std::optional(positions_[most - held.begin()].domain) : std::nullopt;
}

// Each domain holds about as much as any other, however few members it has. A guest that is alone on its machine may
// have no room for that. Such a domain then holds nothing, even if the checkpoint survives fewer losses for it.
void ShardMap::relieve_small_domains(const Redundancy& wanted, bool shares_machine) {
  std::optional<size_t> domain = overloaded_domain(wanted.most_held);
  if (!domain) return;
  ShardMap relieved = *this;
  for (; domain; domain = relieved.overloaded_domain(wanted.most_held)) {
    const auto is_larger = [&](const auto& other) { return other.size() > relieved.domains_[*domain].size(); };
    const auto holding = std::ranges::count_if(relieved.domains_, [](const auto& each) { return !each.empty(); });
    fits_ = holding > 2 && std::ranges::any_of(relieved.domains_, is_larger);
    if (!fits_) return;
    relieved.domains_[*domain].clear();
    relieved.choose_code(wanted, shares_machine);
  }
  *this = std::move(relieved);
}

bool ShardMap::survives(const std::vector<bool>& lost) const {
  for (Member owner = 0; owner < std::ssize(lost); ++owner)
    if (lost[owner] &&
        std::ranges::count_if(holders_of(owner), [&](Member holder) { return !lost[holder]; }) < code_.data)
      return false;
  return true;
}

// A domain that is leaving keeps its place in the ring, and only the shards that it would have held go elsewhere. If
// the ring closed up, most members of a large job would have to connect to new holders, and send them whole shards.
std::vector<Member> ShardMap::holders_of(Member owner) const {
  const Position own = positions_[owner];
  std::vector<Member> holders;
  holders.reserve(shards_);
  const auto can_hold = [&](size_t domain) {
    const auto is_there = [&](Member holder) { return positions_[holder].domain == domain; };
    return domain != own.domain && !domains_[domain].empty() && std::ranges::none_of(holders, is_there);
  };
  for (int shard = 0; shard < shards_; ++shard) {
    size_t domain = (own.domain + (shard + 1) * domains_.size() / (shards_ + 1)) % domains_.size();
    while (!can_hold(domain)) domain = (domain + 1) % domains_.size();
    holders.push_back(domains_[domain][own.index % domains_[domain].size()]);
  }
  return holders;
}

std::vector<Member> ShardMap::owners_held_by(Member holder) const {
  std::vector<Member> owners;
  for (Member owner = 0; owner < std::ssize(positions_); ++owner)
    if (std::ranges::count(holders_of(owner), holder) != 0) owners.push_back(owner);
  return owners;
}

}  // namespace halyard::checkpoint
