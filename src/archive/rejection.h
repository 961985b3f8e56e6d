// What the user has rejected with --resume-step stays rejected, even if the chosen branch can no longer be restored.
#pragma once

#include <algorithm>
#include <string>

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

// A choice outlasts its checkpoints in a *note*: an empty file, whose name is a short form of one of their labels.
constexpr std::string_view kChoicePrefix = "choice-";
// Nothing unless the user has chosen a step of this very object.
std::optional<std::string> note_of_choice(const Label& label);
// The result has no work, job or distance, and only the first of its ancestry.
std::optional<Label> latest_choice_among(std::span<const std::string> names);

}  // namespace halyard::archive
