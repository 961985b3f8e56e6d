// The handle of a team or a context: a slot's index and a serial number. One that has been destroyed, or was never set,
// finds nothing, even if the slot or the object's memory has been used again.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "shmem/failure.h"

namespace halyard::shmem {

template <typename Object>
class Handle {
 public:
  explicit Handle(Object& object) {
    const std::lock_guard lock(mutex_);
    if (first_free_ == kSlots) fatal("this PE has %zu %ss; destroy some", kSlots, Object::kKind);
    Slot& slot = slots_[first_free_];
    value_ = ++serial_ * kSlots + first_free_;
    first_free_ = slot.next_free ? slot.next_free - 1 : first_free_ + 1;
    slot.object = &object;
    slot.value.store(value_, std::memory_order_release);  // pairs with the load in `find`
  }
  Handle(const Handle&) = delete;
  ~Handle() {
    const std::lock_guard lock(mutex_);
    Slot& slot = slots_[value_ % kSlots];
    slot.value.store(0, std::memory_order_relaxed);
    slot.next_free = first_free_ + 1;
    first_free_ = value_ % kSlots;
  }

  template <typename Public>
  Public as() const {
    return reinterpret_cast<Public>(value_);
  }

  // Ends the process unless the handle names a living object. It takes no lock.
  static Object& find(const void* handle) {
    const auto value = reinterpret_cast<uintptr_t>(handle);
    const Slot& slot = slots_[value % kSlots];
    if (value < kSlots || slot.value.load(std::memory_order_acquire) != value) [[unlikely]]
      fatal("a call was given a %s that has been destroyed, or was never made", Object::kKind);
    return *slot.object;
  }

 private:
  static constexpr size_t kSlots = size_t{1} << 17;  // pages that are never used take no memory

  struct Slot {
    std::atomic<uintptr_t> value;
    Object* object;
    size_t next_free;  // plus one; 0 in a slot that has never been freed, which the next slot follows
  };

  static inline std::array<Slot, kSlots> slots_;
  static inline std::mutex mutex_;
  static inline size_t first_free_ = 0;
  static inline uintptr_t serial_ = 0;

  uintptr_t value_;
};

}  // namespace halyard::shmem
