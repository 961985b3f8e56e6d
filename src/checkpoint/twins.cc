#include "checkpoint/twins.h"

#include <algorithm>
#include <map>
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
  struct Family {
    uint32_t made = 0;
    uint32_t destroyed = 0;
    std::map<uint32_t, Object> living;  // by position

    // With the places of the twins, since one may have changed places with an object that is none.
    uint32_t history(FunctionRef<bool(const Object&)> is_twin) const {
      uint64_t sum = mix(made, destroyed);
      for (const auto& [position, object] : living)
        if (is_twin(object)) sum = mix(sum, position);
      return static_cast<uint32_t>(sum);
    }
  };
  struct Kind {
    uint32_t history_at_first = 0;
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
  all.living.try_emplace(all.made);
  position_ = all.made++;
}

Twins::~Twins() {
  const std::lock_guard lock(census().mutex);
  Census::Family& all = census().families.at(family_);
  ++all.destroyed;
  all.living.erase(position_);
}

void Twins::note_memory(const KeptMemory& memory) const {
  const std::lock_guard lock(census().mutex);
  census().families.at(family_).living.at(position_).outline = memory.outline();
}

void Twins::set_kind(uint64_t kind, const KeptMemory& memory) {
  if (kind_ != 0) return;
  const std::lock_guard lock(census().mutex);
  Census::Family& family = census().families.at(family_);
  Census::Kind& all = census().kinds[kind];
  family.living.at(position_).kind = kind;
  if (all.restored == 0)
    all.history_at_first =
        family.history([&](const Census::Object& each) { return !each.outline || memory.begins_as(*each.outline); });
  kind_ = kind;
  proposed_number_ = all.next_number++;
  is_first_of_kind_ = all.restored++ == 0;
  history_at_first_ = all.history_at_first;
  all.history_at_last = family.history([&](const Census::Object& each) { return each.kind == kind; });
}

void Twins::keep_number(uint32_t number) const {
  const std::lock_guard lock(census().mutex);
  uint32_t& next = census().kinds.at(kind_).next_number;
  next = std::max(next, number + 1);
}

BirthOrder Twins::birth_order() const {
  const std::lock_guard lock(census().mutex);
  const Census::Kind& all = census().kinds.at(kind_);
  return {position_, all.history_at_last, all.restored};
}

// Objects that are made after the first twin's restore prove nothing. A replacement that has skipped some work comes to
// the same count later, with an object for other work.
Twins::Match Twins::matches(const BirthOrder& order) const {
  if (order.of_its_kind == 1) return is_first_of_kind_ ? Match::kYes : Match::kNo;
  if (order.history != history_at_first_) return Match::kUnknown;
  return order.position == position_ ? Match::kYes : Match::kNo;
}

}  // namespace halyard::checkpoint
