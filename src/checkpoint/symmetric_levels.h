// Followed pointers into symmetric memory. A program names a peer's level by its own pointer, so every member's must
// lead to the same place. But a survivor has swapped its pointers, and a replacement has not.
//
// If the members differ at a restore, it is an error to name such a level until a restore finds them alike. The
// program's pointers outlive the object, so that error does too. The pointers are never changed, since the program may
// swap other variables in step with them.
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
    Unanimous moves;                // since the pointers were added
    uint64_t began_alike = 0;       // the places were the same at the object's first restore, or should have been
    uint64_t were_followed = 0;     // by another object
    uint64_t had_differed = 0;      // there
    uint64_t may_have_skipped = 0;  // a replacement, in which no other object has followed them
    uint64_t has_pointer = 0;       // to a level at a peer
  };

  SymmetricLevels() = default;
  SymmetricLevels(const SymmetricLevels&) = delete;
  ~SymmetricLevels();

  // It ignores a pointer to other memory.
  void add(const Regions& regions, const void* pointer, size_t bytes);
  Report report(const Regions& regions, bool is_replacement);
  // Throws HALYARD_MISMATCH if the levels differ and a member can reach a peer's with no call.
  void compare(const Report& merged, bool is_first_restore);

  // A call is about to use this memory at another rank. Throws HALYARD_MISMATCH if it may mean another level there.
  static void note_named(const void* memory, size_t bytes) {
    if (watchers_.load(std::memory_order_relaxed) != 0) [[unlikely]]  // the program orders its calls with the restore
      note_named_slowly(static_cast<const std::byte*>(memory), bytes);
  }

  // The program has been given a pointer to this memory at another rank.
  static void note_pointer(const void* memory);
  // This memory begins a new use.
  static void forget(const void* memory, size_t bytes);
  static void forget_all();

 private:
  struct Level {
    const void* pointer;
    ByteSpan first_array;
  };

  [[gnu::noinline]] static void note_named_slowly(const std::byte* memory, size_t bytes);
  void set_differ(bool differ);
  static void count_watchers();

  static inline std::atomic<size_t> watchers_{0};  // how many of the process's levels differ

  std::vector<Level> levels_;  // final before the first restore
  bool began_alike_ = false;
  bool were_followed_ = false;  // by another object
  bool had_differed_ = false;   // there
};

}  // namespace halyard::checkpoint
