// Small control messages, for set-up calls and checkpoints. They need no symmetric memory. Those from one process
// arrive exactly once, and in order.
#pragma once

#include <optional>

#include "agent/frame_sender.h"
#include "agent/mailbox.h"

namespace halyard {

class Messages {
 public:
  static constexpr size_t kMaxBytes = 64 * kKiB;

  Messages(Core& core, const MembershipView& view, Progress& progress, const Routes& routes, FrameSender& sender)
      : core_(core), view_(view), progress_(progress), routes_(routes), sender_(sender) {}

  // Throws if that process has failed.
  void send(Identity to, uint64_t tag, ByteView body);
  // The oldest message with that sender and tag, if one has arrived.
  std::optional<Bytes> take(Identity from, uint64_t tag);
  void discard(FunctionRef<bool(Identity from, uint64_t tag)> stale);

  // For the network, which delivers into it with the lock held.
  Mailbox& mailbox() { return mailbox_; }

 private:
  Core& core_;
  const MembershipView& view_;
  Progress& progress_;
  const Routes& routes_;
  FrameSender& sender_;
  Mailbox mailbox_;
};

}  // namespace halyard
