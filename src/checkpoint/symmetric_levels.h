// Followed pointers into symmetric memory. A program names a peer's level by its own pointer, so every member's must
// lead to the same place. But a survivor has swapped its pointers, and a replacement has not.
//
// If the members differ at a restore, and one has named such a level, the pointers go back to the arrays that they had
// when they were added. Otherwise they are left, since the program may swap other variables in step with them, and it
// is an error to name one.
#pragma once

#include <atomic>
#include <vector>

#include "checkpoint/unanimous.h"
#include "memory/regions.h"

namespace halyard::checkpoint {

class SymmetricLevels {
 public:
  // The members merge these by taking the maximum of each word.
  struct Report {
    Unanimous places;  // left empty by a member that has no such pointer
    uint64_t are_named = 0;
    uint64_t cannot_go_back = 0;
  };

  SymmetricLevels() = default;
  SymmetricLevels(const SymmetricLevels&) = delete;
  ~SymmetricLevels();

  // It ignores a pointer to other memory.
  void add(const Regions& regions, const void* pointer, size_t bytes);
  Report report(const Regions& regions) const;
  void align(const Report& merged);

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
  static void count_watchers();
  bool is_permutation() const;

  static inline std::atomic<size_t> watchers_{0};  // the process's objects that `note_named` could concern

  // A mutex of the whole process guards these against `note_named`.
  std::vector<Level> levels_;
  bool are_named_ = false;
  bool differ_ = false;
};

}  // namespace halyard::checkpoint
