// Where the ranks would run if an incarnation were opened now.
#pragma once

#include "launcher/planner/situation.h"

namespace halyard::launcher::record {

struct Layout {
  std::vector<Token> holders;  // of each index; kNoToken if its ranks are guests
  std::vector<Share> guests;
};

// A holder that stays keeps its index, spares take the others, and the ranks that are left go to the holders with the
// fewest. Shunned hosts are used only if there is no room without them. Returns nothing if there is none even then.
std::optional<Layout> lay_out(const Situation& situation);

}  // namespace halyard::launcher::record
