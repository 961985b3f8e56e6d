// The last few strips of one field on one edge, as each end of the edge keeps them.
//
// Reading them from memory is most of the codec's cost, so one reading predicts two strips, over the two oldest. The
// even and the odd tiles are two teams, which take turns to lead, that is to do so. Every strip then costs the same.
#pragma once

#include <algorithm>

#include "codec/kernels.h"
#include "codec/slots.h"

namespace halyard::codec {

// What the two ends of a stream of strips must agree on.
struct StreamShape {
  Element element = Element::kFloat32;  // not opaque
  size_t strip_bytes = 0;               // a whole number of values, and at least one
  size_t depth = kMaxDepth;             // how many strips the history has room for, from kMinDepth to kMaxDepth
  int bits = 0;                         // that the strips are rounded to; 0 if they are exact
  size_t first_depth = kMaxDepth;       // the most that the encoder starts with, which it alone needs to know

  size_t values() const { return strip_bytes / size_of(element); }
  size_t rounds() const { return rounds_in(strip_bytes); }
  // One team's part of a strip. Strips are often a power of two long, and the gap keeps the parts from competing for
  // the same sets of the cache.
  size_t part_bytes() const { return (rounds() | 1) * kTileBytes; }
  size_t scales_bytes() const { return rounds() * kRoundBytes / kGroupBytes * sizeof(Scale); }
  size_t history_bytes() const { return scales_bytes() + depth * 2 * part_bytes(); }
};

class History {
 public:
  // `memory` has `shape.history_bytes()` bytes, is aligned to a cache line, and outlives the object.
  History(const StreamShape& shape, std::byte* memory) : shape_(shape), memory_(memory), slots_(shape.depth) {}

  const StreamShape& shape() const { return shape_; }
  uint32_t position() const { return slots_.position(); }
  size_t size() const { return slots_.size(); }
  size_t leader() const { return slots_.leader(); }
  // The leader's part of the strip that is `age` older than the newest.
  const std::byte* past(size_t age) const { return part(slots_.past(age), leader()); }

  void clear() { slots_ = Slots(shape_.depth); }

  // Makes room for the next strip, which a kernel must then enter. From then on it keeps `next_depth` strips.
  Pass advance(const Weights& weights, size_t next_depth) {
    const size_t slot = slots_.next();
    Pass pass{weights, leader(), {}, {part(slot, 0), part(slot, 1)}, nullptr, reinterpret_cast<Scale*>(memory_)};
    if (size() == 0) {  // the first strip is predicted from zeros
      std::fill_n(memory_, shape_.scales_bytes(), std::byte{0});
      std::fill_n(part(slot, 0), 2 * shape_.part_bytes(), std::byte{0});
    }
    for (size_t age = 0; age < kMaxDepth; ++age)
      pass.past[age] = size() == 0 ? part(slot, leader()) : past(std::min(age, size() - 1));

    slots_.advance(next_depth);
    pass.future = part(slots_.next(), pass.leader);
    return pass;
  }

 private:
  std::byte* part(size_t slot, size_t team) const {
    return memory_ + shape_.scales_bytes() + (2 * slot + team) * shape_.part_bytes();
  }

  StreamShape shape_;
  std::byte* memory_;
  Slots slots_;
};

}  // namespace halyard::codec
