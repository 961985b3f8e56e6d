#include "launcher/record/input_holders.h"

#include <bit>

namespace halyard::launcher::record {

// Three copies on a few hosts, and one more each time that their number doubles. They lie evenly apart, since adjacent
// hosts tend to fail together.
std::vector<Token> wanted_input_holders(const Record& record) {
  std::vector<std::pair<HostIndex, Token>> stayers;
  for (const auto& [token, member] : record.members)
    if (member.stays()) stayers.emplace_back(member.shunned ? kNoHost : member.index, token);
  std::ranges::sort(stayers);
  const size_t hosts = std::ranges::count_if(stayers, [](const auto& each) { return each.first != kNoHost; });
  const size_t copies = std::min(stayers.size(), std::max<size_t>(3, std::bit_width(hosts)));
  std::vector<Token> holders(copies);
  for (size_t copy = 0; copy < copies; ++copy) holders[copy] = stayers[copy * std::max(hosts, copies) / copies].second;
  const Member* reader = record.member(record.worlds.at(0).share_of(0).host);
  if (reader && reader->stays() && std::ranges::count(holders, reader->token()) == 0)
    holders.push_back(reader->token());
  return holders;
}

bool is_input_spreading(const Record& record) {
  return std::ranges::any_of(record.members, [](const auto& each) { return each.second.has_input; }) &&
         !std::ranges::all_of(wanted_input_holders(record), [&](Token each) { return record.member(each)->has_input; });
}

bool is_input_awaited(const Record& record) {
  const World& world = record.worlds.at(0);
  const Member* reader = record.member(world.share_of(0).host);
  if (!reader) return false;
  if (world.incarnation == 0 && record.input == InputKind::kFile)
    return !reader->has_input || is_input_spreading(record);
  return world.incarnation > 0 && !reader->has_input &&
         std::ranges::any_of(record.members, [](const auto& each) { return each.second.has_input; });
}

bool input_needs(const Record& record, Token host) {
  return record.member(host)->has_input && is_input_spreading(record);
}

}  // namespace halyard::launcher::record
