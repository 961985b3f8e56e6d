#include "checkpoint/initial_state.h"

#include <map>
#include <mutex>

#include "checkpoint/session.h"

namespace halyard::checkpoint::initial_state {
namespace {

struct Noted {
  std::vector<uint64_t> digests;
  bool was_left = false;
  std::vector<uint64_t> first_end, as_left;
  std::optional<uint64_t> diverged_in;  // an incarnation
  bool was_saved = false;
};

std::atomic<bool> has_any_finished = false;
std::mutex mutex;
std::map<uint64_t, Noted>* noted = nullptr;  // it is never freed, since an exit handler may yet run a loop

}  // namespace

void note(uint64_t object, KeptMemory& memory) {
  std::vector<uint64_t> digests = memory.digests();
  const std::lock_guard lock(mutex);
  if (!noted) noted = new std::map<uint64_t, Noted>;
  (*noted)[object].digests = std::move(digests);
}

void note_left(uint64_t object) {
  const std::lock_guard lock(mutex);
  if (noted && noted->contains(object)) noted->at(object).was_left = true;
}

bool was_left(uint64_t object) {
  const std::lock_guard lock(mutex);
  return noted && noted->contains(object) && noted->at(object).was_left;
}

bool is_in(uint64_t object, KeptMemory& memory) {
  const std::vector<uint64_t> digests = memory.digests();
  const std::lock_guard lock(mutex);
  return noted->at(object).digests == digests;
}

void note_finished(uint64_t object, KeptMemory& memory, bool has_saved) {
  if (!was_left(object) || !memory.is_readable()) return;
  const std::vector<uint64_t> digests = memory.digests();
  const std::lock_guard lock(mutex);
  Noted& loop = noted->at(object);
  has_any_finished = true;
  loop.as_left = digests;
  loop.was_saved = has_saved;
  if (loop.first_end.empty()) loop.first_end = digests;
  if (loop.first_end != digests) loop.diverged_in = world_incarnation;
}

void note_interrupted(uint64_t object, KeptMemory& memory) {
  if (!has_any_finished || !was_left(object) || !memory.is_readable()) return;
  std::vector<uint64_t> digests = memory.digests();
  const std::lock_guard lock(mutex);
  noted->at(object).as_left = std::move(digests);
}

Doubt doubt_before(uint64_t object, KeptMemory& memory) {
  Doubt doubt;
  if (!has_any_finished || !was_left(object)) return doubt;
  const std::vector<uint64_t> digests = memory.digests();
  const std::lock_guard lock(mutex);
  const Noted& own = noted->at(object);
  for (const uint64_t each : digests)
    doubt.is_stale |= std::ranges::count(own.as_left, each) != 0 && std::ranges::count(own.digests, each) == 0;
  for (const auto& [id, loop] : *noted)
    if (loop.diverged_in == uint64_t{world_incarnation}) doubt.has_diverged = 1, doubt.was_saved |= loop.was_saved;
  return doubt;
}

}  // namespace halyard::checkpoint::initial_state
