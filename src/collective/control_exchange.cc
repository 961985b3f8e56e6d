#include "collective/control_exchange.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/grace_period.h"

namespace halyard {

ControlExchange::ControlExchange(Agent& agent, const Members& members, uint64_t subject, AbortCheck abort_check,
                                 Activity activity, std::optional<LongWaitCheck> long_wait_check)
    : agent_(agent),
      abort_check_(abort_check),
      long_wait_check_(long_wait_check),
      activity_(activity),
      tag_(subject),
      parent_(members.parent()),
      children_(members.children()) {
  abort_check_();
  connect(members.partners(), members.size() == agent.size() ? Need::kWorldTree : Need::kOwn);
}

ControlExchange::~ControlExchange() {
  // Messages can be left unread only if a receive was interrupted. Otherwise every member stopped at the same point,
  // and a message with this tag already belongs to the next attempt.
  if (receiving_) agent_.messages().discard([&](Identity, uint64_t tag) { return tag == tag_; });
}

uint64_t ControlExchange::propose_nonce() const {
  return mix(tag_, agent_.self().rank, now().time_since_epoch().count());
}

void ControlExchange::sync() { sum({}); }

void ControlExchange::sum(std::span<uint64_t> values) {
  fold(values, kNever, [](uint64_t a, uint64_t b) { return a + b; });
}

void ControlExchange::maximum(std::span<uint64_t> values, Time deadline) {
  fold(values, deadline, [](uint64_t a, uint64_t b) { return std::max(a, b); });
}

void ControlExchange::fold(std::span<uint64_t> values, Time deadline, uint64_t (*combine)(uint64_t, uint64_t)) {
  const ByteSpan body = std::as_writable_bytes(values);
  std::vector<uint64_t> theirs(values.size());
  for (const Rank child : children_) {
    receive(child, std::as_writable_bytes(std::span(theirs)), abort_check_, deadline);
    std::ranges::transform(values, theirs, values.begin(), combine);
  }
  if (parent_) {
    const Rank parent = *parent_;
    send(parent, body);
    wait_with_grace(
        agent_.view(),
        [&](AbortCheck abort_check, Time end) { receive(parent, body, abort_check, std::min(end, deadline)); },
        abort_check_);
  }
  for (const Rank child : children_) completes_without_failure([&] { send(child, body); });
}

void ControlExchange::send(Rank rank, ByteView body) { agent_.messages().send({rank}, tag_, body); }

void ControlExchange::receive(Rank rank, ByteSpan body, AbortCheck abort_check, Time deadline) {
  const Identity from = awaited_ = {rank};
  const auto arrived = [&] {
    const std::optional<Bytes> message = agent_.messages().take(from, tag_);
    if (!message) return false;
    if (message->size() != body.size())
      fail(HALYARD_MISMATCH, "rank {} is out of step: a group's members must make its calls in the same order", rank);
    std::ranges::copy(*message, body.begin());
    return true;
  };
  receiving_ = true;
  const WaitReason reason{activity_, {&rank, 1}, {.topic = tag_}};
  const auto wait = [&](Time until) { agent_.waits().wait_for(arrived, abort_check, reason, until); };
  if (!arrived()) long_wait_check_ ? wait_with_checks(wait, *long_wait_check_, deadline) : wait(deadline);
  receiving_ = false;
}

}  // namespace halyard
