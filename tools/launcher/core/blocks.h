// How a job's ranks are divided among its host indices.
#pragma once

#include <algorithm>

#include "base/ids.h"

namespace halyard {

// Consecutive ranks.
struct RankRange {
  Rank first = 0;
  Rank count = 0;

  Rank end() const { return first + count; }
  bool holds(Rank rank) const { return rank >= first && rank < end(); }
};

// Where the ranks do not divide evenly, the first hosts take one more each.
inline RankRange block_of(HostIndex host, Rank ranks, HostIndex hosts) {
  const auto index = static_cast<Rank>(host);
  const Rank each = ranks / static_cast<Rank>(hosts);
  const Rank larger = ranks % static_cast<Rank>(hosts);
  return {.first = index * each + std::min(index, larger), .count = each + (index < larger)};
}

}  // namespace halyard
