#include "archive/resumption.h"

#include <algorithm>

#include "archive/rejection.h"
#include "base/assert.h"
#include "base/error.h"

namespace halyard::archive {
namespace {

bool holds_work_of(const Label& chosen, const Label& other) {
  return other.point == chosen.point || is_ancestor(other, chosen) || other.distance == 0 ||
         is_upgraded_copy(other, chosen);
}

class Resumer {
 public:
  Resumer(const Quest& quest, const Places& places)
      : quest_(quest), places_(places), history_(places.history ? *places.history : nothing_) {}

  std::optional<Resumption> run() && {
    if (!find()) return std::nullopt;
    if (result_.label)
      refuse_if_rejected(*result_.label), warn_of_damage(*result_.label), warn_of_branches(*result_.label);
    else
      explain_absence();
    begin_timeline();
    return std::move(result_);
  }

 private:
  void take_offer(const Offer& offer);
  bool find();
  bool read_directory(const Rival& rival);
  std::vector<Label> known_to_hosts() const;
  std::vector<Label> committed() const;
  std::string describe_rejection(const Label& left) const;
  void refuse_if_rejected(const Label& chosen) const;
  void explain_absence();
  void warn_of_damage(const Label& chosen);
  void warn_of_branches(const Label& chosen);
  void begin_timeline();
  bool is_asked_step(const Label& label) const { return precedes_ask(label, wish_) && label.step == wish_.asked_step; }

