// A buffer that goes back to where it came from.
#pragma once

#include <cstddef>
#include <memory>

namespace halyard {

class BlockOwner {
 public:
  virtual void give_back(std::byte* block, size_t bytes) = 0;

 protected:
  ~BlockOwner() = default;
};

struct GiveBack {
  BlockOwner* owner;
  size_t bytes;
  void operator()(std::byte* block) const { owner->give_back(block, bytes); }
};

using Block = std::unique_ptr<std::byte[], GiveBack>;

}  // namespace halyard
