// A buffer that returns to its pool when it is destroyed.
#pragma once

#include <cstddef>
#include <memory>

namespace halyard {

class BufferPoolOwner {
 public:
  virtual void give_back(std::byte* block, size_t bytes) = 0;

 protected:
  ~BufferPoolOwner() = default;
};

struct ReturnToPool {
  BufferPoolOwner* owner;
  size_t bytes;
  void operator()(std::byte* block) const { owner->give_back(block, bytes); }
};

using PooledBuffer = std::unique_ptr<std::byte[], ReturnToPool>;

}  // namespace halyard
