// A model of the staging buffer, which a pipe reads late as the kernel does. A block that was freed too soon reads as
// garbage.
#pragma once

#include <map>

#include "base/pooled_buffer.h"

namespace halyard::sim {

class Staging final : private BufferPoolOwner {
 public:
  using Reused = std::shared_ptr<bool>;

  // Like the real one, it is sometimes full.
  PooledBuffer take(size_t bytes) {
    if (blocks_.size() == 6) return {};
    PooledBuffer block(new std::byte[bytes], {this, bytes});
    blocks_.emplace(block.get() + bytes, Block{block.get(), std::make_shared<bool>(false)});
    return block;
  }

  // Null for any other memory.
  Reused fate_of(const std::byte* payload) const {
    const auto found = blocks_.upper_bound(payload);
    return found == blocks_.end() || std::less()(payload, found->second.start) ? nullptr : found->second.reused;
  }

 private:
  struct Block {
    const std::byte* start;
    Reused reused;
  };

  void give_back(std::byte* block, size_t bytes) override {
    *blocks_.extract(block + bytes).mapped().reused = true;
    delete[] block;
  }

  std::map<const std::byte*, Block> blocks_;  // by their ends
};

}  // namespace halyard::sim
