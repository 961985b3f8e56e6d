#include "membership/log_sync.h"

#include "base/assert.h"

namespace halyard {

void LogSync::receive(const Datagram& datagram, bool newest, const View& view, Duration resend, Time now) {
  const Datagram::Header& header = datagram.header;
  if (header.log_first <= received_) received_ = std::max(received_, header.log_next);
  if (!newest || header.log_acked == acked_) return;

  // The acknowledgement can go down, if the peer has dropped its state for this process and started again.
  acked_ = std::min(header.log_acked, view.log_size());
  sent_ = std::max(sent_, acked_);
  backoff_ = resend;
  resend_at_ = acked_ == sent_ ? kNever : now + backoff_;
}

bool LogSync::may_send(const View& view) const {
  return sent_ < view.log_size() && sent_ - acked_ < thresholds::kLogWindow;
}

Time LogSync::due(const View& view) const { return may_send(view) ? kLongAgo : resend_at_; }

void LogSync::fill(Datagram& datagram, const View& view, const Timing& timing, Duration resend, Time now) {
  if (now >= resend_at_) {
    sent_ = acked_;
    backoff_ = std::min(backoff_ * 2, timing.heartbeat);
    resend_at_ = kNever;
  }
  if (!may_send(view)) return;
  datagram.header.log_first = sent_;
  datagram.header.log_next = sent_ = view.copy_log(sent_, datagram);
  HALYARD_ASSERT(acked_ <= sent_ && sent_ <= view.log_size());
  backoff_ = std::max(backoff_, resend);
  resend_at_ = std::min(resend_at_, now + backoff_);
}

}  // namespace halyard
