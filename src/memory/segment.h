// The one file that holds everything a process shares with others on its host:
//
//   | sleepers, gates | the annex | the arena | the symmetric heap |
//
// It is sparse, and all zeros is a valid start for every part.
#pragma once

#include <array>

#include "base/handles.h"
#include "memory/address.h"
#include "memory/regions.h"
#include "memory/shared_data.h"
#include "memory/wait_queue.h"
#include "memory/writer_guard.h"

namespace halyard {

class Segment {
 public:
  static constexpr size_t kAlignment = 2 * kMiB;
  static constexpr size_t kOwnHeapAlignment = kGiB;  // the most that an allocation may ask for
  static constexpr size_t kArenaBytes = 4 * kGiB;
  static constexpr uint32_t kWriterGuards = 1 << 17;  // one for each incarnation on this host that ever writes here

  static Fd make_file(size_t heap_bytes);
  static SharedData make_shared_data(ByteSpan memory, const Fd& file) { return {memory, file, kControlBytes}; }
  // Only the owner has an `shared_data` to give.
  explicit Segment(const Fd& file, size_t heap_alignment = kAlignment, const SharedData& shared_data = {});

  const std::byte* start() const { return mapping_.data(); }
  WaitQueue& wait_queue() const { return control().wait_queue; }
  WriterGuard& writer_guard(uint32_t index) const { return control().writer_guards[index]; }
  ByteSpan region(uint32_t index) const { return regions_[index]; }

  // The owner has registered `memory` as region `index`. Others can reach the first such that lies in the annex.
  void on_registered(uint32_t index, ByteView memory) const;
  bool holds(Address address) const {
    // Pairs with the store in on_registered.
    return address.shareable() || address.region() == control().shared_data_region.load(std::memory_order_acquire);
  }

  // Null unless the whole range is in this file.
  std::byte* locate(Address address, uint64_t bytes) const {
    if (address.shareable()) [[likely]]
      return within(region(address.region()), address.offset(), bytes);
    if (!holds(address)) return nullptr;
    return within(contents().first(SharedData::kMostBytes),
                  control().shared_data_offset.load(std::memory_order_relaxed) + address.offset(), bytes);
  }

  // Stores into a peer's memory go nowhere after this. The addresses stay valid, since another thread may be half way
  // through a copy.
  void detach();
  // Then lets go of the rest of its file, and so of its pages, which can take seconds. `own_guard` stays closed.
  void release(uint32_t own_guard);
  // Moves this process's own heap, arena and annex to private memory, out of reach of a writer that cannot be stopped.
  void make_private(const Fd& file);

 private:
  struct Control {
    WaitQueue wait_queue;
    std::atomic<uint32_t> shared_data_region;  // 0 for none
    std::atomic<uint32_t> shared_data_offset;  // where in the annex its addresses count from
    std::array<WriterGuard, kWriterGuards> writer_guards;
  };
  static constexpr size_t kControlBytes = round_up(sizeof(Control), kAlignment);
  static constexpr size_t kHeapOffset = kControlBytes + SharedData::kMostBytes + kArenaBytes;

  static std::byte* within(ByteSpan part, uint64_t offset, uint64_t bytes) {
    return Regions::fits(part, offset, bytes) ? part.data() + offset : nullptr;
  }
  Control& control() const { return *reinterpret_cast<Control*>(mapping_.data()); }
  ByteSpan contents() const { return {mapping_.data() + kControlBytes, mapping_.size() - kControlBytes}; }

  Mapping mapping_;
  SharedData shared_data_;
  std::array<ByteSpan, Address::kFirstRegistered> regions_;
};

}  // namespace halyard
