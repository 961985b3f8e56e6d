#include "checkpoint/state/initial_state.h"

#include <map>
#include <mutex>

#include "base/digest.h"

namespace halyard::checkpoint::initial_state {
namespace {

struct Noted {
  std::vector<uint64_t> digests;
  bool was_left = false;
};

std::mutex mutex;
std::map<uint64_t, Noted>* noted = nullptr;  // it is never freed, since an exit handler may yet run a loop

std::vector<uint64_t> digests_of_all(KeptMemory& memory) {
  std::vector<uint64_t> digests = memory.digests();
  digests.push_back(digest(memory.functions().save()));
  return digests;
}

}  // namespace

void note(uint64_t object, KeptMemory& memory) {
  std::vector<uint64_t> digests = digests_of_all(memory);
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
  const std::vector<uint64_t> digests = digests_of_all(memory);
  const std::lock_guard lock(mutex);
  return noted->at(object).digests == digests;
}

}  // namespace halyard::checkpoint::initial_state
