// Buffers for copies of fragments. They are reused newest first, while they are still in the cache.
#pragma once

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "wire/frame.h"

namespace halyard {

class BlockPool {
 public:
  struct GiveBack {
    BlockPool* pool;
    unsigned size_class;
    void operator()(std::byte* block) const { pool->give_back(block, size_class); }
  };
  using Block = std::unique_ptr<std::byte[], GiveBack>;

  BlockPool() = default;
  BlockPool(const BlockPool&) = delete;
  ~BlockPool() {
    for (const auto& blocks : free_)
      for (std::byte* block : blocks) operator delete(block, kAlignment);
  }

  Block take(size_t bytes) {
    const unsigned size_class = std::bit_width(std::max(bytes, kCacheLine) - 1);
    auto& blocks = free_[size_class];
    if (blocks.empty())
      return {static_cast<std::byte*>(operator new (size_t{1} << size_class, kAlignment)), {this, size_class}};
    Block block(blocks.back(), {this, size_class});
    blocks.pop_back();
    kept_bytes_ -= size_t{1} << size_class;
    return block;
  }

 private:
  static constexpr size_t kMaxKeptBytes = 4 * kWindowBytes;
  static constexpr std::align_val_t kAlignment{kCacheLine};

  void give_back(std::byte* block, unsigned size_class) {
    if (kept_bytes_ >= kMaxKeptBytes) return operator delete(block, kAlignment);
    free_[size_class].push_back(block);
    kept_bytes_ += size_t{1} << size_class;
  }

  std::array<std::vector<std::byte*>, std::bit_width(kMaxPayload)> free_;
  size_t kept_bytes_ = 0;
};

using Block = BlockPool::Block;

}  // namespace halyard
