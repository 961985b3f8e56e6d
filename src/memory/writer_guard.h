#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/assert.h"
#include "base/bytes.h"
#include "base/callers.h"

namespace halyard {

// Lets the owner of a segment stop one writer process from storing into it, and lives in that segment. A writer enters
// and then looks whether the guard is closed; the owner closes it and then looks whether anyone is inside. All four
// steps are sequentially consistent, so at least one of the two sees the other. A guard that has been closed never
// reopens.
class alignas(kKiB) WriterGuard {
 public:
  // Threads enter by different lanes, as far as those go round, so that they share no cache line. The first thread in
  // a lane takes a flag, which it can clear with a plain store. That spares a put one locked instruction. Further
  // threads use a count.
  enum class Entry { kByFlag, kByCount };

  // Nothing may be written unless `is_open` holds after this.
  [[nodiscard]] Entry enter() {
    if (!lane().flag.exchange(true)) [[likely]]
      return Entry::kByFlag;
    lane().count.fetch_add(1);
    return Entry::kByCount;
  }
  void leave(Entry entry) {
    // An unmatched `leave` would hide another thread that is inside. But Segment::release may have replaced a closed
    // guard by an empty one.
    HALYARD_SLOW_ASSERT((entry == Entry::kByFlag ? lane().flag.load() : lane().count.load() != 0) || !is_open());
    if (entry == Entry::kByFlag) [[likely]]
      lane().flag.store(false, std::memory_order_release);  // pairs with the load in `occupied`
    else
      lane().count.fetch_sub(1);
  }
  bool is_open() const { return !closed_.load(); }

  void close() { closed_.store(true); }
  // Once this is false for a closed guard, that writer will never store again.
  bool occupied() const {
    return std::ranges::any_of(lanes_, [](const Lane& each) { return each.flag.load() || each.count.load() != 0; });
  }

  // Whether the writer's program has a plain pointer into the segment, through which it stores without entering. As
  // with `enter`, the pointer may be handed out only if `is_open` holds after this has been set.
  void note_pointer() { has_pointer_.store(true); }
  bool has_pointer() const { return has_pointer_.load(); }
  // The program has given the library such a pointer as the local buffer of an operation that goes as frames. A thread
  // may then touch the segment with the agent's lock held, where it must never block. Again `is_open` must hold after.
  void note_pointer_as_buffer() { pointer_is_buffer_.store(true); }
  bool has_pointer_as_buffer() const { return pointer_is_buffer_.load(); }

  // Where the writer has mapped the segment. It says so before it first enters.
  void set_mapped_at(const void* address) { mapped_at_.store(reinterpret_cast<uintptr_t>(address)); }
  uint64_t mapped_at() const { return mapped_at_.load(); }
  // The owner is about to block the writer's threads: see MappingHandle.
  void note_cut_off() { cut_off_.store(true); }
  bool is_cut_off() const { return cut_off_.load(); }
  // Nothing at those addresses will reach the owner again. The writer says so and then unblocks its threads; the owner
  // blocks them and then looks at this. So whichever is the later unblocks them.
  void note_unmapped() { unmapped_.store(true); }
  bool is_unmapped() const { return unmapped_.load(); }

 private:
  struct alignas(kCacheLine) Lane {
    std::atomic<bool> flag;
    std::atomic<uint32_t> count;
  };

  Lane& lane() { return lanes_[this_caller.number % lanes_.size()]; }

  std::array<Lane, 15> lanes_;
  std::atomic<bool> closed_;
  std::atomic<bool> has_pointer_;
  std::atomic<bool> pointer_is_buffer_;
  std::atomic<bool> cut_off_;
  std::atomic<bool> unmapped_;
  std::atomic<uint64_t> mapped_at_;
};

}  // namespace halyard
