// The program's symmetric memory. Every rank runs the same deterministic allocator, so ranks need only compare their
// calls to get the same offsets. Their heaps may differ in size.
#pragma once

#include "collective/group.h"
#include "memory/allocator.h"

namespace halyard {

class Heap {
 public:
  explicit Heap(Group& world);

  std::byte* allocate(size_t bytes, size_t alignment);
  void free(const void* memory);
  size_t size_of(const void* memory) const;
  void add_region(ByteSpan memory);
  // Up to the end of the furthest block that there has been.
  size_t used_bytes() const { return used_bytes_; }

 private:
  size_t offset_of(const void* memory) const;
  void agree_then(const CollectiveCall& call, FunctionRef<void()> change);

  Group& world_;
  const ByteSpan region_;
  mutable std::mutex mutex_;  // never held while waiting
  Allocator allocator_;
  std::atomic<size_t> used_bytes_{0};
};

}  // namespace halyard
