// A pool of buffers for copies of fragments, in powers of two. The most recently freed is reused first, since it is the
// likeliest to be in the cache.
#pragma once

#include <array>
#include <bit>
#include <utility>

#include "base/pooled_buffer.h"
#include "link/thresholds.h"
#include "wire/frame.h"

namespace halyard {

class BlockPool final : private BufferPoolOwner {
 public:
  BlockPool() = default;
  BlockPool(const BlockPool&) = delete;
  ~BlockPool() {
    for (FreeBlock* block : free_)
      while (block) operator delete(std::exchange(block, block->next), kAlignment);
  }

  PooledBuffer take(size_t bytes) {
    const size_t size = std::bit_ceil(std::max(bytes, kCacheLine));
    FreeBlock*& first = free_[std::countr_zero(size)];
    if (!first) return {static_cast<std::byte*>(operator new(size, kAlignment)), {this, size}};
    kept_bytes_ -= size;
    return {reinterpret_cast<std::byte*>(std::exchange(first, first->next)), {this, size}};
  }

 private:
  static constexpr std::align_val_t kAlignment{kCacheLine};

  // The lists are kept in the blocks themselves, since a destructor that gives one back cannot fail.
  struct FreeBlock {
    FreeBlock* next;
  };

  void give_back(std::byte* block, size_t size) override {
    if (kept_bytes_ >= kMaxPooledBytes) return operator delete(block, kAlignment);
    FreeBlock*& first = free_[std::countr_zero(size)];
    first = new (block) FreeBlock{first};
    kept_bytes_ += size;
  }

  std::array<FreeBlock*, std::bit_width(kMaxPayload) + 1> free_{};  // the largest holds a whole frame, sealed
  size_t kept_bytes_ = 0;
};

}  // namespace halyard
