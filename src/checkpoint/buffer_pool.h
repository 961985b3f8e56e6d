// The large buffers of snapshots and shards. They are reused, because faulting in fresh pages for each checkpoint
// would cost more than copying the state does.
#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "collective/arena.h"

namespace halyard::checkpoint {

// It returns to its pool when the last copy is destroyed.
class SharedBuffer {
 public:
  SharedBuffer() = default;
  SharedBuffer(std::shared_ptr<std::byte> data, size_t size) : data_(std::move(data)), size_(size) {}

  ByteSpan bytes() const { return {data_.get(), size_}; }

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
};

// Any thread may use a pool. It must outlive its buffers.
class BufferPool {
 public:
  // With an arena, peers can write to the buffers. Without one they are private memory.
  explicit BufferPool(Arena* arena = nullptr) : arena_(arena) {}
  BufferPool(const BufferPool&) = delete;
  ~BufferPool();

  // The contents are arbitrary. Call this on an arena's pool only while no write can land in an idle buffer.
  SharedBuffer take(size_t bytes);
  // How many bytes an arena's pool could have in all.
  size_t room();
  // A peer's write may still be on its way, so the arena must not reuse this pool's addresses until `is_safe`.
  void quarantine_at_end(std::function<bool()> is_safe) { quarantine_until_ = std::move(is_safe); }

 private:
  struct Block {
    ByteSpan bytes;
    Arena::Block in_arena;  // null for private memory
  };

  Block allocate(size_t bytes) const;
  void quarantine(Arena::Block block) const;
  void release(Block& block) const;

  Arena* const arena_;
  std::function<bool()> quarantine_until_;
  std::mutex mutex_;
  std::list<Block> idle_;  // the longest unused first
  std::list<Block> taken_;
};

}  // namespace halyard::checkpoint
