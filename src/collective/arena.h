// The library's own remotely writable memory. It is not symmetric: each process allocates in it independently, and
// sends the addresses to the peers that will write there.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "halyard/wait.h"
#include "memory/address.h"
#include "memory/allocator.h"

namespace halyard {

// A counter that peers increment with signals, and that its owner waits on.
class alignas(kCacheLine) SignalCounter {
 public:
  halyard_condition at_least(uint64_t count) const { return {&word_, count, HALYARD_GE, HALYARD_WORD_U64}; }

 private:
  uint64_t word_;
};

class Arena {
  struct Release {
    Arena* arena;
    void operator()(std::byte* block) const { arena->release(block, true); }
  };

 public:
  // A block is page-aligned and starts as zeros. Release it only when no peer can still read or write it.
  using Block = std::unique_ptr<std::byte, Release>;

  explicit Arena(ByteSpan region) : region_(region), allocator_(region.size()) {}

  Block allocate(size_t bytes);
  // Releases a block that a late write may still reach. Its pages are freed, but its addresses are never reused.
  void quarantine(Block block) { release(block.release(), false); }
  // Leaves a block as it is until `is_safe`, which each later allocation tries, and then releases it.
  void quarantine(Block block, std::function<bool()> is_safe);
  // For a process that leaves while its peers may still read. No block is wiped or used again from now on.
  void freeze();

  size_t capacity() const { return region_.size(); }
  size_t free_bytes();
  Address address_of(const void* memory) const { return {Address::kArena, offset_of(memory)}; }

 private:
  size_t offset_of(const void* memory) const { return static_cast<const std::byte*>(memory) - region_.data(); }
  void release(std::byte* block, bool reusable);

  void end_quarantines();

  struct Quarantined {
    std::byte* block;
    std::function<bool()> is_safe;
  };

  const ByteSpan region_;
  std::mutex mutex_;
  Allocator allocator_;
  bool is_frozen_ = false;
  std::mutex quarantine_mutex_;  // taken before `mutex_`
  std::list<Quarantined> quarantined_;
};

}  // namespace halyard
