// Anti-entropy with one peer: each side sends the other its log of updates, with cumulative acknowledgements and
// go-back-N.
#pragma once

#include "membership/thresholds.h"
#include "membership/view.h"

namespace halyard {

class LogSync {
 public:
  // `newest` is false for a datagram that was overtaken by a later one.
  void receive(const Datagram& datagram, bool newest, const View& view, Duration resend, Time now);
  uint32_t received() const { return received_; }
  uint32_t acknowledged() const { return acked_; }

  bool may_send(const View& view) const;
  // When there will be something that cannot wait for a heartbeat: kLongAgo for at once, or kNever.
  Time due(const View& view) const;
  // Adds the next updates that are due, if any, to the datagram.
  void fill(Datagram& datagram, const View& view, const Timing& timing, Duration resend, Time now);

 private:
  uint32_t received_ = 0;  // entries of the peer's log
  uint32_t acked_ = 0;     // entries of this process's log
  uint32_t sent_ = 0;
  Time resend_at_ = kNever;
  Duration backoff_{};
};

}  // namespace halyard
