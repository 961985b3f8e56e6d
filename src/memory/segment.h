// The one file that holds everything a process shares with others on its host:
//
//   | sleepers, gates | the arena | the symmetric heap |
//
// It is sparse, and all zeros is a valid start for every part.
#pragma once

#include <array>

#include "base/handles.h"
#include "memory/address.h"
#include "memory/gate.h"
#include "memory/regions.h"
#include "memory/sleepers.h"

namespace halyard {

class Segment {
 public:
  static constexpr size_t kAlignment = 2 * kMiB;
  static constexpr size_t kOwnHeapAlignment = kGiB;  // the most that an allocation may ask for
  static constexpr size_t kArenaBytes = 4 * kGiB;
  static constexpr uint32_t kGates = 1 << 17;  // one for each incarnation on this host that ever writes here

  static Fd make_file(size_t heap_bytes);
  explicit Segment(const Fd& file, size_t heap_alignment = kAlignment);

  const std::byte* start() const { return mapping_.data(); }
  Sleepers& sleepers() const { return control().sleepers; }
  Gate& gate(uint32_t index) const { return control().gates[index]; }
  ByteSpan region(uint32_t index) const { return regions_[index]; }

  // Null unless the whole range is in the heap or in the arena.
  std::byte* locate(Address address, uint64_t bytes) const {
    if (!address.shareable() || !Regions::fits(region(address.region()), address.offset(), bytes)) return nullptr;
    return region(address.region()).data() + address.offset();
  }

  // Gives up a dead peer's pages. The addresses stay valid, since another thread may be half way through a copy.
  void abandon();
  // Moves this process's own heap and arena to private memory, out of reach of a writer that cannot be stopped.
  void withdraw(const Fd& file);

 private:
  struct Control {
    Sleepers sleepers;
    std::array<Gate, kGates> gates;
  };
  static constexpr size_t kControlBytes = round_up(sizeof(Control), kAlignment);

  Control& control() const { return *reinterpret_cast<Control*>(mapping_.data()); }
  ByteSpan contents() const { return {mapping_.data() + kControlBytes, mapping_.size() - kControlBytes}; }

  Mapping mapping_;
  std::array<ByteSpan, Address::kFirstRegistered> regions_;
};

}  // namespace halyard
