#include "collective/arena.h"

#include "base/error.h"

namespace halyard {
namespace {

constexpr size_t kPage = 4 * kKiB;

}  // namespace

Arena::Block Arena::allocate(size_t bytes) {
  const size_t pages = round_up(bytes, kPage);
  end_quarantines();
  const std::lock_guard lock(mutex_);
  const std::optional<size_t> offset = allocator_.find(pages, kPage);
  if (!offset)
    fail(HALYARD_NO_RESOURCES,
         "groups, halo objects and checkpoints share {} MiB, and there is no room for {} more bytes; raise "
         "HALYARD_ARENA_SIZE to {}MiB or more",
         capacity() / kMiB, bytes, round_up(capacity() + pages, kMiB) / kMiB);
  allocator_.take(*offset, pages);
  return Block(region_.data() + *offset, Release{this});
}

size_t Arena::free_bytes() {
  end_quarantines();
  const std::lock_guard lock(mutex_);
  size_t bytes = capacity();
  for (const auto& [offset, size] : allocator_.blocks()) bytes -= size;
  return bytes;
}

void Arena::quarantine(Block block, std::function<bool()> is_safe) {
  std::byte* const memory = block.release();
  const std::lock_guard lock(quarantine_mutex_);
  quarantined_.push_back({memory, std::move(is_safe)});
}

void Arena::freeze() {
  const std::lock_guard lock(mutex_);
  is_frozen_ = true;
}

void Arena::end_quarantines() {
  const std::lock_guard lock(quarantine_mutex_);
  for (auto each = quarantined_.begin(); each != quarantined_.end();) {
    const auto entry = each++;
    if (!entry->is_safe()) continue;
    release(entry->block, true);
    quarantined_.erase(entry);
  }
}

void Arena::release(std::byte* block, bool reusable) {
  const std::lock_guard lock(mutex_);
  if (is_frozen_) return;
  wipe({block, allocator_.blocks().at(offset_of(block))});
  try {
    if (reusable) allocator_.release(offset_of(block));
  } catch (const std::bad_alloc&) {
    return;  // a destructor is calling, and only addresses are lost
  }
}

}  // namespace halyard
