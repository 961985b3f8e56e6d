// The program's symmetric memory. Every rank keeps the same books by itself, and they only compare their calls.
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

  // Equal at two ranks when their symmetric memory is laid out alike.
  uint64_t layout() const;

 private:
  size_t offset_of(const void* memory) const;
  void agree(const CollectiveCall& call);

  Group& world_;
  const ByteSpan region_;
  mutable std::mutex mutex_;  // never held while waiting
  Allocator allocator_;
};

}  // namespace halyard
