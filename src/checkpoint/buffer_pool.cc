#include "checkpoint/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"
#include "collective/collective_call.h"

namespace halyard::checkpoint {

BufferPool::~BufferPool() {
  HALYARD_ASSERT(taken_.empty());
  for (Block& block : idle_) release(block);
}

SharedBuffer BufferPool::take(size_t bytes) {
  std::unique_lock lock(mutex_);
  auto block = std::ranges::find_if(idle_, [&](const Block& idle) { return idle.bytes.size() == bytes; });
  if (block == idle_.end()) {
    // Dropping one idle block for each new one keeps sizes that are no longer wanted from piling up.
    if (!idle_.empty()) {
      release(idle_.front());
      idle_.pop_front();
    }
    block = idle_.insert(idle_.end(), allocate(bytes));
  }
  taken_.splice(taken_.end(), idle_, block);
  lock.unlock();

  const auto give_back = [this, block](std::byte* /*data*/) {
    const std::lock_guard guard(mutex_);
    idle_.splice(idle_.end(), taken_, block);
  };
  return {std::shared_ptr<std::byte>(block->bytes.data(), give_back), bytes};
}

size_t BufferPool::room() {
  const std::lock_guard lock(mutex_);
  size_t bytes = arena_->free_bytes();
  for (const std::list<Block>* blocks : {&idle_, &taken_})
    for (const Block& block : *blocks) bytes += block.bytes.size();
  return bytes;
}

BufferPool::Block BufferPool::allocate(size_t bytes) const {
  if (arena_) {
    Arena::Block block = arena_->allocate(bytes);
    return {{block.get(), bytes}, std::move(block)};
  }
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) fail(HALYARD_NO_RESOURCES, "there is no memory for {} bytes of a checkpoint", bytes);
  madvise(memory, bytes, MADV_HUGEPAGE);  // only a hint, which saves page faults
  return {{static_cast<std::byte*>(memory), bytes}, {}};
}

// Without the memory to note the condition, the addresses are lost.
void BufferPool::quarantine(Arena::Block block) const {
  std::function<bool()> is_safe;
  if (capture_error([&] { is_safe = quarantine_until_; })) return arena_->quarantine(std::move(block));
  capture_error([&] { arena_->quarantine(std::move(block), std::move(is_safe)); });
}

void BufferPool::release(Block& block) const {
  if (!arena_)
    munmap(block.bytes.data(), block.bytes.size());
  else if (quarantine_until_)
    quarantine(std::move(block.in_arena));
  block.in_arena.reset();
}

}  // namespace halyard::checkpoint
