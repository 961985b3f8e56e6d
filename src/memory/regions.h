// The memory that peers may address in this process.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "memory/address.h"

namespace halyard {

// Regions are only ever added, by one thread at a time, so that looking one up needs no lock.
class Regions {
 public:
  static constexpr uint32_t kMaxRegions = 255;

  uint32_t count() const { return count_.load(std::memory_order_acquire); }  // pairs with the store in add
  ByteSpan region(uint32_t index) const { return regions_[index]; }

  void add(ByteSpan memory) {
    const uint32_t index = count();
    if (index == kMaxRegions)
      fail(HALYARD_NO_RESOURCES, "no more than {} regions can be registered", kMaxRegions - Address::kFirstRegistered);
    regions_[index] = memory;
    count_.store(index + 1, std::memory_order_release);
  }

  std::optional<Address> find(const void* memory, size_t bytes) const {
    for (uint32_t index = 0, end = count(); index < end; ++index) {
      const uint64_t offset = reinterpret_cast<uintptr_t>(memory) - reinterpret_cast<uintptr_t>(regions_[index].data());
      if (fits(regions_[index], offset, bytes)) return Address(index, offset + misalignment(regions_[index]));
    }
    return std::nullopt;
  }

  Address address_of(const void* memory, size_t bytes) const {
    if (const auto address = find(memory, bytes)) return *address;
    fail_outside(memory, bytes);
  }

  bool heap_holds(const void* memory, size_t bytes) const {
    return fits(regions_[Address::kHeap], offset_in_heap(memory), bytes);
  }

  // The same for an address that a program gave, which must not be in the arena.
  Address symmetric_address_of(const void* memory, size_t bytes) const {
    if (heap_holds(memory, bytes)) [[likely]]  // `offset` masks it, which tells the compiler the region
      return {Address::kHeap, Address(offset_in_heap(memory) + misalignment(regions_[Address::kHeap])).offset()};
    const Address address = address_of(memory, bytes);
    if (address.region() == Address::kArena) fail_outside(memory, bytes);
    return address;
  }

  // Null unless the whole range is inside one region. The address may come from the network.
  std::byte* locate(Address address, uint64_t bytes) const {
    if (address.region() >= count()) return nullptr;
    const ByteSpan region = regions_[address.region()];
    const uint64_t offset = address.offset() - misalignment(region);
    return fits(region, offset, bytes) ? region.data() + offset : nullptr;
  }

  // Offsets count from the aligned word in which a region starts, so that a sender can tell from an offset alone
  // whether the target is aligned. This is the distance from that word to the region.
  static uint64_t misalignment(ByteView region) { return reinterpret_cast<uintptr_t>(region.data()) % 8; }

  static bool fits(ByteSpan region, uint64_t offset, uint64_t bytes) {
    return offset <= region.size() && bytes <= region.size() - offset;
  }

 private:
  uint64_t offset_in_heap(const void* memory) const {
    return reinterpret_cast<uintptr_t>(memory) - reinterpret_cast<uintptr_t>(regions_[Address::kHeap].data());
  }
  [[noreturn]] static void fail_outside(const void* memory, size_t bytes) {
    fail(HALYARD_INVALID_ARGUMENT,
         "the {} bytes at {} are not inside one symmetric region; use halyard_alloc or halyard_register", bytes,
         memory);
  }

  std::array<ByteSpan, kMaxRegions> regions_{};
  std::atomic<uint32_t> count_{0};
};

}  // namespace halyard
