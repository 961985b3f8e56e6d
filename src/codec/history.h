// The last few strips of one field on one edge, as each end of the edge keeps them.
#pragma once

#include <algorithm>
#include <utility>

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
  size_t padded_bytes() const { return round_up(values(), kTileValues) * size_of(element); }
  // Strips are often a power of two long. The gap keeps the slots from competing for the same sets of the cache.
  size_t slot_bytes() const { return padded_bytes() + 3 * kCacheLine; }
  size_t history_bytes() const { return depth * slot_bytes(); }
};

// The history has a slot for each strip. A strip's prediction is written over the oldest, and is then replaced by the
// strip. The second prediction of a pair is written over the second oldest.
class History {
 public:
  // In units of 2^-kFractionBits.
  using Coefficients = std::array<int64_t, kMaxDepth>;

  // `memory` has `shape.history_bytes()` bytes, is aligned to a cache line, and outlives the object.
  History(const StreamShape& shape, std::byte* memory, const Kernels& kernels)
      : shape_(shape), memory_(memory), kernels_(kernels) {}

  const StreamShape& shape() const { return shape_; }
  const Kernels& kernels() const { return kernels_; }
  uint32_t position() const { return position_; }
  // How many earlier strips it holds.
  size_t size() const { return std::min<size_t>(position_, shape_.depth); }
  // How many of them the next prediction uses; 0 if there is none.
  size_t order() const { return order_; }
  // Whether there is a prediction to make, which has not been begun.
  bool can_predict_ahead() const { return order_ != 0 && predicted_values_ == 0; }

  // Whether the next strip was predicted together with the one before.
  bool ends_pair() const { return ends_pair_; }

  void clear() { position_ = 0, order_ = 0, predicted_values_ = 0, ends_pair_ = false; }
  // Counts the strip that is now in the next slot.
  void advance() {
    if (++position_ == 2 * kPositionCycle) position_ = kPositionCycle;
    const bool ended_pair = std::exchange(ends_pair_, starts_pair());
    if (!ended_pair) coefficients_are_new_ = false;
    if (!ends_pair_) predicted_values_ = 0;
  }
  // For later predictions. `order` is from 1 to `size()`.
  void set_coefficients(size_t order, const Coefficients& coefficients) {
    order_ = order, coefficients_ = coefficients, coefficients_are_new_ = true;
  }

  // The strip that is `age` older than the newest.
  template <typename Real>
  const Real* strip(size_t age) const {
    return slot<Real>(position_ - 1 - age);
  }
  template <typename Real>
  Slots<Real> next_slots() const {
    return {slot<Real>(position_), starts_pair() ? slot<Real>(position_ + 1) : nullptr,
            1 + coefficient<Real>(0) + coefficient<Real>(1)};
  }

  // Makes sure that the next slots have the predictions of the first `values` values, which are whole tiles. The
  // rounding mode must be the default.
  template <typename Real>
  [[gnu::noinline]] void predict(size_t values) {
    if (values <= predicted_values_) return;
    Prediction<Real> prediction;
    for (size_t term = 0; term < kMaxDepth; ++term) {
      prediction.history[term] = strip<Real>(std::min(term, order_ - 1));
      prediction.coefficients[term] = coefficient<Real>(term);
    }
    kernels_.of<Real>().predict(prediction, next_slots<Real>(), predicted_values_, values - predicted_values_);
    predicted_values_ = values;
  }

  // Puts the first strip, which has no prediction, in the next slot.
  template <typename Real>
  void store(ByteView strip) {
    Real* to = slot<Real>(position_);
    for (size_t at = 0; at < strip.size(); at += kTileValues * sizeof(Real), to += kTileValues) {
      std::array<typename Format<Real>::Bits, kTileValues> tile{};
      std::copy_n(strip.data() + at, std::min(sizeof tile, strip.size() - at), reinterpret_cast<std::byte*>(&tile));
      std::ranges::transform(tile, to, Arithmetic<Real>::to_history);
    }
  }

 private:
  // A multiple of every depth, so that going round the cycle moves no strip to another slot.
  static constexpr uint32_t kPositionCycle = 840 << 20;

  bool starts_pair() const { return !ends_pair_ && !coefficients_are_new_ && order_ == shape_.depth && order_ > 1; }

  template <typename Real>
  Real coefficient(size_t term) const {
    constexpr Real kUnit = Real{1} / static_cast<Real>(uint64_t{1} << Format<Real>::kFractionBits);
    return term < order_ ? static_cast<Real>(coefficients_[term]) * kUnit : 0;
  }

  template <typename Real>
  Real* slot(uint32_t position) const {
    return reinterpret_cast<Real*>(memory_ + position % static_cast<uint32_t>(shape_.depth) * shape_.slot_bytes());
  }

  StreamShape shape_;
  std::byte* memory_;
  const Kernels& kernels_;
  uint32_t position_ = 0;
  size_t order_ = 0;
  Coefficients coefficients_{};
  size_t predicted_values_ = 0;
  bool ends_pair_ = false;
  bool coefficients_are_new_ = false;  // no strip has used them yet
};

}  // namespace halyard::codec
