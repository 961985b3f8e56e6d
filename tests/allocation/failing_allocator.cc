#include "allocation/failing_allocator.h"

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdlib>
#include <new>

namespace halyard::test {
namespace {

std::atomic<bool> counting{false};
std::atomic<bool> lasting{false};
std::atomic<bool> any_failed{false};
std::atomic<long> successes_left{0};

void* allocate_or_null(size_t bytes, std::align_val_t alignment = std::align_val_t{alignof(std::max_align_t)}) {
  if (const long left = counting ? successes_left-- : 1; left == 0 || (left < 0 && lasting)) {
    any_failed = true;
    return nullptr;
  }
  void* memory = nullptr;
  return posix_memalign(&memory, std::max(static_cast<size_t>(alignment), sizeof memory), bytes) == 0 ? memory
                                                                                                      : nullptr;
}

void* checked(void* memory) { return memory ? memory : throw std::bad_alloc(); }

}  // namespace

void fail_allocations(long successes, Shortage shortage) {
  successes_left = successes;
  lasting = shortage == Shortage::kLasting;
  counting = true;
}

bool restore_allocations() {
  counting = false;
  return any_failed;
}

}  // namespace halyard::test

using halyard::test::allocate_or_null;
using halyard::test::checked;

// Every form is replaced, since a sanitizer's own would not call these.
void* operator new(size_t bytes) { return checked(allocate_or_null(bytes)); }
void* operator new[](size_t bytes) { return checked(allocate_or_null(bytes)); }
void* operator new(size_t bytes, std::align_val_t to) { return checked(allocate_or_null(bytes, to)); }
void* operator new[](size_t bytes, std::align_val_t to) { return checked(allocate_or_null(bytes, to)); }
void* operator new(size_t bytes, const std::nothrow_t&) noexcept { return allocate_or_null(bytes); }
void* operator new[](size_t bytes, const std::nothrow_t&) noexcept { return allocate_or_null(bytes); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete[](void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t) noexcept { std::free(memory); }
void operator delete[](void* memory, size_t) noexcept { std::free(memory); }
void operator delete(void* memory, std::align_val_t) noexcept { std::free(memory); }
void operator delete[](void* memory, std::align_val_t) noexcept { std::free(memory); }
void operator delete(void* memory, size_t, std::align_val_t) noexcept { std::free(memory); }
void operator delete[](void* memory, size_t, std::align_val_t) noexcept { std::free(memory); }
