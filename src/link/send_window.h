// The fragments that have a sequence number and are not yet known to have been applied.
#pragma once

#include <array>
#include <numeric>
#include <vector>

#include "base/time.h"
#include "link/environment.h"
#include "link/operation.h"

namespace halyard {

struct Fragment {
  enum class State : uint8_t {
    kDue,      // to be sent, for the first time or again
    kSent,     // on `path`, at `sent`
    kArrived,  // at the peer, but held there behind a fence
    kApplied,
  };

  // What the peer has of a long fragment whose path has closed is asked, and only the rest is sent again.
  enum class Doubt : uint8_t { kNone, kToAsk, kAsked };

  Header header;
  State state = State::kApplied;
  PathId path = 0;
  uint8_t transmissions = 0;     // stops counting at 2
  bool use_second_path = false;  // for its first transmission: it is the first half of a halved put
  Doubt doubt = Doubt::kNone;
  uint32_t arrived = 0;  // the bytes at the start of its payload that the peer has reported
  Time sent;
  OperationId operation_id = 0;
  Stream* stream = nullptr;

  const std::byte* source = nullptr;  // the caller's memory or `copy`; null if the payload is in `small_copy`
  PooledBuffer copy;
  std::array<std::byte, 16> small_copy;

  bool is_sent_on(PathId which) const { return state == State::kSent && path == which; }
  size_t bytes_to_come() const { return header.length - arrived; }
  ByteView payload() const { return {source ? source : small_copy.data(), header.length}; }
};

class SendWindow {
 public:
  explicit SendWindow(Sequence first) : begin_(first), end_(first) {}

  Sequence begin() const { return begin_; }
  Sequence end() const { return end_; }
  bool empty() const { return begin_ == end_; }
  bool holds(Sequence sequence) const { return sequence - begin_ < end_ - begin_; }
  Fragment& operator[](Sequence sequence) { return ring_[sequence & (ring_.size() - 1)]; }

  // Changes whenever the peer is found to have more of the oldest fragment, or all of it.
  uint64_t progress() const {
    return begin_ * kMaxPayload + (empty() ? 0 : ring_[begin_ & (ring_.size() - 1)].arrived);
  }

  // Large fragments leave some room free, so that a small put can pass a long one.
  bool has_room(size_t length, bool small) const {
    return end_ - begin_ < kWindowFragments && bytes_ + length <= kWindowBytes &&
           (small || bytes_ - small_bytes_ + length <= kWindowBytes - kSmallShareBytes);
  }
  // Appends a fragment that is due to be sent, gives it the next sequence number, and counts it as unfinished in its
  // stream.
  Fragment& push(const Header& header, Stream& stream, OperationId operation_id);

  size_t bytes() const { return bytes_; }
  size_t small_bytes() const { return small_bytes_; }
  size_t due() const { return due_; }
  size_t sent_on(PathId path) const { return sent_on_[path]; }
  size_t sent() const { return std::accumulate(sent_on_.begin(), sent_on_.end(), size_t{0}); }
  bool none_sent() const { return sent_on_ == decltype(sent_on_){}; }
  void mark_sent(Fragment& fragment, PathId path, Time now);
  void mark_due(Fragment& fragment);

  // Takes in an acknowledgement: every fragment before `ack` has been applied, and `arrived` has a bit for each later
  // one.
  void acknowledge(Sequence ack, ByteView arrived = {});
  void acknowledge_part(Sequence sequence, uint32_t bytes);

 private:
  void change(Fragment& fragment, Fragment::State state);
  void finish(Fragment& fragment);
  bool totals_match_fragments() const;

  std::vector<Fragment> ring_;  // a power of two, grown on demand
  Sequence begin_;
  Sequence end_;
  size_t bytes_ = 0;        // of payload that is not known to be applied
  size_t small_bytes_ = 0;  // the part of that in small fragments
  size_t due_ = 0;          // fragments in state kDue
  std::array<size_t, kMaxPaths> sent_on_{};
};

}  // namespace halyard
