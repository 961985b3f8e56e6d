// The last few strips of one field on one edge, as each end of the edge keeps them.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "codec/element.h"
#include "codec/kernels.h"

namespace halyard::codec {

// What the two ends of a stream of strips must agree on.
struct StreamShape {
  Element element = Element::kFloat32;  // not opaque
  size_t strip_bytes = 0;               // a whole number of values, and at least one
  size_t depth = kMaxDepth;             // how many strips the history holds, from 1 to kMaxDepth

  size_t values() const { return strip_bytes / size_of(element); }
  size_t tiles() const { return (values() + kTileValues - 1) / kTileValues; }
  size_t tile_bytes() const { return kTileValues * size_of(element); }
  size_t history_bytes() const { return depth * tiles() * tile_bytes(); }
};

class History {
 public:
  // `memory` has `shape.history_bytes()` bytes, is aligned to a cache line, and outlives the object.
  History(const StreamShape& shape, std::byte* memory) : shape_(shape), memory_(memory) {}

  const StreamShape& shape() const { return shape_; }
  uint32_t position() const { return position_; }
  // How many earlier strips it holds.
  size_t size() const { return std::min<size_t>(position_, shape_.depth); }

  void clear() { position_ = 0; }
  // Counts a strip that a kernel has stored.
  void advance() {
    if (++position_ == 2 * kPositionCycle) position_ = kPositionCycle;
  }

  // `order` is from 1 to `size()`. The coefficients are left at zero.
  template <typename Real>
  Prediction<Real> prediction(size_t order) const {
    Prediction<Real> prediction{reinterpret_cast<Real*>(memory_), shape_.depth * kTileValues};
    for (size_t age = 0; age < kMaxDepth; ++age)
      prediction.slots[age] = slot_of(position_ - 1 - std::min(age, order - 1));
    prediction.next_slot = slot_of(position_);
    return prediction;
  }

  // Stores a strip that was not predicted.
  template <typename Real>
  void store(ByteView strip) {
    Real* slot = reinterpret_cast<Real*>(memory_) + slot_of(position_);
    for (size_t at = 0; at < strip.size(); at += shape_.tile_bytes(), slot += shape_.depth * kTileValues) {
      std::array<typename Format<Real>::Bits, kTileValues> tile{};
      std::copy_n(strip.data() + at, std::min(sizeof tile, strip.size() - at), reinterpret_cast<std::byte*>(&tile));
      std::ranges::transform(tile, slot, Arithmetic<Real>::to_history);
    }
  }

 private:
  // A multiple of every depth, so that going round the cycle moves no strip to another slot.
  static constexpr uint32_t kPositionCycle = 840 << 20;

  uint32_t slot_of(size_t position) const { return position % shape_.depth * kTileValues; }

  StreamShape shape_;
  std::byte* memory_;
  uint32_t position_ = 0;
};

}  // namespace halyard::codec
