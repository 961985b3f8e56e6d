#include "checkpoint/symmetric_levels.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <set>

#include "base/digest.h"

namespace halyard::checkpoint {
namespace {

struct AllLevels {
  std::mutex mutex;
  std::set<SymmetricLevels*> objects;
};

// Never destroyed, since an exit handler may still make calls.
AllLevels& all_levels() {
  static AllLevels& all = *new AllLevels;
  return all;
}

std::byte* array_behind(const void* pointer) {
  std::byte* array = nullptr;
  std::memcpy(&array, pointer, sizeof array);
  return array;
}

}  // namespace

SymmetricLevels::~SymmetricLevels() {
  if (levels_.empty()) return;
  const std::lock_guard lock(all_levels().mutex);
  all_levels().objects.erase(this);
  count_watchers();
}

void SymmetricLevels::add(const Regions& regions, const void* pointer, size_t bytes) {
  std::byte* array = array_behind(pointer);
  const std::optional<Address> place = regions.find(array, bytes);
  if (bytes == 0 || !place || place->region() == Address::kArena) return;
  const std::lock_guard lock(all_levels().mutex);
  levels_.push_back({pointer, {array, bytes}});
  all_levels().objects.insert(this);
  count_watchers();
}

SymmetricLevels::Report SymmetricLevels::report(const Regions& regions) const {
  if (levels_.empty()) return {};
  // Members may follow different arrays, and agree as long as none has moved its pointers.
  uint64_t moves = 0;
  for (const Level& level : levels_) {
    const std::byte* array = array_behind(level.pointer);
    if (array == level.first_array.data()) continue;
    const auto place = [&](const std::byte* memory) { return regions.find(memory, 1).value_or(Address{}).bits(); };
    moves += mix(place(level.first_array.data()), place(array));
  }
  const std::lock_guard lock(all_levels().mutex);
  return {Unanimous(moves), are_named_, !is_permutation()};
}

// If not, an array that no followed pointer has now may be held by another variable.
bool SymmetricLevels::is_permutation() const {
  std::multiset<const std::byte*> first;
  std::multiset<const std::byte*> present;
  for (const Level& level : levels_)
    first.insert(level.first_array.data()), present.insert(array_behind(level.pointer));
  return first == present;
}

void SymmetricLevels::align(const Report& merged) {
  if (levels_.empty()) return;
  const std::lock_guard lock(all_levels().mutex);
  are_named_ |= merged.are_named != 0;
  differ_ = !merged.places.holds();
  if (differ_ && merged.are_named && !merged.cannot_go_back) {
    for (const Level& level : levels_) {
      // A pointer that the program has changed is no constant.
      if (std::byte* array = level.first_array.data(); array_behind(level.pointer) != array)
        std::memcpy(const_cast<void*>(level.pointer), &array, sizeof array);
    }
    differ_ = false;
  }
  count_watchers();
}

void SymmetricLevels::note_named_slowly(const std::byte* memory, size_t bytes) {
  const auto is_named = [&](const Level& level) {
    return std::less()(memory, std::to_address(level.first_array.end())) &&
           std::less()(level.first_array.data(), memory + bytes);
  };
  const std::lock_guard lock(all_levels().mutex);
  for (SymmetricLevels* object : all_levels().objects) {
    if (std::ranges::none_of(object->levels_, is_named)) continue;
    object->are_named_ = true;
    if (object->differ_)
      fail(HALYARD_MISMATCH,
           "since the restore, the symmetric array at {} is another time level at other members; give every level "
           "that swaps to halyard_checkpoint_add_pointer, or choose the levels by the step's number",
           static_cast<const void*>(memory));
    count_watchers();
  }
}

void SymmetricLevels::count_watchers() {
  const auto watches = [](const SymmetricLevels* object) { return object->differ_ || !object->are_named_; };
  watchers_.store(std::ranges::count_if(all_levels().objects, watches), std::memory_order_relaxed);
}

}  // namespace halyard::checkpoint
