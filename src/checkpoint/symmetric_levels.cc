#include "checkpoint/symmetric_levels.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <set>

#include "base/digest.h"

namespace halyard::checkpoint {
namespace {

struct Differing {
  std::mutex mutex;
  std::set<const SymmetricLevels*> objects;
};

// Never destroyed, since an exit handler may still make calls.
Differing& differing() {
  static Differing& all = *new Differing;
  return all;
}

std::byte* array_behind(const void* pointer) {
  std::byte* array = nullptr;
  std::memcpy(&array, pointer, sizeof array);
  return array;
}

}  // namespace

SymmetricLevels::~SymmetricLevels() {
  if (watchers_.load(std::memory_order_relaxed) != 0) set_differ(false);
}

void SymmetricLevels::add(const Regions& regions, const void* pointer, size_t bytes) {
  std::byte* array = array_behind(pointer);
  const std::optional<Address> place = regions.find(array, bytes);
  if (bytes != 0 && place && place->region() != Address::kArena) levels_.push_back({pointer, {array, bytes}});
}

SymmetricLevels::Report SymmetricLevels::report(const Regions& regions) const {
  if (levels_.empty()) return {};
  const auto place = [&](const std::byte* memory) { return regions.find(memory, 1).value_or(Address{}).bits(); };
  uint64_t places = 0;
  uint64_t moves = 0;
  for (const Level& level : levels_) {
    const std::byte* array = array_behind(level.pointer);
    places = mix(places, place(array));
    if (array != level.first_array.data()) moves += mix(place(level.first_array.data()), place(array));
  }
  return {Unanimous(places), Unanimous(moves), began_alike_};
}

// Members may follow different arrays from the start. Those agree for as long as they have moved their pointers alike.
void SymmetricLevels::compare(const Report& merged, bool is_first_restore) {
  if (levels_.empty()) return;
  began_alike_ = is_first_restore ? merged.places.holds() : merged.began_alike != 0;
  set_differ(!merged.places.holds() && (began_alike_ || !merged.moves.holds()));
}

void SymmetricLevels::set_differ(bool differ) {
  const std::lock_guard lock(differing().mutex);
  if (differ)
    differing().objects.insert(this);
  else
    differing().objects.erase(this);
  watchers_.store(differing().objects.size(), std::memory_order_relaxed);
}

void SymmetricLevels::note_named_slowly(const std::byte* memory, size_t bytes) {
  const auto is_named = [&](const Level& level) {
    return std::less()(memory, std::to_address(level.first_array.end())) &&
           std::less()(level.first_array.data(), memory + bytes);
  };
  const std::lock_guard lock(differing().mutex);
  for (const SymmetricLevels* object : differing().objects) {
    if (std::ranges::any_of(object->levels_, is_named))
      fail(HALYARD_MISMATCH,
           "since the restore, the symmetric array at {} is another time level at other members, whose pointers have "
           "swapped more or less often; choose symmetric levels by the step's number",
           static_cast<const void*>(memory));
  }
}

}  // namespace halyard::checkpoint
