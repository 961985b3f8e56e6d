// A pool of buffers for copies of fragments, in powers of two. The most recently freed is reused first, since it is the
// likeliest to be in the cache.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "base/pooled_buffer.h"
#include "link/thresholds.h"
#include "wire/frame.h"

namespace halyard {

class BlockPool final : private BufferPoolOwner {
 public:
  BlockPool() = default;
  BlockPool(const BlockPool&) = delete;
  ~BlockPool() {
    for (const auto& blocks : free_)
      for (std::byte* block : blocks) operator delete(block, kAlignment);
  }

  PooledBuffer take(size_t bytes) {
    const size_t size = std::bit_ceil(std::max(bytes, kCacheLine));
    auto& blocks = free_[std::countr_zero(size)];
    if (blocks.empty()) return {static_cast<std::byte*>(operator new(size, kAlignment)), {this, size}};
    PooledBuffer block(blocks.back(), {this, size});
    blocks.pop_back();
    kept_bytes_ -= size;
    return block;
  }

 private:
  static constexpr std::align_val_t kAlignment{kCacheLine};

  void give_back(std::byte* block, size_t size) override {
    if (kept_bytes_ >= kMaxPooledBytes) return operator delete(block, kAlignment);
    free_[std::countr_zero(size)].push_back(block);
    kept_bytes_ += size;
  }

  std::array<std::vector<std::byte*>, std::bit_width(kMaxPayload)> free_;
  size_t kept_bytes_ = 0;
};

}  // namespace halyard
