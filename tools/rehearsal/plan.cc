#include "rehearsal/plan.h"

#include <algorithm>

namespace halyard::rehearsal {
namespace {

struct Choice {
  int64_t began = 0;
  uint64_t object = 0;
  std::optional<archive::Moment> odd, even, end, last{};
};

// By the middle a wave has spread, and half the steps are left for a difference to show. The first step will not do,
// since the set-up makes its state again. Nor will the last call, since the kill comes at a later one.
std::optional<archive::Moment> middle_step(const archive::Notes& notes, uint64_t parity) {
  std::vector<archive::Moment> steps;
  for (const archive::Notes::Row& row : notes.rows)
    if (row.moment != notes.rows.front().moment && row.moment != notes.rows.back().moment && !row.moment.is_end &&
        row.moment.step % 2 == parity)
      steps.push_back(row.moment);
  return steps.empty() ? std::nullopt : std::optional(steps[(steps.size() - 1) / 2]);
}

// A loop by hand has no end at which to stop, and may make too few calls to have a middle. Its first save may well
// follow some steps, and a restart after its last shows what the results lack.
void complete_for_few_calls(Choice& choice, archive::Moment first, archive::Moment last) {
  if (choice.end || (choice.odd && choice.even)) return;
  std::optional<archive::Moment>& stop = first.step % 2 == 1 ? choice.odd : choice.even;
  if (!stop && first != last && first.step != 0) stop = first;
  choice.end = last;
}

std::optional<Choice> choose(const archive::RehearsalFolder& folder, uint64_t object) {
  archive::Notes whole;
  for (const archive::Notes& notes : folder.notes(object, folder.ranks(object).at(0)))
    whole.rows.insert(whole.rows.end(), notes.rows.begin(), notes.rows.end());
  if (whole.rows.empty()) return std::nullopt;
  const archive::Moment last = whole.rows.back().moment;
  Choice choice{whole.rows.front().time, object, middle_step(whole, 1), middle_step(whole, 0),
                last.is_end ? std::optional(last) : std::nullopt};
  for (const archive::Notes::Row& row : whole.rows)
    if (!row.moment.is_end) choice.last = row.moment;
  complete_for_few_calls(choice, whole.rows.front().moment, last);
  return choice;
}

}  // namespace

Plan make_plan(const archive::RehearsalFolder& undisturbed) {
  std::vector<Choice> choices;
  for (const uint64_t object : undisturbed.objects())
    if (const std::optional<Choice> choice = choose(undisturbed, object)) choices.push_back(*choice);
  std::ranges::sort(choices, {}, &Choice::began);
  Plan plan{.loops = choices.size()};
  if (choices.size() > kMostLoopsStopped)
    choices.erase(choices.begin() + kMostLoopsStopped / 2, choices.end() - kMostLoopsStopped / 2);
  for (const Choice& choice : choices) {
    if (choice.odd) plan.at_odd_steps[choice.object] = *choice.odd;
    if (choice.even) plan.at_even_steps[choice.object] = *choice.even;
    if (choice.end) plan.after_loops[choice.object] = *choice.end;
    if (choice.last) plan.last_steps[choice.object] = *choice.last;
  }
  for (const Stops* stops : {&plan.at_odd_steps, &plan.at_even_steps, &plan.after_loops})
    plan.pauses.insert(stops->begin(), stops->end());
  return plan;
}

}  // namespace halyard::rehearsal
