// Which slot of a history holds which strip. history.h explains the two teams.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "codec/format.h"

namespace halyard::codec {

class Slots {
 public:
  explicit Slots(size_t depth) : depth_(depth) { std::iota(by_age_.begin(), by_age_.end(), 0); }

  uint32_t position() const { return position_; }
  // How many earlier strips the next one can be predicted from.
  size_t size() const { return size_; }
  size_t leader() const { return position_ % 2; }
  // Of the strip that is `age` older than the newest.
  size_t past(size_t age) const { return by_age_[age]; }
  // It receives the next strip, and until then has the follower's prediction of it.
  size_t next() const { return by_age_[depth_ - 1]; }

  // Enters the next strip. From then on the history keeps `next_depth` strips.
  void advance(size_t next_depth) {
    std::rotate(by_age_.begin(), by_age_.begin() + depth_ - 1, by_age_.begin() + depth_);
    size_ = std::min({size_ + 1, depth_, next_depth});
    depth_ = next_depth;
    if (++position_ == 0) position_ = uint32_t{1} << 31;
  }

 private:
  uint32_t position_ = 0;
  size_t size_ = 0;
  size_t depth_;
  std::array<uint8_t, kMaxDepth> by_age_{};
};

}  // namespace halyard::codec
