#include "archive/rejection.h"

#include <fmt/format.h>

#include "archive/names.h"

namespace halyard::archive {
namespace {

std::string name_of_note(const Label& label) {
  const Point parent = label.ancestry.empty() ? Point() : label.ancestry[0];
  return fmt::format("{}{:x}-{:x}-{:x}-{:x}-{:x}-{:x}-{:x}", kChoicePrefix, label.choice, label.chosen_step, label.step,
                     label.point.timeline, label.point.count, parent.timeline, parent.count);
}

}  // namespace

bool have_one_start(const Label& label, const Label& chosen) {
  if (chosen.work != 0) return label.work == chosen.work;
  const auto led_to_it = [&](const Point& each) {
    return each.timeline != 0 && std::ranges::count(chosen.ancestry, each.timeline, &Point::timeline) != 0;
  };
  return led_to_it(label.point) || std::ranges::any_of(label.ancestry, led_to_it);
}

std::optional<std::string> note_of_choice(const Label& label) {
  if (label.choice == 0 || label.chosen_step == kStepOfAnotherObject) return std::nullopt;
  return name_of_note(label);
}

std::string describe_two_of_a_step(std::string_view place, uint64_t step) {
  return fmt::format(
      "{0} holds a step {1} on two branches, and --resume-step takes the one that was chosen last, or else went "
      "further; "
      "to have the other, first remove the rest with 'halyard checkpoint remove --step {1} --run RUN'",
      place, step);
}

std::string note_of_fresh_start(uint64_t choice, uint64_t count) {
  return name_of_note({.point = {0, count}, .choice = choice, .chosen_step = kStepOfAnotherObject, .ancestry = {}});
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
    if (name_of_note(label) == name && label.choice > (latest ? latest->choice : 0)) latest = label;
  }
  return latest;
}

}  // namespace halyard::archive