  const Quest& quest_;
  const Wish& wish_ = quest_.wish;
  const Places& places_;
  const History nothing_{};
  const History& history_;
  Offer offer_;
  Resumption result_;
};

bool Resumer::read_directory(const Rival& rival) {
  if (rival.label ? !history_.best(wish_, rival) : history_.held().empty()) return false;
  result_.label = places_.read_directory(rival);
  return result_.is_from_directory = result_.label.has_value();
}

// A checkpoint that a store has taken up already is offered whatever the wish.
void Resumer::take_offer(const Offer& offer) {
  offer_ = offer;
  if (offer.label && choose({&*offer.label, 1}, wish_).empty())
    offer_ = {.count = offer.count, .passed_over = offer.label};
}

bool Resumer::find() {
  take_offer(places_.offer);
  // The hosts need not be waited for, if the directory has as much as they have lost.
  if (offer_.kind == Offer::Kind::kLost && !quest_.directory.empty()) {
    if (offer_.label ? read_directory({offer_.label, false, known_to_hosts()})
                     : history_.highest_count() >= offer_.count && read_directory({.committed = known_to_hosts()}))
      return true;
    const std::optional<Offer> late = places_.await_hosts();
    if (!late) return false;
    take_offer(*late);
  }
  const bool is_whole = offer_.kind == Offer::Kind::kWhole;
  HALYARD_ASSERT(!is_whole || offer_.label);
  Rival rival{.committed = known_to_hosts()};
  if (is_whole) rival.label = offer_.label;
  const Held* best = history_.best(wish_, rival);
  const bool is_copy = rival.label && best && is_upgraded_copy(best->label.value(), *rival.label);
  if (!is_copy && read_directory(rival)) return true;
  if (is_whole)
    result_.label = offer_.label;
  else if (history_.best(wish_))
    read_directory({});  // only the hosts know it to be rejected; if it is whole, the job is refused for it
  return true;
}

std::vector<Label> Resumer::known_to_hosts() const {
  std::vector<Label> labels;
  for (const std::optional<Label>& each : {offer_.label, offer_.passed_over})
    if (each) labels.push_back(*each);
  return labels;
}

// The labels of this command's checkpoints in both places, whole or not.
std::vector<Label> Resumer::committed() const {
  std::vector<Label> labels;
  for (const Held& each : history_.held())
    if (each.label && (each.standing == Held::Standing::kUsable || each.standing == Held::Standing::kDamaged))
      labels.push_back(*each.label);
  std::ranges::move(known_to_hosts(), std::back_inserter(labels));
  if (const std::optional<Label>& noted = history_.noted_choice()) labels.push_back(*noted);
  return labels;
}

std::string Resumer::describe_rejection(const Label& left) const {
  return fmt::format(
      "the branch of '{}' that --resume-step has chosen is missing or damaged, and step {} is of one that it has left; "
      "put the files back, or choose again with --resume-step",
      quest_.name, left.step);
}

// The hosts leave out what they know to be rejected, but the choice may be known only in the directory.
void Resumer::refuse_if_rejected(const Label& chosen) const {
  if (is_rejected(chosen, committed(), wish_)) throw Error(HALYARD_MISMATCH, describe_rejection(chosen));
}

// A chosen step that is missing gives no HALYARD_NO_CHECKPOINT, after which a program may well start afresh.
void Resumer::explain_absence() {
  if (const Held* missed = history_.missed(std::nullopt, wish_))
    result_.loss = fmt::format(
        "files of the checkpoint of step {} in {} are missing or damaged, and no earlier one is whole; 'halyard "
        "checkpoint verify' names them; put them back, or give another directory to start afresh",
        missed->id.step, quest_.directory);
  else if (offer_.kind == Offer::Kind::kLost)
    result_.loss = offer_.loss;
  else if (const Held* rejected = history_.best_if_nothing_were_rejected(wish_))
    result_.loss = describe_rejection(rejected->label.value());
  if (wish_.has_step)
    fail(HALYARD_MISMATCH, "--resume-step asks for step {} of '{}', but {}", wish_.step, quest_.name,
         result_.loss.value_or("there is no such checkpoint; 'halyard checkpoint list' shows the names and steps, and "
                               "NAME:STEP chooses another object's"));
  if (!result_.loss && wish_.least_choice <= wish_.asked_at &&
      std::ranges::any_of(committed(), [&](const Label& each) { return each.work != 0 && precedes_ask(each, wish_); }))
    fail(HALYARD_MISMATCH,
         "an earlier job had --resume-step {0}:{1}, and ended before it came to '{0}', which has no such checkpoint; "
         "choose again with --resume-step",
         quest_.name, wish_.asked_step);
  if (wish_.least_choice != 0 && !result_.loss && !quest_.is_inner && (offer_.passed_over || !history_.held().empty()))
    result_.warnings.push_back(
        fmt::format("'{0}' starts afresh, since --resume-step has taken a loop before it back, or --redo its task; its "
                    "files stay, and "
                    "--resume-step {0}:STEP resumes from them",
                    quest_.name));
}

void Resumer::warn_of_damage(const Label& chosen) {
  if (const Held* missed = history_.missed(chosen, wish_))
    result_.warnings.push_back(fmt::format(
        "files of the checkpoint of step {} in {} are missing or damaged, so the one of step {} is restored",
        missed->id.step, quest_.directory, chosen.step));
  if (offer_.kind != Offer::Kind::kLost) return;
  const std::optional<Label>& lost = offer_.label;
  if (lost && (lost->point == chosen.point || choose({{chosen, *lost}}, wish_).at(0) == 0)) return;
  result_.warnings.push_back(fmt::format("{}; going back to step {}, from the directory", offer_.loss, chosen.step));
}

// A job says so once, and not at each restart.
void Resumer::warn_of_branches(const Label& chosen) {
  if (!history_.held().empty() && history_.held().front().standing == Held::Standing::kIntruders)
    result_.warnings.push_back(
        fmt::format("another job has saved step {} of '{}' in {} while this one was restarting; this one takes the "
                    "directory back, and the two may have written the same output files",
                    history_.held().front().id.step, quest_.name, quest_.directory));
  if (chosen.job == wish_.job) return;
  const auto name = [&](std::string_view place, const std::optional<Label>& other) {
    if (!other || holds_work_of(chosen, *other)) return false;
    result_.warnings.push_back(
        fmt::format("{} also holds step {} of another job, which this one leaves as it resumes from step {}; "
                    "--resume-step chooses another, and 'halyard checkpoint remove' frees the room",
                    place, other->step, chosen.step));
    return true;
  };
  if (const Held* other = history_.passed_over(chosen, history_.missed(chosen, wish_)))
    name(quest_.directory, other->label);
  if (offer_.kind != Offer::Kind::kWhole || !name("--checkpoint-dir", offer_.label))
    name("--checkpoint-dir", offer_.passed_over);
  const auto is_twin = [&](const Held& each) {
    return each.label && each.standing == Held::Standing::kUsable &&
           is_on_other_branch_at_same_step(*each.label, chosen);
  };
  if (wish_.has_step && std::ranges::any_of(history_.held(), is_twin))
    result_.warnings.push_back(describe_two_of_a_step(quest_.directory, chosen.step));
  if (is_asked_step(chosen))
    result_.warnings.push_back(fmt::format(
        "'{}' goes back to step {}, which --resume-step has chosen in an earlier job that ended too soon to do so",
        quest_.name, chosen.step));
  if (wish_.has_step && chosen.step != wish_.step)
    result_.warnings.push_back(
        fmt::format("an earlier job has gone on from step {}, as --resume-step asks, so this one resumes from step {}",
                    wish_.step, chosen.step));
}

void Resumer::begin_timeline() {
  const uint64_t date = wish_.asked_at != 0 ? wish_.asked_at : wish_.own_choice;
  uint64_t highest_choice = std::max(history_.highest_choice(), wish_.least_choice == date ? 0 : wish_.least_choice);
  result_.highest_count = std::max(history_.highest_count(), offer_.count);
  for (const std::optional<Label>& each : {offer_.label, offer_.passed_over}) {
    if (!each) continue;
    highest_choice = std::max(highest_choice, each->choice);
    result_.highest_count = std::max(result_.highest_count, each->point.count);
  }
  const std::optional<Label>& label = result_.label;
  result_.timeline = label ? Timeline::after(*label, wish_.job, quest_.timeline)
                           : Timeline::afresh(wish_.job, quest_.timeline, quest_.clock);
  for (const Held& each : history_.held())
    if (label && !result_.is_from_directory && each.standing == Held::Standing::kUsable &&
        is_upgraded_copy(each.label.value(), *label))
      result_.timeline.follow_copy(each.label.value());
  const bool is_asked = label && is_asked_step(*label);
  result_.is_chosen_step = is_asked || (label && wish_.has_step && label->step == wish_.step);
  const bool is_choice = label && result_.is_chosen_step && label->job != wish_.job;
  if (is_choice)
    result_.timeline.follow_choice(std::max(highest_choice + 1, date != 0 ? date : quest_.clock), label->step);
  result_.timeline.carry_choice(wish_.least_choice);
  // It had nothing to go back to, and what it saves now is not to seem older than the ask.
  if (!label) result_.timeline.carry_choice(wish_.asked_at);
  // Work that takes the place of a damaged choice carries that choice on, or it would count as rejected.
  for (const Label& each : committed())
    if (!wish_.has_step && !is_asked && (!label || is_ancestor(*label, each)))
      result_.timeline.follow_choice(each.choice, each.chosen_step);
  if (!label) {
    result_.needs_note = places_.history && !result_.loss && wish_.least_choice > history_.highest_choice() &&
                         !(quest_.is_inner && history_.held().empty());
    return;
  }
  result_.continues_offer = offer_.label && (offer_.label->point == label->point || is_ancestor(*offer_.label, *label));
  result_.is_unwritten = is_choice || (!quest_.directory.empty() && !history_.has_copy_of(*label) &&
                                       (result_.is_chosen_step || history_.is_due(*label, quest_.directory_interval)));
}

}  // namespace

std::optional<Resumption> resume(const Quest& quest, const Places& places) { return Resumer(quest, places).run(); }

}  // namespace halyard::archive
