// The small messages by which groups are set up and recovered.
#include "agent/agent.h"

namespace halyard {

void Agent::send_message(Identity to, uint64_t tag, ByteView body) {
  HALYARD_ASSERT(body.size() <= kMaxMessageBytes && to.rank != self_.rank);
  std::unique_lock lock(loop_.lock());
  view_.check(to);
  issue(lock, network_->connection(to.rank, now() + settings_.startup_timeout), kMessageStream,
        {.header = {.kind = FrameKind::kMessage, .operand = tag},
         .source = body,
         .copy = true,
         .at_once = true,
         .ordered = true},
        Until::kAccepted);
}

std::optional<Bytes> Agent::take_message(Identity from, uint64_t tag) {
  const std::lock_guard guard(loop_.lock());
  return mailbox_.take(from, tag);
}

void Agent::discard_messages(FunctionRef<bool(Identity, uint64_t)> stale) {
  const std::lock_guard guard(loop_.lock());
  mailbox_.discard(stale);
}

}  // namespace halyard
