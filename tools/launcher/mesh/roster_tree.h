// In a large job a few founders, the *heads*, pass the roster on to the rest. There is only one such level, since each
// needs new routes. The hub serves the heads first, and then whoever has not hung up, so a lost head needs no timeout.
// journal/ten-thousand-hosts.md has the reasons.
#pragma once

#include <cmath>
#include <vector>

#include "base/ids.h"

namespace halyard::launcher::mesh {

class RosterTree {
 public:
  // Up to this size the hub alone takes under a second, and a new route might take longer.
  static constexpr HostIndex kMostWithoutHeads = 1024;

  explicit RosterTree(HostIndex hosts, HostIndex most_without_heads = kMostWithoutHeads)
      : hosts_(hosts), heads_(hosts > most_without_heads ? static_cast<HostIndex>(std::sqrt(hosts)) : 0) {}

  bool has_heads() const { return heads_ > 0; }
  // They are the last hosts, since the first tend to serve the hubs.
  bool is_head(HostIndex index) const { return index < hosts_ && index >= hosts_ - heads_; }
  std::vector<HostIndex> served_by(HostIndex index) const {
    std::vector<HostIndex> served;
    if (!is_head(index)) return served;
    for (HostIndex each = hosts_ - 1 - index; each < hosts_ - heads_; each += heads_) served.push_back(each);
    return served;
  }

 private:
  HostIndex hosts_;
  HostIndex heads_;
};

}  // namespace halyard::launcher::mesh
