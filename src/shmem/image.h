// Where the executable's global and static variables lie. Those of shared libraries are not symmetric.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace halyard::shmem {

struct Range {
  uintptr_t begin = UINTPTR_MAX;
  uintptr_t end = 0;

  bool empty() const { return begin >= end; }
  void* data() const { return reinterpret_cast<void*>(begin); }
  size_t size() const { return end - begin; }
  bool contains(const void* memory, size_t bytes) const {
    const auto address = reinterpret_cast<uintptr_t>(memory);
    return address >= begin && address < end && bytes <= end - address;
  }
};

struct Image {
  Range whole;
  Range variables;                       // from the first writable segment to the last, with any constants between them
  Range relocated;                       // the constants into which the loader may have written addresses
  std::vector<Range> writable_segments;  // once the program runs
  bool forks_unusually =
      false;  // it may make a child before or without our fork handler, or on a stack among its variables

  // Every PE has the same constants but for addresses, so they need not be registered.
  bool is_constant(const void* memory, size_t bytes) const {
    return whole.contains(memory, bytes) &&
           std::ranges::none_of(writable_segments, [&](Range segment) { return segment.contains(memory, 1); });
  }

  // Whether the variables may move to shared memory. A child must get its own, and an allocator among them could not be
  // copied safely at a fork.
  bool is_movable() const;

  static Image of_executable();
};

}  // namespace halyard::shmem
