// What the user has rejected with --resume-step stays rejected, even if the chosen branch can no longer be restored.
#pragma once

#include <algorithm>
#include <string>

#include "archive/rule.h"

namespace halyard::archive {

// Whether they are known to descend from one start. A note has no work, but it names a timeline that led to it.
bool have_one_start(const Label& label, const Label& chosen);

// Whether the latest choice among `committed`, which need not be whole, has left `label` behind. A job's own saves
// stand, and so does a new choice.
inline bool is_rejected(const Label& label, std::span<const Label> committed, const Wish& wish) {
  if (committed.empty() || wish.has_step || (label.job == wish.job && wish.job != 0)) return false;
  const Label& last_chosen = *std::ranges::max_element(committed, {}, &Label::choice);
  if (precedes_ask(last_chosen, wish)) return false;
  const uint64_t latest = last_chosen.choice;
  const auto continues = [&](const Label& each) { return each.choice == latest && is_ancestor(label, each); };
  const bool is_later_work = began_after(label, latest) && !have_one_start(label, last_chosen);
  return label.choice < latest && !is_later_work && std::ranges::none_of(committed, continues);
}

// --resume-step cannot tell two such apart, so the user is told which one it takes, and how to have the other.
inline bool is_on_other_branch_at_same_step(const Label& other, const Label& chosen) {
  return other.step == chosen.step && other.point != chosen.point && !is_ancestor(other, chosen) &&
         !is_ancestor(chosen, other);
}
std::string describe_two_of_a_step(std::string_view place, uint64_t step);

// A choice outlasts its checkpoints in a *note*: an empty file, whose name is a short form of one of their labels.
constexpr std::string_view kChoicePrefix = "choice-";
// Nothing unless the user has chosen a step of this very object.
std::optional<std::string> note_of_choice(const Label& label);
// For an object that starts afresh, since that choice has taken a loop before it back, or its whole task. What it has
// left has no count above `count`.
std::string note_of_fresh_start(uint64_t choice, uint64_t count);
// The result has no work, job or distance, and only the first of its ancestry.
std::optional<Label> latest_choice_among(std::span<const std::string> names);
// What a note adds to Wish::least_choice, for a job that may not meet the choice anywhere else.
inline uint64_t least_choice_after(const std::optional<Label>& noted) {
  return noted && noted->chosen_step == kStepOfAnotherObject ? noted->choice : 0;
}

}  // namespace halyard::archive
