#include "checkpoint/state/tracked_memory.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

TrackedMemory::TrackedMemory(std::string name, ByteView memory, Generation first)
    : name_(std::move(name)), memory_(memory), changed_in_(memory.size() / kTrackedBlockBytes + 1, first) {}

void TrackedMemory::note_change(ByteView range, Generation generation) {
  const std::byte* first = std::max(range.data(), memory_.data(), std::less<>());
  const std::byte* end = std::min(range.data() + range.size(), memory_.data() + memory_.size(), std::less<>());
  if (!std::less<>()(first, end)) return;
  const size_t last_block = (end - 1 - memory_.data()) / kTrackedBlockBytes;
  for (size_t block = (first - memory_.data()) / kTrackedBlockBytes; block <= last_block; ++block)
    changed_in_[block] = generation;
}

void TrackedMemory::update(ByteView slice, ByteSpan copy, Generation of_copy) const {
  const size_t offset = slice.data() - memory_.data();
  size_t done = 0;  // adjacent changes are copied together, since only a long copy bypasses the cache
  for (size_t at = 0, end = 0; at < slice.size(); at = end) {
    const size_t block = (offset + at) / kTrackedBlockBytes;
    end = std::min(slice.size(), (block + 1) * kTrackedBlockBytes - offset);
    if (changed_in_[block] > of_copy) continue;
    std::memcpy(&copy[done], &slice[done], at - done);
    done = end;

    if (std::memcmp(&copy[at], &slice[at], end - at) != 0)
      fail(HALYARD_INVALID_ARGUMENT,
           "'{}' is tracked, and has changed near byte {} with no call of halyard_checkpoint_changed; make that call "
           "for every write to it",
           name_, offset + (std::ranges::mismatch(slice.subspan(at), copy.subspan(at)).in1 - slice.begin()));
  }
  std::memcpy(copy.data() + done, slice.data() + done, slice.size() - done);
}

}  // namespace halyard::checkpoint
