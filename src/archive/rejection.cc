#include "archive/rejection.h"

#include <fmt/format.h>

#include "archive/names.h"

namespace halyard::archive {

std::optional<std::string> note_of_choice(const Label& label) {
  if (label.choice == 0 || label.chosen_step == kStepOfAnotherObject) return std::nullopt;
  const Point parent = label.ancestry.empty() ? Point() : label.ancestry[0];
  return fmt::format("{}{:x}-{:x}-{:x}-{:x}-{:x}-{:x}-{:x}", kChoicePrefix, label.choice, label.chosen_step, label.step,
                     label.point.timeline, label.point.count, parent.timeline, parent.count);
}

std::optional<Label> latest_choice_among(std::span<const std::string> names) {
  std::optional<Label> latest;
  for (const std::string& name : names) {
    if (!name.starts_with(kChoicePrefix)) continue;
    const auto number = [&](size_t index) { return number_in(name, index, 16); };
    const Label label{.point = {number(4), number(5)},
                      .step = number(3),
                      .choice = number(1),
                      .chosen_step = number(2),
                      .ancestry = {{number(6), number(7)}}};
    if (note_of_choice(label) == name && (!latest || latest->choice < label.choice)) latest = label;
  }
  return latest;
}

}  // namespace halyard::archive
