// What the user has rejected with --resume-step stays rejected, even if the chosen branch can no longer be restored.
#pragma once

#include <algorithm>

#include "archive/rule.h"

namespace halyard::archive {

// Whether the latest choice among `committed`, which need not be whole, has left `label` behind. A job's own saves
// stand, and so does a new choice.
inline bool is_rejected(const Label& label, std::span<const Label> committed, const Wish& wish) {
  if (committed.empty() || wish.has_step || (label.job == wish.job && wish.job != 0)) return false;
  const uint64_t latest = std::ranges::max_element(committed, {}, &Label::choice)->choice;
  const auto continues = [&](const Label& each) { return each.choice == latest && is_ancestor(label, each); };
  return label.choice < latest && std::ranges::none_of(committed, continues);
}

}  // namespace halyard::archive
