#include "collective/arena.h"

#include "base/error.h"

namespace halyard {
namespace {

constexpr size_t kPage = 4 * kKiB;

}  // namespace

Arena::Block Arena::allocate(size_t bytes) {
  const size_t pages = round_up(bytes, kPage);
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

void Arena::release(std::byte* block, bool reusable) {
  const std::lock_guard lock(mutex_);
  wipe({block, allocator_.blocks().at(offset_of(block))});
  if (reusable) allocator_.release(offset_of(block));
}

}  // namespace halyard
