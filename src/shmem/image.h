// Where the executable's global and static variables lie. Those of shared libraries are not symmetric.
#pragma once

#include <cstddef>
#include <cstdint>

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
  Range variables;  // what is still writable once the program runs
  Range relocated;  // the constants into which the loader may have written addresses
  int writable_segments = 0;
  bool forks_unusually = false;  // it may make a child without fork's handlers, or on a stack among its variables

  // Every PE has the same constants but for addresses, so they need not be registered.
  bool is_constant(const void* memory, size_t bytes) const {
    return whole.contains(memory, bytes) && !variables.contains(memory, 1);
  }

  // Whether the variables may move to shared memory. A child must get its own, and an allocator among them could not be
  // copied safely at a fork.
  bool is_movable() const;

  static Image of_executable();
};

}  // namespace halyard::shmem
