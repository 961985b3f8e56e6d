// Decides when to leave a burst of packets in its socket until the rest of the burst has come.
#pragma once

#include <algorithm>

#include "agent/thresholds.h"
#include "base/function_ref.h"

namespace halyard {

// TCP answers a read of more than one packet with a bare acknowledgement, and a peek too. So a strip that is read in
// pieces as it arrives costs a packet and a wake-up for each piece. Only the last packet of a write is short, so if the
// socket holds a whole number of full packets, more are almost certainly on their way.
class ReadDelay {
 public:
  // A read is delayed for at most a round trip, since the sender may be waiting for an acknowledgement.
  ReadDelay(size_t packet_bytes, Duration round_trip)
      : packet_bytes_(packet_bytes), limit_(std::min(round_trip, thresholds::kLongestReadDelay)) {}

  // Asked before each read. `readable` gives the bytes in the socket, at the cost of a system call.
  bool should_wait(FunctionRef<size_t()> readable, Time now) {
    const size_t bytes = in_bursts_ && now < due_ ? readable() : 0;
    const bool wait = bytes != 0 && bytes % packet_bytes_ == 0 && bytes < thresholds::kMaxDelayedReadBytes;
    due_ = wait ? std::min(due_, now + limit_) : kNever;
    return wait;
  }

  // A path whose reads are short is spared that system call. The end of a frame says nothing about its length.
  void on_read(size_t bytes, bool began_within_frame) {
    in_bursts_ = packet_bytes_ >= thresholds::kMinPacketBytesToDelayRead &&
                 (bytes >= packet_bytes_ || (in_bursts_ && began_within_frame));
  }

  bool is_waiting(Time now) const { return due_ != kNever && now < due_; }
  // When the wait ends, whatever the socket holds.
  Time due() const { return due_; }

 private:
  size_t packet_bytes_;
  Duration limit_;
  bool in_bursts_ = false;
  Time due_ = kNever;
};

}  // namespace halyard
