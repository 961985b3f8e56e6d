#include "api/retries.h"

#include <pthread.h>

#include <unordered_map>
#include <utility>

#include "base/digest.h"
#include "collective/thresholds.h"

namespace halyard {
namespace {

struct Polls {
  struct Entry {
    Time last_try;
    Time next_check;
  };

  // Once it is full, it forgets the conditions that the program has given up.
  bool has_room(Time present) {
    constexpr size_t kMostEntries = 65536;
    constexpr Duration kGivenUp = 60s;
    if (entries.size() >= kMostEntries && present >= next_pruning) {
      std::erase_if(entries, [&](const auto& entry) { return present - entry.second.last_try > kGivenUp; });
      next_pruning = present + thresholds::kLongWait;
    }
    return entries.size() < kMostEntries;
  }

  std::unordered_map<uint64_t, Entry> entries;
  Time next_pruning;
};

// A key owns it, since exit destroys a thread_local object before the exit handlers run, which may still wait.
thread_local Polls* polls_of_this_thread = nullptr;

Polls& own_polls() {
  if (polls_of_this_thread) return *polls_of_this_thread;
  static pthread_key_t key;
  static const bool has_key =
      pthread_key_create(&key, [](void*) { delete std::exchange(polls_of_this_thread, nullptr); }) == 0;
  polls_of_this_thread = new Polls;
  if (has_key) pthread_setspecific(key, polls_of_this_thread);
  return *polls_of_this_thread;
}

}  // namespace

Retries::Retries(const halyard_condition& condition, std::span<const Rank> listed)
    : key_(mix(reinterpret_cast<uintptr_t>(condition.word), condition.value, condition.compare)) {
  for (const Rank rank : listed) key_ = mix(key_, rank);
}

void Retries::note_satisfied() const {
  if (polls_of_this_thread) polls_of_this_thread->entries.erase(key_);
}

void Retries::note_unsatisfied(Duration waited, FunctionRef<void()> check) const {
  const Time present = now();
  Polls& polls = own_polls();
  if (!polls.has_room(present) && !polls.entries.contains(key_)) return check();  // early is better than never
  const Polls::Entry first{.next_check = present - waited + thresholds::kLongWait};
  Polls::Entry& entry = polls.entries.try_emplace(key_, first).first->second;
  entry.last_try = present;
  if (present < entry.next_check) return;
  check();
  entry.next_check = present + thresholds::kLongWaitCheckPeriod;
}

}  // namespace halyard
