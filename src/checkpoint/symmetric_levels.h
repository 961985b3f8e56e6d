// Followed pointers into symmetric memory. A program names a peer's level by its own pointer, so every member's must
// lead to the same place. But a survivor has swapped its pointers, and a replacement has not.
//
// If the members differ at a restore, it is an error to name such a level until the next. The pointers are never
// changed, since the program may swap other variables in step with them.
#pragma once

#include <atomic>
#include <vector>

#include "checkpoint/unanimous.h"
#include "memory/regions.h"

namespace halyard::checkpoint {

class SymmetricLevels {
 public:
  // The members merge these by taking the maximum of each word. One that has no such pointer leaves them empty.
  struct Report {
    Unanimous places;
    Unanimous moves;           // since the pointers were added
    uint64_t began_alike = 0;  // the places were the same at the object's first restore
  };

  SymmetricLevels() = default;
  SymmetricLevels(const SymmetricLevels&) = delete;
  ~SymmetricLevels();

  // It ignores a pointer to other memory.
  void add(const Regions& regions, const void* pointer, size_t bytes);
  Report report(const Regions& regions) const;
  void compare(const Report& merged, bool is_first_restore);

  // A call is about to use this memory at another rank. Throws HALYARD_MISMATCH if it may mean another level there.
  static void note_named(const void* memory, size_t bytes) {
    if (watchers_.load(std::memory_order_relaxed) != 0) [[unlikely]]  // the program orders its calls with the restore
      note_named_slowly(static_cast<const std::byte*>(memory), bytes);
  }

 private:
  struct Level {
    const void* pointer;
    ByteSpan first_array;
  };

  [[gnu::noinline]] static void note_named_slowly(const std::byte* memory, size_t bytes);
  void set_differ(bool differ);

  static inline std::atomic<size_t> watchers_{0};  // how many of the process's objects have levels that differ

  std::vector<Level> levels_;  // final before the first restore
  bool began_alike_ = false;
};

}  // namespace halyard::checkpoint
