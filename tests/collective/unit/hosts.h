#pragma once

#include <vector>

#include "base/ids.h"

namespace halyard {

// Each member's host, when the members are dealt out in runs that are as even as can be.
inline std::vector<HostIndex> spread_over(size_t members, size_t hosts) {
  std::vector<HostIndex> host_of(members);
  for (size_t member = 0; member < members; ++member) host_of[member] = member * hosts / members;
  return host_of;
}

}  // namespace halyard
