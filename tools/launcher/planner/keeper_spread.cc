#include "launcher/planner/keeper_spread.h"

#include <algorithm>
#include <bitset>

namespace halyard::launcher::record {
namespace {

using Positions = std::vector<size_t>;  // in the ring

// Each arc begins where a new job has a keeper.
size_t arc_of(size_t position, size_t hosts) { return ((position + 1) * kMostKeepers - 1) / hosts; }

bool are_crowded(Positions keepers, size_t hosts) {
  if (keepers.size() <= kMostKeepersInAThird) return false;
  std::ranges::sort(keepers);
  for (size_t first = 0; first < keepers.size(); ++first) {
    const size_t last = keepers[(first + kMostKeepersInAThird) % keepers.size()];
    if ((last + hosts - keepers[first]) % hosts < (hosts - 1) / 3) return true;
  }
  return false;
}

// The votes that `keepers` leave go to arcs that have none, and then to anybody. The earlier of `willing` come first.
Positions filled_up(Positions keepers, const Positions& willing, size_t hosts) {
  std::bitset<kMostKeepers> served;
  for (const size_t keeper : keepers) served.set(arc_of(keeper, hosts));
  for (const bool shares_arc : {false, true}) {
    for (const size_t position : willing) {
      if (keepers.size() == kMostKeepers) return keepers;
      const size_t arc = arc_of(position, hosts);
      if ((served[arc] && !shares_arc) || std::ranges::count(keepers, position) > 0) continue;
      keepers.push_back(position);
      served.set(arc);
    }
  }
  return keepers;
}

}  // namespace

std::vector<Token> spread_keepers(std::span<const RingHost> ring, std::span<const Token> present) {
  Positions staying;
  for (const Token keeper : present)
    if (const auto found = std::ranges::find(ring, keeper, &RingHost::host); found != ring.end())
      staying.push_back(found - ring.begin());
  Positions willing = staying;
  for (size_t position = 0; position < ring.size(); ++position)
    if (ring[position].may_join) willing.push_back(position);

  Positions chosen = filled_up(staying, willing, ring.size());
  if (are_crowded(chosen, ring.size())) chosen = filled_up({}, willing, ring.size());
  std::vector<Token> keepers;
  for (const size_t position : chosen) keepers.push_back(ring[position].host);
  return keepers;
}

}  // namespace halyard::launcher::record
