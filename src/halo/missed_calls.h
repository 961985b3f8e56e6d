// How many calls a member has refused and not repeated. It knows only bounds, since some next calls could be either.
#pragma once

#include <cstdint>

namespace halyard {

struct MissedCalls {
  uint32_t least = 0;
  uint32_t most = 0;
};

}  // namespace halyard
