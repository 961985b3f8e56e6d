#include "checkpoint/twins.h"

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/digest.h"
#include "base/function_ref.h"

namespace halyard::checkpoint {
namespace {

struct Census {
  struct Object {
    std::optional<KeptMemory::Outline> outline;
    uint64_t kind = 0;  // from its first restore
  };
  using Objects = std::map<uint32_t, std::shared_ptr<Object>>;  // by position
  struct Family {
    uint32_t made = 0;
    uint32_t destroyed = 0;
    std::map<uint64_t, uint16_t> made_by_shape;
    Objects living;
    bool had_unused = false;  // some object was destroyed before any restore had shown its kind

    Objects select(FunctionRef<bool(const Object&)> is_wanted) const {
      Objects wanted = living;
      std::erase_if(wanted, [&](const auto& each) { return !is_wanted(*each.second); });
      return wanted;
    }
    // With the places of the twins, since one may have changed places with an object that is none. It is never 0.
    uint32_t history(const Objects& twins) const {
      uint64_t sum = mix(made, destroyed);
      for (const auto& [position, object] : twins) sum = mix(sum, position);
      return static_cast<uint32_t>(sum) | 1;
    }
  };
  // As things stood when the first of a kind was restored.
  struct Opening {
    Objects possible_twins;  // that first included
    uint32_t history = 0;
    uint32_t first = 0;
    bool had_unused = false;

    uint32_t count(uint64_t kind) const {
      return std::ranges::count(possible_twins, kind, [](const auto& each) { return each.second->kind; });
    }
  };
  struct Kind {
    Opening opening;
    uint32_t history_at_last = 0;  // of the family, when the latest of this kind was first restored
    uint32_t restored = 0;
    uint32_t next_number = 0;
  };

  std::mutex mutex;
  std::map<uint64_t, Family> families;
  std::map<uint64_t, Kind> kinds;
};

// It is never destroyed, since a program may finalize in an exit handler.
Census& census() {
  static auto* const one = new Census;
  return *one;
}

}  // namespace

Twins::Twins(uint64_t family) : family_(family) {
  const std::lock_guard lock(census().mutex);
  Census::Family& all = census().families[family];
  all.living.try_emplace(all.made, std::make_shared<Census::Object>());
  position_ = all.made++;
}

Twins::~Twins() {
  const std::lock_guard lock(census().mutex);
  Census::Family& all = census().families.at(family_);
  ++all.destroyed;
  all.had_unused |= kind_ == 0;
  all.living.erase(position_);
}

void Twins::set_shape(uint64_t shape) {
  const std::lock_guard lock(census().mutex);
  if (!position_in_shape_) position_in_shape_ = census().families.at(family_).made_by_shape[shape]++;
}

void Twins::note_memory(const KeptMemory& memory) const {
  const std::lock_guard lock(census().mutex);
  census().families.at(family_).living.at(position_)->outline = memory.outline();
}

void Twins::set_kind(uint64_t kind, const KeptMemory& memory) {
  if (kind_ != 0) return;
  const std::lock_guard lock(census().mutex);
  Census::Family& family = census().families.at(family_);
  Census::Kind& all = census().kinds[kind];
  Census::Object& self = *family.living.at(position_);
  const auto is_twin = [&](const Census::Object& each) { return &each == &self || each.kind == kind; };
  if (all.restored == 0) {
    Census::Objects possible_twins = family.select([&](const Census::Object& each) {
      return is_twin(each) || (each.kind == 0 && (!each.outline || memory.begins_as(*each.outline)));
    });
    const uint32_t history = family.history(possible_twins);
    all.opening = {std::move(possible_twins), history, position_, family.had_unused};
  }
  all.history_at_last = family.history(family.select(is_twin));  // the last step that can run out of memory
  self.kind = kind_ = kind;
  proposed_number_ = all.next_number++;
  ++all.restored;
}

void Twins::keep_number(uint32_t number) const {
  const std::lock_guard lock(census().mutex);
  uint32_t& next = census().kinds.at(kind_).next_number;
  next = std::max(next, number + 1);
}

BirthOrder Twins::birth_order() const {
  const std::lock_guard lock(census().mutex);
  const Census::Kind& all = census().kinds.at(kind_);
  const Census::Opening& opening = all.opening;
  const uint32_t proved = opening.count(kind_);
  using enum BirthOrder::HasTwins;
  const bool may_have_twins = opening.had_unused || opening.count(0) > 0;
  return {.position = position_,
          .history = all.history_at_last,
          .opening = proved == all.restored ? opening.history : 0,
          .first = proved == opening.possible_twins.size() ? BirthOrder::kAny : opening.first,
          .position_in_shape = position_in_shape_.value_or(0),
          .has_twins = all.restored > 1 ? kYes
                       : may_have_twins ? kPerhaps
                                        : kNo};
}

// Only this process's opening counts. Objects that are made later prove nothing, since a replacement that has skipped
// some work comes to the same count with an object for other work.
Twins::Match Twins::matches(const BirthOrder& order) const {
  const std::lock_guard lock(census().mutex);
  const Census::Opening& opening = census().kinds.at(kind_).opening;
  const auto if_at = [&](uint32_t position) { return position == position_ ? Match::kYes : Match::kNo; };
  if (order.has_twins == BirthOrder::HasTwins::kNo) return if_at(opening.first);
  const bool is_same_opening = order.opening == opening.history;
  // If some possible twins were none, another first may mean that the twins have changed places with those.
  const bool is_same_first = order.first == BirthOrder::kAny || order.first == opening.first;
  const bool are_positions_same = order.has_twins == BirthOrder::HasTwins::kPerhaps
                                      ? is_same_opening || order.position == opening.first
                                      : order.history == opening.history || (is_same_opening && is_same_first);
  const bool do_counts_agree =
      !position_in_shape_ || (order.position == position_) == (order.position_in_shape == position_in_shape_);
  return are_positions_same && do_counts_agree ? if_at(order.position) : Match::kUnknown;
}

}  // namespace halyard::checkpoint
