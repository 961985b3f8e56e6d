#include "files/standing.h"

#include <fmt/format.h>

#include <algorithm>

#include "archive/rejection.h"
#include "files/old_label.h"

namespace halyard::files {
namespace {

bool have_one_command(const Found& one, const Found& other) {
  const bool are_known = one.command.is_known() && other.command.is_known();
  return one.owner == other.owner &&
         (are_known ? one.outer == other.outer && !difference(other.command, one.command) : one.words == other.words);
}

// A job may be unable to take what another number of members has saved, unless it descends from such a one. It never
// takes a smaller group's from a job of another size.
bool could_replace(const Found& one, const Found& other) {
  const bool has_one_start = one.label.value().work == other.label.value().work;
  if (other.members == 0) return has_one_start;  // only its label is left
  if (one.inputs != 0 && other.inputs != 0 && one.inputs != other.inputs) return false;
  if (one.job_ranks != other.job_ranks) return false;
  return have_one_command(one, other) && (one.members == other.members || has_one_start);
}

// Whether `winner` can be restored, and the user has chosen it, or it surely holds more work.
bool makes_needless(const Found& winner, const Found& other) {
  const archive::Label &won = winner.label.value(), &lost = other.label.value();
  if (!could_replace(winner, other) || winner.needs_other_disks) return false;
  return won.choice > lost.choice || won.work == lost.work || !has_guessed_start(won);
}

// One of which only the label is left may be any command's.
bool is_rejected_among(const Found& own, std::span<const Found> all) {
  std::vector<archive::Label> committed;
  for (const Found& each : all)
    if (each.label && each.was_committed && (each.members == 0 || have_one_command(each, own)))
      committed.push_back(*each.label);
  return is_rejected(own.label.value(), committed, {});
}

}  // namespace

std::string Standing::text() const {
  if (kind == kAbandoned) return fmt::format("on an abandoned branch, which ends at step {}", end_of_branch);
  if (kind == kBehind) return fmt::format("on another branch, which ends at step {} and may be needed", end_of_branch);
  if (kind == kRejected) return "on a branch that --resume-step has left, so a job takes it only if you choose it";
  return kind == kTaken ? "a job takes this one" : kind == kAncestor ? "an ancestor" : "not usable as it is";
}

std::vector<Standing> standings_of(std::span<const Found> found) {
  std::vector<archive::Label> labels;
  std::vector<size_t> places;
  std::vector<Standing> all;
  for (size_t index = 0; index < found.size(); ++index) {
    if (found[index].is_note) continue;
    if (const std::optional<archive::Label>& label = found[index].label)
      labels.push_back(*label), places.push_back(index);
    else
      all.push_back({index});
  }
  const std::vector<size_t> order = archive::choose(labels);
  std::vector<size_t> taken;
  for (const size_t each : order) {
    const Found& own = found[places[each]];
    const auto descends = [&](size_t other) { return is_ancestor(labels[each], labels[other]); };
    const auto has_later_choice = [&](size_t other) { return labels[other].choice > labels[each].choice; };
    const auto tip = std::ranges::find_if(order, descends);
    Standing standing{places[each], Standing::kUnusable, labels[tip == order.end() ? each : *tip].step};
    if (std::ranges::any_of(taken, descends))
      standing.kind = Standing::kAncestor;
    else if (is_rejected_among(own, found) && std::ranges::none_of(taken, has_later_choice))
      standing.kind = Standing::kRejected;
    else if (std::ranges::any_of(taken, [&](size_t other) { return makes_needless(found[places[other]], own); }))
      standing.kind = Standing::kAbandoned;
    else if (std::ranges::any_of(taken, [&](size_t other) { return could_replace(found[places[other]], own); }))
      standing.kind = Standing::kBehind;
    else if (own.is_usable)
      standing.kind = Standing::kTaken, taken.push_back(each);
    all.push_back(standing);
  }
  return all;
}

}  // namespace halyard::files
