#include "agent/messages.h"

namespace halyard {

void Messages::send(Identity to, uint64_t tag, ByteView body) {
  HALYARD_ASSERT(body.size() <= kMaxBytes && to.rank != core_.self.rank);
  const Operation operation{.header = {.kind = FrameKind::kMessage, .operand = tag},
                            .source = body,
                            .copy = true,
                            .at_once = true,
                            .ordered = true};
  Progress::Guard guard(progress_);
  view_.check_rank(to.rank);
  Connection& connection = guard.network().connection(to.rank, routes_.first_contact_deadlines());
  sender_.issue(guard, connection, kMessageStream, operation, Until::kQueued);
}

std::optional<Bytes> Messages::take(Identity from, uint64_t tag) {
  const Progress::Guard guard(progress_);
  return mailbox_.take(from, tag);
}

void Messages::discard(FunctionRef<bool(Identity, uint64_t)> stale) {
  const Progress::Guard guard(progress_);
  mailbox_.discard(stale);
}

}  // namespace halyard
