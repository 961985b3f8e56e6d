// Records which of the peer's fragments have arrived, so that duplicates are recognised and acknowledgements can be
// made.
#pragma once

#include <array>
#include <bitset>

#include "base/assert.h"
#include "wire/frame.h"

namespace halyard {

class ReceiveWindow {
 public:
  using Bitmap = std::array<std::byte, kWindowFragments / 8>;

  explicit ReceiveWindow(Sequence first) : next_(first), end_(first) {}

  // Every fragment before this has been applied.
  Sequence next() const { return next_; }
  bool has_gap() const { return next_ != end_; }

  bool has_arrived(Sequence sequence) const {
    if (static_cast<int64_t>(sequence - next_) < 0) return true;
    if (sequence - next_ >= kWindowFragments) throw MalformedFrame{"lies beyond the window"};
    return arrived_[sequence % kWindowFragments];
  }

  // Whether every fragment that this one is fenced behind has been applied.
  bool fence_passed(const Header& header) const {
    return header.behind == 0 || static_cast<int64_t>(header.sequence - header.behind - next_) < 0;
  }

  void mark_arrived(Sequence sequence) {
    HALYARD_ASSERT(!has_arrived(sequence));  // each fragment is applied exactly once
    arrived_[sequence % kWindowFragments] = true;
    if (sequence - next_ >= end_ - next_) end_ = sequence + 1;
  }

  // Moves `next()` on by one if that fragment has arrived. The caller must have applied it already. No fence can have
  // prevented that, since every earlier fragment has been applied.
  bool advance() {
    if (!arrived_[next_ % kWindowFragments]) return false;
    arrived_[next_++ % kWindowFragments] = false;
    return true;
  }

  // A bit for each fragment from `next()` on, which is set if the fragment has arrived.
  ByteView selective_ack(Bitmap& bitmap) const {
    const size_t bits = end_ - next_;
    const ByteSpan used = ByteSpan(bitmap).first((bits + 7) / 8);
    std::fill(used.begin(), used.end(), std::byte{0});
    for (size_t bit = 0; bit < bits; ++bit)
      if (arrived_[(next_ + bit) % kWindowFragments]) used[bit / 8] |= std::byte{1} << bit % 8;
    return used;
  }

 private:
  Sequence next_;
  Sequence end_;  // just past the newest arrival
  std::bitset<kWindowFragments> arrived_;
};

}  // namespace halyard
