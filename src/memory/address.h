#pragma once

#include <cstdint>

namespace halyard {

// A place in a process's remotely accessible memory: a region and an offset, in one word.
class Address {
 public:
  static constexpr uint32_t kHeap = 0;   // the user's symmetric heap
  static constexpr uint32_t kArena = 1;  // the library's own memory, in which each process allocates by itself
  static constexpr uint32_t kFirstRegistered = 2;
  static constexpr int kOffsetBits = 56;

  constexpr Address() = default;
  constexpr Address(uint32_t region, uint64_t offset) : bits_(uint64_t{region} << kOffsetBits | offset) {}
  constexpr explicit Address(uint64_t bits) : bits_(bits) {}

  constexpr uint32_t region() const { return bits_ >> kOffsetBits; }
  constexpr uint64_t offset() const { return bits_ & ((uint64_t{1} << kOffsetBits) - 1); }
  constexpr uint64_t bits() const { return bits_; }
  // Whether it lies in the heap or the arena, which are always in the segment that local peers map.
  constexpr bool shareable() const { return region() < kFirstRegistered; }

  constexpr Address operator+(uint64_t bytes) const { return Address(bits_ + bytes); }

 private:
  uint64_t bits_ = 0;
};

}  // namespace halyard
