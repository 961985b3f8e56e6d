// The C API's opaque handles. A handle is a slot's index and a serial number, not a pointer, so a call that is given a
// destroyed handle, or one that was never set, finds no object and returns an error.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

namespace halyard {

struct HandleKind {
  const char* name;
};

class HandleTable {
 public:
  // Takes a slot, which either `add` or `release` must be given. Neither of those can fail.
  size_t reserve();
  void release(size_t index);
  // Kinds are compared by address. `parent` is the object that must outlive this one, if there is one.
  uintptr_t add(size_t index, void* object, const HandleKind* kind, const void* parent);
  void remove(uintptr_t handle);
  // The kind of some living object that has this parent, or null.
  const HandleKind* child_of(const void* parent);

  // It takes no lock.
  static void* find(uintptr_t handle, const HandleKind* kind) {
    const Slot& slot = slots_[handle % kSlots];
    // Pairs with the store in `add`.
    if (slot.handle.load(std::memory_order_acquire) != handle || handle == 0 || slot.kind != kind) [[unlikely]]
      fail_unknown(handle, kind);
    return slot.object;
  }

  // Forgets every handle, when the job ends.
  void clear();

 private:
  static constexpr size_t kSlots = size_t{1} << 17;  // pages that are never used take no memory

  struct Slot {
    std::atomic<uintptr_t> handle{0};
    const HandleKind* kind = nullptr;
    void* object = nullptr;
    const void* parent = nullptr;
  };

  [[noreturn]] static void fail_unknown(uintptr_t handle, const HandleKind* kind);

  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  static Slot slots_[kSlots];
  std::mutex mutex_;
  size_t used_ = 0;
  std::vector<size_t> free_;  // it always has room for every slot that has been used
  uintptr_t serial_ = 0;
};

// The process's one table. It is never destroyed, since other threads may be inside a call at exit.
HandleTable& handle_table();

// What messages call an object. Each type that has handles specializes it, as `Group` does in process.h.
template <typename Object>
extern const HandleKind kHandleKind;

// A handle for an object that has yet to be made. It is taken first, so that no object is left without one.
class NewHandle {
 public:
  NewHandle() : index_(handle_table().reserve()) {}
  NewHandle(const NewHandle&) = delete;
  ~NewHandle() {
    if (!is_given_) handle_table().release(index_);
  }

  template <typename Handle, typename Object>
  Handle give_to(Object& object, const void* parent = nullptr) {
    is_given_ = true;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<Handle>(handle_table().add(index_, &object, &kHandleKind<Object>, parent));
  }

 private:
  const size_t index_;
  bool is_given_ = false;
};

// Throws HALYARD_INVALID_ARGUMENT unless the handle names a living object of this type.
template <typename Object>
Object& object_of(const void* handle) {
  return *static_cast<Object*>(HandleTable::find(reinterpret_cast<uintptr_t>(handle), &kHandleKind<Object>));
}

inline void retire_handle(const void* handle) { handle_table().remove(reinterpret_cast<uintptr_t>(handle)); }

}  // namespace halyard
