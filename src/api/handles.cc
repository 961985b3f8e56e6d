#include "api/handles.h"

#include <bit>

#include "base/error.h"

namespace halyard {

constinit HandleTable::Slot HandleTable::slots_[kSlots];  // NOLINT(modernize-avoid-c-arrays)

HandleTable& handle_table() {
  static auto* const table = new HandleTable;
  return *table;
}

size_t HandleTable::reserve() {
  const std::lock_guard lock(mutex_);
  if (free_.empty()) {
    if (used_ == kSlots) fail(HALYARD_NO_RESOURCES, "this process has {} objects; destroy some", kSlots);
    free_.reserve(std::bit_ceil(used_ + 1));
    return used_++;
  }
  const size_t index = free_.back();
  free_.pop_back();
  return index;
}

void HandleTable::release(size_t index) {
  const std::lock_guard lock(mutex_);
  free_.push_back(index);
}

uintptr_t HandleTable::add(size_t index, void* object, const HandleKind* kind, const void* parent) {
  const std::lock_guard lock(mutex_);
  Slot& slot = slots_[index];
  const uintptr_t handle = ++serial_ * kSlots + index;
  slot.kind = kind;
  slot.object = object;
  slot.parent = parent;
  slot.handle.store(handle, std::memory_order_release);
  return handle;
}

void HandleTable::remove(uintptr_t handle) {
  const std::lock_guard lock(mutex_);
  uintptr_t expected = handle;
  if (handle != 0 && slots_[handle % kSlots].handle.compare_exchange_strong(expected, 0))
    free_.push_back(handle % kSlots);
}

const HandleKind* HandleTable::child_of(const void* parent) {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < used_; ++index)
    if (slots_[index].handle != 0 && slots_[index].parent == parent) return slots_[index].kind;
  return nullptr;
}

void HandleTable::clear() {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < used_; ++index)
    if (slots_[index].handle.exchange(0) != 0) free_.push_back(index);
}

void HandleTable::fail_unknown(uintptr_t handle, const HandleKind* kind) {
  if (handle == 0) fail(HALYARD_INVALID_ARGUMENT, "the {} must not be NULL", kind->name);
  fail(HALYARD_INVALID_ARGUMENT, "that is not a {0}, or it has been destroyed; create a new {0} before using it",
       kind->name);
}

}  // namespace halyard
