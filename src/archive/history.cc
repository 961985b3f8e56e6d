#include "archive/history.h"

#include <algorithm>

#include "archive/rejection.h"
#include "archive/sealed_block.h"
#include "base/assert.h"

namespace halyard::archive {
namespace {

using enum Held::Standing;

// Some of a history's labels, in the form that the rule takes.
struct Selection {
  Selection(const std::vector<Held>& all, const std::optional<Label>& first, auto is_wanted) {
    if (first) labels.push_back(*first), held.push_back(nullptr);
    for (const Held& each : all)
      if (each.label && is_wanted(each)) labels.push_back(*each.label), held.push_back(&each);
  }

  const Held* preferred(const Wish& wish) const {
    const std::vector<size_t> order = choose(labels, wish);
    return order.empty() ? nullptr : held[order[0]];
  }

  std::vector<Label> labels;
  std::vector<const Held*> held;
};

}  // namespace

Bytes History::encode() const {
  BlockWriter writer;
  writer.put(uint64_t{held_.size()});
  for (const auto& [id, standing, label] : held_) {
    put_id(writer, id);
    writer.put(standing);
    writer.put(uint64_t{label.has_value()});
    if (label) put_label(writer, *label);
  }
  writer.put(uint64_t{noted_choice_.has_value()});
  if (noted_choice_) put_label(writer, *noted_choice_);
  return std::move(writer).seal({}, 1);
}

History History::decode(ByteView bytes) {
  ValueReader reader(bytes.subspan(sizeof(BlockHead)));
  std::vector<Held> held(reader.get<uint64_t>());
  for (Held& each : held)
    each = {get_id(reader), reader.get<Held::Standing>(), reader.get<uint64_t>() ? get_label(reader) : std::nullopt};
  std::optional<Label> noted_choice = reader.get<uint64_t>() ? get_label(reader) : std::nullopt;
  HALYARD_ASSERT(!reader.has_overrun());
  return History(std::move(held), std::move(noted_choice));
}

bool History::has(const CheckpointId& id) const { return std::ranges::count(held_, id, &Held::id) > 0; }

uint64_t History::highest_count() const {
  uint64_t count = 0;
  for (const Held& each : held_) count = std::max(count, each.label ? each.label->point.count : each.id.count);
  return count;
}

uint64_t History::highest_choice() const {
  uint64_t choice = noted_choice_ ? noted_choice_->choice : 0;
  for (const Held& each : held_) choice = std::max(choice, each.label ? each.label->choice : 0);
  return choice;
}

const Held* History::best(const Wish& wish, const Rival& rival) const {
  const bool wants_copy = rival.label && !rival.is_whole && has_copy_of(*rival.label);
  std::optional<Label> first;
  if (!wants_copy) first = rival.label;
  Selection known(held_, first, [](const Held& each) { return each.standing == kUsable || each.standing == kDamaged; });
  if (noted_choice_) known.labels.push_back(*noted_choice_);
  known.labels.insert(known.labels.end(), rival.committed.begin(), rival.committed.end());
  if (first && is_rejected(*first, known.labels, wish)) first.reset();
  const auto is_wanted = [&](const Held& each) {
    return each.standing == kUsable && !is_rejected(*each.label, known.labels, wish);
  };
  return Selection(held_, first, is_wanted).preferred(wish);
}

const Held* History::best_if_nothing_were_rejected(const Wish& wish) const {
  return Selection(held_, std::nullopt, [](const Held& each) { return each.standing == kUsable; }).preferred(wish);
}

bool History::has_copy_of(const Label& label) const {
  return std::ranges::any_of(held_, [&](const Held& each) {
    return each.standing == kUsable && each.label && each.label->point == label.point;
  });
}

// Without a label only the counts can tell, and only that this job has gone on beyond it.
const Held* History::missed(const std::optional<Label>& chosen, const Wish& wish) const {
  const auto is_damaged = [](const Held& each) { return each.standing == kDamaged; };
  if (const Held* further = Selection(held_, chosen, is_damaged).preferred(wish)) return further;
  const bool is_left_now = wish.leaves_earlier_jobs() && wish.least_choice > highest_choice();
  const uint64_t left = least_choice_after(noted_choice_) != 0 && !wish.has_step ? noted_choice_->point.count : 0;
  const auto unknown = std::ranges::find_if(held_, [&](const Held& each) {
    if (is_left_now || (left != 0 && each.id.count <= left)) return false;
    return !each.label && (!chosen || chosen->job != wish.job || each.id.count > chosen->point.count);
  });
  return unknown == held_.end() ? nullptr : &*unknown;
}

const Held* History::passed_over(const Label& chosen, const Held* except) const {
  const Selection rest(held_, std::nullopt, [&](const Held& each) { return &each != except; });
  const std::optional<size_t> index = archive::passed_over(rest.labels, chosen);
  return index ? rest.held[*index] : nullptr;
}

std::vector<Held> History::with_fate(Fate fate, const Label& latest) const {
  const Selection all(held_, std::nullopt, [](const Held&) { return true; });
  const std::vector<Fate> fates = retain(all.labels, latest);
  std::vector<Held> found;
  for (size_t index = 0; index < fates.size(); ++index)
    if (fates[index] == fate) found.push_back(*all.held[index]);
  return found;
}

const Held* History::nearest_ancestor_of(const Label& next) const {
  const auto is_wanted = [&](const Held& each) { return each.standing == kUsable && is_ancestor(*each.label, next); };
  return Selection(held_, std::nullopt, is_wanted).preferred({});
}

bool History::has_fallback_for(const Label& next) const {
  const Held* latest = nearest_ancestor_of(next);
  return latest && latest->label && !with_fate(Fate::kFallback, *latest->label).empty();
}

// An ancestry is short, and must still name both of the directory's checkpoints when their turn comes to be removed.
bool History::is_due(const Label& next, uint64_t interval) const {
  const Held* latest = interval == 0 ? nullptr : nearest_ancestor_of(next);
  if (!latest || !latest->label) return true;
  Label recent = next;
  recent.ancestry.resize(std::min(recent.ancestry.size(), kMostTimelines / 4));
  return next.distance / interval != latest->label->distance / interval || !is_ancestor(*latest->label, recent);
}

void History::add(const CheckpointId& id, const Label& label) { held_.insert(held_.begin(), {id, kUsable, label}); }

void History::remove(const CheckpointId& id) {
  std::erase_if(held_, [&](const Held& each) { return each.id == id; });
}

void History::note_damage(const CheckpointId& id) {
  for (Held& each : held_)
    if (each.id == id) each.standing = kDamaged;
}

}  // namespace halyard::archive
