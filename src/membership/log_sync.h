// Carries two logs across one edge, one each way, with a cumulative acknowledgement and go-back-N.
#pragma once

#include "membership/thresholds.h"
#include "membership/view.h"

namespace halyard {

class LogSync {
 public:
  // `newest` is false for a datagram that a later one has overtaken.
  void receive(const Datagram& datagram, bool newest, const View& view, Duration resend, Time now);
  uint32_t received() const { return received_; }

  // When there will be something to send: kLongAgo for at once, or kNever.
  Time due(const View& view) const;
  // Adds the next facts that are due, if any.
  void fill(Datagram& datagram, const View& view, const Timing& timing, Duration resend, Time now);

 private:
  bool may_send(const View& view) const;

  uint32_t received_ = 0;  // of the peer's log
  uint32_t acked_ = 0;     // of this process's
  uint32_t sent_ = 0;
  Time resend_at_ = kNever;
  Duration backoff_{};
};

}  // namespace halyard
