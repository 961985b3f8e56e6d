// The symmetric heap, and questions about symmetric addresses.
#include <algorithm>
#include <cstring>

#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

void* allocate(size_t bytes, size_t alignment) {
  Pe& pe = initialized_pe();
  // The core would refuse such an alignment too, but that would break the world's group.
  if (bytes == 0 || (alignment & (alignment - 1)) != 0 || alignment > size_t{1} << 30) return nullptr;
  // With the quiet, the allocation's own agreement is the barrier that the specification asks for.
  if (!ok(halyard_quiet(HALYARD_DEFAULT_CONTEXT))) return nullptr;

  void* memory = nullptr;
  const halyard_status status = halyard_alloc(bytes, alignment, &memory);
  if (status == HALYARD_HEAP_FULL || !ok(status)) return nullptr;
  const std::lock_guard lock(pe.allocations_mutex);
  pe.allocations.emplace(memory, bytes);
  return memory;
}

size_t size_of(const void* memory) {
  Pe& pe = initialized_pe();
  const std::lock_guard lock(pe.allocations_mutex);
  const auto found = pe.allocations.find(memory);
  if (found == pe.allocations.end()) fatal("%p was not allocated from the symmetric heap, or is free already", memory);
  return found->second;
}

void release(void* memory) {
  if (!memory) return;
  size_of(memory);
  if (!ok(halyard_free(memory))) return;
  Pe& pe = this_pe();
  const std::lock_guard lock(pe.allocations_mutex);
  pe.allocations.erase(memory);
}

void* reallocate(void* memory, size_t bytes) {
  if (!memory) return allocate(bytes, 0);
  if (bytes == 0) {
    release(memory);
    return nullptr;
  }
  const size_t old_bytes = size_of(memory);
  void* moved = allocate(bytes, 0);
  if (!moved) return bytes <= old_bytes ? memory : nullptr;
  std::memcpy(moved, memory, std::min(bytes, old_bytes));
  release(memory);  // its barrier keeps every write to the new block behind every copy
  return moved;
}

void* pointer_to(const void* memory, int rank) {
  Pe& pe = initialized_pe();
  if (rank < 0 || rank >= pe.size) return nullptr;
  if (pe.image.is_constant(memory, 1)) {  // which is the same at every PE, unless it may hold an address
    const bool is_alike = !pe.image.relocated.contains(memory, 1) && std::ranges::count(pe.shared_ranks, rank) != 0;
    return rank == pe.rank || is_alike ? const_cast<void*>(memory) : nullptr;
  }
  void* pointer = nullptr;
  const halyard_status status = halyard_pointer_to(memory, rank, &pointer);
  if (status == HALYARD_INVALID_ARGUMENT || !ok(status)) return nullptr;
  if (pointer && rank != pe.rank) pe.pointed_ranks.add(rank, pe.teams);
  return pointer;
}

}  // namespace

uint64_t symmetric_offset(const void* memory) {
  constexpr uint64_t kInImage = uint64_t{1} << 62;
  Pe& pe = initialized_pe();
  const auto address = reinterpret_cast<uintptr_t>(memory);
  if (pe.image.variables.contains(memory, 1)) return kInImage + (address - pe.image.variables.begin);

  const std::lock_guard lock(pe.allocations_mutex);
  const auto after = pe.allocations.upper_bound(memory);
  if (after == pe.allocations.begin()) return 0;
  const auto& [start, bytes] = *std::prev(after);
  return address - reinterpret_cast<uintptr_t>(start) < bytes ? address - reinterpret_cast<uintptr_t>(pe.anchor) : 0;
}

void free_all_allocations() {
  Pe& pe = this_pe();
  const std::lock_guard lock(pe.allocations_mutex);
  // Every PE frees its blocks in the order of their offsets. All have passed their last barrier, so a failure here
  // harms nobody.
  for (const auto& [memory, bytes] : pe.allocations) halyard_free(const_cast<void*>(memory));
  pe.allocations.clear();
}

}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_CALL(void*, shmem_malloc, (size_t size)) { return allocate(size, 0); }
SHMEMI_CALL(void*, shmem_malloc_with_hints, (size_t size, long)) { return allocate(size, 0); }
SHMEMI_CALL(void*, shmem_align, (size_t alignment, size_t size)) { return allocate(size, alignment); }
SHMEMI_CALL(void*, shmem_realloc, (void* ptr, size_t size)) { return reallocate(ptr, size); }
SHMEMI_CALL(void, shmem_free, (void* ptr)) { release(ptr); }
SHMEMI_OLD_NAME(shmalloc, shmem_malloc)
SHMEMI_OLD_NAME(shmemalign, shmem_align)
SHMEMI_OLD_NAME(shrealloc, shmem_realloc)
SHMEMI_OLD_NAME(shfree, shmem_free)

SHMEMI_CALL(void*, shmem_calloc, (size_t count, size_t size)) {
  size_t bytes = 0;
  return __builtin_mul_overflow(count, size, &bytes) ? nullptr : allocate(bytes, 0);
}

SHMEMI_CALL(int, shmem_addr_accessible, (const void* addr, int pe)) {
  const Pe& self = initialized_pe();
  return pe >= 0 && pe < self.size &&
         (self.image.whole.contains(addr, 1) || halyard_is_symmetric(addr, 1) == HALYARD_OK);
}

SHMEMI_CALL(void*, shmem_ptr, (const void* dest, int pe)) { return pointer_to(dest, pe); }

SHMEMI_CALL(void*, shmem_team_ptr, (shmem_team_t team, const void* dest, int pe)) {
  return team == SHMEM_TEAM_INVALID ? nullptr : pointer_to(dest, team_of(team).rank_of(pe));
}

// Caches are coherent on every machine that Halyard runs on, which leaves these nothing to do.
SHMEMI_CALL(void, shmem_udcflush, ()) {}
SHMEMI_CALL(void, shmem_udcflush_line, (void*)) {}
SHMEMI_OLD_NAME(shmem_set_cache_inv, shmem_udcflush)
SHMEMI_OLD_NAME(shmem_clear_cache_inv, shmem_udcflush)
SHMEMI_OLD_NAME(shmem_set_cache_line_inv, shmem_udcflush_line)
SHMEMI_OLD_NAME(shmem_clear_cache_line_inv, shmem_udcflush_line)
