#include "checkpoint/symmetric_levels.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <set>

#include "base/digest.h"

namespace halyard::checkpoint {
namespace {

// What an object's latest restore found for one level.
struct Finding {
  const SymmetricLevels* object;  // null once it has been destroyed
  ByteView array;
  bool differs;
};

struct Records {
  std::mutex mutex;
  std::vector<Finding> findings;
  std::set<uintptr_t> pointers;  // the addresses for which the program has been given a pointer to a peer
};

// Never destroyed, since an exit handler may still make calls.
Records& records() {
  static Records& all = *new Records;
  return all;
}

bool share_bytes(ByteView one, ByteView other) {
  return std::less()(one.data(), std::to_address(other.end())) && std::less()(other.data(), std::to_address(one.end()));
}

bool has_pointer_into(ByteView array) {
  const auto begin = reinterpret_cast<uintptr_t>(array.data());
  const auto found = records().pointers.lower_bound(begin);
  return found != records().pointers.end() && *found - begin < array.size();
}

std::byte* array_behind(const void* pointer) {
  std::byte* array = nullptr;
  std::memcpy(&array, pointer, sizeof array);
  return array;
}

}  // namespace

SymmetricLevels::~SymmetricLevels() {
  if (levels_.empty()) return;
  const std::lock_guard lock(records().mutex);
  for (Finding& finding : records().findings)
    if (finding.object == this) finding.object = nullptr;
}

void SymmetricLevels::add(const Regions& regions, const void* pointer, size_t bytes) {
  std::byte* array = array_behind(pointer);
  const std::optional<Address> place = regions.find(array, bytes);
  if (bytes != 0 && place && place->region() != Address::kArena) levels_.push_back({pointer, {array, bytes}});
}

SymmetricLevels::Report SymmetricLevels::report(const Regions& regions, bool is_replacement) {
  if (levels_.empty()) return {};
  const auto place = [&](const std::byte* memory) { return regions.find(memory, 1).value_or(Address{}).bits(); };
  uint64_t places = 0;
  uint64_t moves = 0;
  bool has_pointer = false;
  const std::lock_guard lock(records().mutex);
  for (const Level& level : levels_) {
    const std::byte* array = array_behind(level.pointer);
    places = mix(places, place(array));
    if (array != level.first_array.data()) moves += mix(place(level.first_array.data()), place(array));
    has_pointer |= has_pointer_into(level.first_array);
    for (const Finding& finding : records().findings) {
      if (finding.object == this || !share_bytes(finding.array, level.first_array)) continue;
      were_followed_ = true;
      had_differed_ |= finding.differs;
    }
  }
  return {.places = Unanimous(places),
          .moves = Unanimous(moves),
          .began_alike = began_alike_,
          .were_followed = were_followed_,
          .had_differed = had_differed_,
          .may_have_skipped = is_replacement && !were_followed_,
          .has_pointer = has_pointer};
}

// Members may follow different arrays from the start. Those agree for as long as they have moved their pointers alike.
// But such a start is no choice of the program's if earlier work has parted them, or a replacement has skipped it.
void SymmetricLevels::compare(const Report& merged, bool is_first_restore) {
  if (levels_.empty()) return;
  const bool was_parted = merged.had_differed || (merged.were_followed && merged.may_have_skipped);
  began_alike_ = is_first_restore ? merged.places.holds() || was_parted : merged.began_alike != 0;
  const bool differ = !merged.places.holds() && (began_alike_ || !merged.moves.holds());
  set_differ(differ);
  if (differ && merged.has_pointer)
    fail(HALYARD_MISMATCH,
         "a member has a pointer to a peer's time level, and the members' pointers to their symmetric levels have "
         "swapped more or less often; choose symmetric levels by the step's number");
}

void SymmetricLevels::set_differ(bool differ) {
  const std::lock_guard lock(records().mutex);
  std::vector<Finding>& findings = records().findings;
  findings.reserve(findings.size() + levels_.size());
  std::erase_if(findings, [&](const Finding& finding) {
    const auto is_it = [&](const Level& level) { return share_bytes(finding.array, level.first_array); };
    return finding.object ? finding.object == this : std::ranges::any_of(levels_, is_it);
  });
  for (const Level& level : levels_) findings.push_back({this, level.first_array, differ});
  count_watchers();
}

void SymmetricLevels::count_watchers() {
  watchers_.store(std::ranges::count(records().findings, true, &Finding::differs), std::memory_order_relaxed);
}

void SymmetricLevels::note_pointer(const void* memory) {
  const auto address = reinterpret_cast<uintptr_t>(memory);
  const std::lock_guard lock(records().mutex);
  std::set<uintptr_t>& pointers = records().pointers;
  pointers.insert(address);
  // A program may ask for a pointer to every cell, so each page keeps only its lowest and its highest.
  constexpr uintptr_t kPage = 4096;
  const uintptr_t page = address - address % kPage;
  const auto lowest = pointers.lower_bound(page);
  const auto highest = std::prev(pointers.lower_bound(page + kPage));
  if (lowest != highest) pointers.erase(std::next(lowest), highest);
}

void SymmetricLevels::forget(const void* memory, size_t bytes) {
  const ByteView reused(static_cast<const std::byte*>(memory), bytes);
  const auto begin = reinterpret_cast<uintptr_t>(memory);
  const std::lock_guard lock(records().mutex);
  std::set<uintptr_t>& pointers = records().pointers;
  pointers.erase(pointers.lower_bound(begin), pointers.lower_bound(begin + bytes));
  std::erase_if(records().findings,
                [&](const Finding& finding) { return !finding.object && share_bytes(finding.array, reused); });
  count_watchers();
}

void SymmetricLevels::forget_all() {
  const std::lock_guard lock(records().mutex);
  records().pointers.clear();
  records().findings.clear();
  count_watchers();
}

void SymmetricLevels::note_named_slowly(const std::byte* memory, size_t bytes) {
  const std::lock_guard lock(records().mutex);
  for (const Finding& finding : records().findings) {
    if (finding.differs && share_bytes(finding.array, {memory, bytes}))
      fail(HALYARD_MISMATCH,
           "since the restore, the symmetric array at {} is another time level at other members, whose pointers have "
           "swapped more or less often; choose symmetric levels by the step's number",
           static_cast<const void*>(memory));
  }
}

}  // namespace halyard::checkpoint
