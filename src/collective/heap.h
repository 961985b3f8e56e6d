// The program's symmetric memory. Every rank runs the same deterministic allocator, so ranks need only compare their
// calls to get the same offsets.
#pragma once

#include <map>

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

  // A hash of the allocations and registered regions, which recovery compares between ranks. If the world is broken, it
  // first waits for the calls that other threads are in.
  uint64_t layout() const;

  // Twins are living blocks of equal size. Offsets and sizes cannot show that two have changed places, so the layout
  // also says of each twin how many twins had been freed when it was allocated. A recovery of the world sets that count
  // to its lowest among the ranks, which is what a replacement comes to.
  uint64_t twins_freed() const;
  void set_twins_freed(uint64_t count);

 private:
  size_t offset_of(const void* memory) const;
  void agree_then(const CollectiveCall& call, FunctionRef<void()> change);

  Group& world_;
  const ByteSpan region_;
  mutable std::mutex mutex_;  // never held while waiting
  Allocator allocator_;
  std::map<size_t, size_t> blocks_of_size_;
  std::map<size_t, uint64_t> twins_freed_before_;  // by the block's offset
  uint64_t twins_freed_ = 0;
};

}  // namespace halyard
