// The one file in memory that holds everything a process shares with the others on its host:
//
//   | control: sizes, wait queue, writer guards | shared data | arena | symmetric heap |
//
// The file is sparse, and apart from the sizes, all zeros is a valid start for every part.
#pragma once

#include <array>

#include "base/handles.h"
#include "memory/address.h"
#include "memory/mapping_handle.h"
#include "memory/regions.h"
#include "memory/segment_sizes.h"
#include "memory/shared_data.h"
#include "memory/wait_queue.h"
#include "memory/writer_guard.h"

namespace halyard {

// A mapping of that file, by its owner or by a local peer.
class Segment {
 public:
  static constexpr const char* kFileName = "halyard-heap";

  static constexpr size_t kAlignment = 2 * kMiB;
  static constexpr size_t kOwnHeapAlignment = kGiB;   // the most that an allocation may ask for
  static constexpr uint32_t kWriterGuards = 1 << 13;  // one for each local process that ever writes here

  // See SegmentSizes::choose for `wanted`.
  static Fd make_file(SegmentSizes wanted);
  // Moves `variables` into the file, if it has room for them and they can be moved.
  static SharedData make_shared_data(ByteSpan variables, const Fd& file);
  // Nothing if this process can map a peer's `file` and keep enough address space for the program. Otherwise, the limit
  // on address space that would be enough.
  static std::optional<uint64_t> address_limit_needed(const Fd& file);

  // Only the owner passes its `shared_data`.
  explicit Segment(const Fd& file, size_t heap_alignment = kAlignment, const SharedData& shared_data = {});

  const std::byte* start() const { return mapping_.data(); }
  bool contains(const void* pointer) const {
    return reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(contents().data()) < sizes_.total();
  }
  // The first `bytes` of the heap will outlive this object.
  void keep_heap_forever(size_t bytes);
  WaitQueue& wait_queue() const { return control().wait_queue; }
  WriterGuard& writer_guard(uint32_t index) const { return control().writer_guards[index]; }
  // The heap or the arena.
  ByteSpan region(uint32_t index) const { return regions_[index]; }

  // The owner has registered `memory` as region `index`. Peers can map the first such region that lies in the shared
  // data.
  void on_registered(uint32_t index, ByteView memory) const;
  bool holds(Address address) const {
    // The load pairs with the store in on_registered.
    return address.shareable() || address.region() == control().shared_data_region.load(std::memory_order_acquire);
  }

  // Null unless the whole range is in this file.
  std::byte* locate(Address address, uint64_t bytes) const {
    if (address.shareable()) [[likely]]
      return within(region(address.region()), address.offset(), bytes);
    if (!holds(address)) return nullptr;
    return within(contents().first(sizes_.shared_data),
                  control().shared_data_offset.load(std::memory_order_relaxed) + address.offset(), bytes);
  }

  // The shared data if `make_private` would skip its holes, and otherwise nothing. A writer must fill the holes that it
  // is about to write to before it enters its guard, since it may be stopped inside.
  ByteSpan sparse_data() const;

  // For a failed peer's segment that a thread may still store into: replaces its contents by zeros, so that no store
  // reaches the peer. The addresses stay valid for good. Returns false if the kernel refuses.
  bool detach();
  // After that: lets the threads go on that the peer has blocked, through this process's `handle`.
  void unblock(const MappingHandle& handle) const;
  // For the owner: returns true if the writer with that guard and handle can store into the contents no more.
  bool cut_off(WriterGuard& guard, const MappingHandle& handle, const Fd& file) const;
  // For a failed peer's segment, whose contents no thread of the library will touch again: lets go of the file, which
  // frees its pages and can take seconds. Unless it is detached, the addresses are freed too. A copy of the control
  // part remains, up to this process's writer guard, which stays closed.
  void release(uint32_t own_guard);
  // For the owner, once no peer will touch the heap again: frees its pages if the shared data keeps the file alive.
  void discard_heap() const;
  // For the owner: moves the heap, the arena and the shared data to private memory, out of reach of a writer that
  // cannot be stopped.
  void make_private(const Fd& file);

 private:
  struct Control {
    SegmentSizes sizes;
    WaitQueue wait_queue;
    std::atomic<uint32_t> shared_data_region;  // 0 for none
    std::atomic<uint64_t> shared_data_offset;  // where that region's offsets count from, within the shared data
    std::array<WriterGuard, kWriterGuards> writer_guards;
  };
  static constexpr size_t kControlBytes = round_up(sizeof(Control), kAlignment);

  static SegmentSizes read_sizes(const Fd& file);
  static std::byte* within(ByteSpan part, uint64_t offset, uint64_t bytes) {
    return Regions::fits(part, offset, bytes) ? part.data() + offset : nullptr;
  }
  Control& control() const { return *reinterpret_cast<Control*>(mapping_.data()); }
  ByteSpan contents() const { return {mapping_.data() + kControlBytes, sizes_.total()}; }

  SegmentSizes sizes_;
  Mapping mapping_;
  SharedData shared_data_;
  bool detached_ = false;
  std::array<ByteSpan, Address::kFirstRegistered> regions_;
};

// Core dumps leave a segment out, since the kernel would fill in every hole of the file. This puts `memory` back in.
void include_in_core_dumps(ByteSpan memory);

}  // namespace halyard
