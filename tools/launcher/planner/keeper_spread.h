// Which hosts vote in a job that has more hosts than votes. Adjacent hosts fail together, so the votes are spread round
// the ring of hosts. journal/spreading-after-losses.md has the reasons.
#pragma once

#include <span>
#include <vector>

#include "launcher/record/cause.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {

// The most keepers in a run of under a third of the hosts, if each of kMostKeepers equal arcs has one.
constexpr size_t kMostKeepersInAThird = kMostKeepers / 3 + 2;
static_assert(2 * kMostKeepersInAThird < kMostKeepers);

struct RingHost {
  Token host = kNoToken;
  bool may_join = false;  // the keepers
};

// `ring` is in the order of the hosts' indices. Those of `present` that are in it stay, in their order, unless they are
// crowded together. Given its own result, it changes nothing.
std::vector<Token> spread_keepers(std::span<const RingHost> ring, std::span<const Token> present);

}  // namespace halyard::launcher::record
