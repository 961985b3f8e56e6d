#include "archive/rule.h"

#include <algorithm>
#include <numeric>

namespace halyard::archive {
namespace {

auto merit_between_branches(const Label& label) {
  return std::tie(label.choice, label.distance, label.point.count, label.point.timeline);
}

// Merit never falls from an ancestor to its descendant, unless an upgrade has had to guess the distances.
std::vector<size_t> best_first(std::span<const Label> labels) {
  std::vector<size_t> order(labels.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t each) { return merit_between_branches(labels[each]); });
  for (auto place = order.begin(); place != order.end(); ++place) {
    // There is one, since none with the highest count has a descendant.
    const auto tip = std::find_if(place, order.end(), [&](size_t each) {
      return std::none_of(place, order.end(), [&](size_t other) { return is_ancestor(labels[each], labels[other]); });
    });
    std::rotate(place, tip, tip + 1);
  }
  return order;
}

enum class Fit { kOwnSave, kChosenStep, kAfterTheSameChoice, kAny, kAskedStep, kAfterTheSameAsk, kNone };

Fit fit_of(const Label& label, const Wish& wish) {
  if (label.job == wish.job && wish.job != 0) return Fit::kOwnSave;
  const auto has_gone_on_from = [&](uint64_t step) { return label.choice != 0 && label.chosen_step == step; };
  if (precedes_ask(label, wish)) {
    if (label.step == wish.asked_step && wish.least_choice <= wish.asked_at) return Fit::kAskedStep;
    // A job that is requeued asks again for what it has done.
    return has_gone_on_from(wish.asked_step) && label.choice >= wish.least_choice ? Fit::kAfterTheSameAsk : Fit::kNone;
  }
  if (!wish.has_step) return label.choice >= wish.least_choice ? Fit::kAny : Fit::kNone;
  if (label.step == wish.step) return Fit::kChosenStep;
  return has_gone_on_from(wish.step) ? Fit::kAfterTheSameChoice : Fit::kNone;
}

}  // namespace

// Only dates can tell whether work has begun after an ask that was on a disk which it never had.
bool precedes_ask(const Label& label, const Wish& wish) {
  const bool is_later_work = !wish.is_asked_in_directory && began_after(label, wish.asked_at);
  const bool is_own = label.job == wish.job && wish.job != 0;
  return label.choice < wish.asked_at && !is_later_work && !is_own;
}

std::vector<size_t> choose(std::span<const Label> labels, const Wish& wish) {
  const auto fit = [&](size_t each) { return fit_of(labels[each], wish); };
  std::vector<size_t> order = best_first(labels);
  std::erase_if(order, [&](size_t each) { return fit(each) == Fit::kNone; });
  std::ranges::stable_sort(order, {}, fit);
  return order;
}

bool beats(const Label& one, const Label& other) {
  return is_ancestor(other, one) ||
         (!is_ancestor(one, other) && merit_between_branches(one) > merit_between_branches(other));
}

std::optional<size_t> passed_over(std::span<const Label> labels, const Label& chosen) {
  for (const size_t each : best_first(labels))
    if (labels[each].point != chosen.point && !is_ancestor(labels[each], chosen)) return each;
  return std::nullopt;
}

std::vector<Fate> retain(std::span<const Label> held, const Label& latest) {
  uint64_t nearest = 0;
  for (const Label& each : held)
    if (is_ancestor(each, latest)) nearest = std::max(nearest, each.point.count);
  std::vector<Fate> fates;
  for (const Label& each : held) {
    if (is_ancestor(each, latest))
      fates.push_back(each.point.count == nearest ? Fate::kFallback : Fate::kSuperseded);
    else
      fates.push_back(each.point == latest.point ? Fate::kLatest : Fate::kOtherBranch);
  }
  return fates;
}

}  // namespace halyard::archive
