#include "launcher/planner/layout.h"

#include <set>

namespace halyard::launcher::record {
namespace {

// A launcher starts every rank with its own command. One that no index began with is taken to be meant for any.
bool suits(const Record& record, const Member& spare, HostIndex index) {
  const uint64_t command = spare.applicant.command;
  return command == record.commands[index] || std::ranges::count(record.commands, command) == 0;
}

// Adds the members that are shunned, or those that are not. A spare takes the index that it asked for, if it can, or
// else the one whose checkpoints it already has.
void add_holders(const Situation& situation, bool shunned, std::vector<Token>& holders) {
  const Record& record = situation.record;
  const auto take = [&](const Member& member, HostIndex index) {
    if (index >= record.hosts || holders[index] != kNoToken || !suits(record, member, index)) return false;
    holders[index] = member.token();
    return true;
  };
  std::vector<const Member*> spares;
  for (const auto& [host, member] : record.members)
    if (member.stays() && !member.stalled && situation.avoids(member) == shunned && !take(member, member.index) &&
        situation.hears(host))
      spares.push_back(&member);
  std::erase_if(spares, [&](const Member* spare) { return take(*spare, spare->applicant.asked_index); });
  const Ring& ring = record.catalog.latest_ring();
  std::erase_if(spares, [&](const Member* spare) {
    const auto place = std::ranges::find(ring, spare->token());
    return place != ring.end() && take(*spare, static_cast<HostIndex>(place - ring.begin()));
  });
  for (HostIndex index = 0; index < record.hosts; ++index) {
    if (holders[index] != kNoToken) continue;
    const auto taker = std::ranges::find_if(spares, [&](const Member* spare) { return take(*spare, index); });
    if (taker != spares.end()) spares.erase(taker);
  }
}

std::optional<std::vector<Share>> place_guests(const Situation& situation, const std::vector<Token>& holders) {
  const Record& record = situation.record;
  using Load = std::tuple<Rank, HostIndex, uint32_t>;  // its ranks, its index, and the room that it has left
  std::map<uint64_t, std::set<Load>> with_room;        // by command
  for (HostIndex index = 0; index < record.hosts; ++index)
    if (const Observation* seen = situation.survey.of(holders[index]); seen && seen->report.most_guests > 0)
      with_room[record.commands[index]].emplace(record.shape.count_of(index), index, seen->report.most_guests);
  std::vector<Share> guests;
  for (HostIndex home = 0; home < record.hosts; ++home) {
    if (holders[home] != kNoToken) continue;
    std::set<Load>& hosts = with_room[record.commands[home]];
    const RankRange block = record.shape.block_of(home);
    for (Rank rank = block.first; rank < block.end(); ++rank) {
      if (hosts.empty()) return std::nullopt;
      const auto [load, index, room] = hosts.extract(hosts.begin()).value();
      guests.push_back({holders[index], index, {rank, 1}});
      if (room > 1) hosts.emplace(load + 1, index, room - 1);
    }
  }
  return guests;
}

}  // namespace

std::optional<Layout> lay_out(const Situation& situation) {
  std::vector<Token> holders(situation.record.hosts, kNoToken);
  for (const bool shunned : {false, true}) {
    add_holders(situation, shunned, holders);
    if (std::optional<std::vector<Share>> guests = place_guests(situation, holders))
      return Layout{std::move(holders), std::move(*guests)};
  }
  return std::nullopt;
}

}  // namespace halyard::launcher::record
