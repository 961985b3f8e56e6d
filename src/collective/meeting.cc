#include "collective/meeting.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/grace.h"

namespace halyard {

Meeting::Meeting(Agent& agent, const Members& members, const Roster& roster, uint64_t subject, Concern concern,
                 Activity activity)
    : agent_(agent),
      roster_(roster),
      concern_(concern),
      activity_(activity),
      tag_(mix(subject, roster.digest())),
      parent_(members.parent()),
      children_(members.children()) {
  concern_();
  std::vector<Rank> partners = children_;
  if (parent_) partners.push_back(*parent_);
  connect(partners);
}

Meeting::~Meeting() {
  // When all end it at the same point, even with an error, nothing is left over and the tag may be in use again.
  if (listening_) agent_.discard_messages([&](Identity, uint64_t tag) { return tag == tag_; });
}

void Meeting::sync() { sum({}); }

void Meeting::sum(std::span<uint64_t> values) {
  fold(values, kNever, [](uint64_t a, uint64_t b) { return a + b; });
}

void Meeting::maximum(std::span<uint64_t> values, Time deadline) {
  fold(values, deadline, [](uint64_t a, uint64_t b) { return std::max(a, b); });
}

void Meeting::fold(std::span<uint64_t> values, Time deadline, uint64_t (*combine)(uint64_t, uint64_t)) {
  const ByteSpan body = std::as_writable_bytes(values);
  std::vector<uint64_t> theirs(values.size());
  for (const Rank child : children_) {
    receive(child, std::as_writable_bytes(std::span(theirs)), concern_, deadline);
    std::ranges::transform(values, theirs, values.begin(), combine);
  }
  if (parent_) {
    const Rank parent = *parent_;
    send(parent, body);
    wait_with_grace([&](Concern concern, Time end) { receive(parent, body, concern, std::min(end, deadline)); },
                    concern_);
  }
  for (const Rank child : children_) despite_failure([&] { send(child, body); });
}

void Meeting::send(Rank rank, ByteView body) { agent_.send_message(roster_.identity(rank), tag_, body); }

void Meeting::receive(Rank rank, ByteSpan body, Concern concern, Time deadline) {
  const Identity from = awaited_ = roster_.identity(rank);
  const auto arrived = [&] {
    const std::optional<Bytes> message = agent_.take_message(from, tag_);
    if (!message) return false;
    if (message->size() != body.size())
      fail(HALYARD_MISMATCH, "rank {} is out of step: a group's members must make its calls in the same order", rank);
    std::ranges::copy(*message, body.begin());
    return true;
  };
  listening_ = true;
  if (!arrived()) agent_.wait_for(arrived, concern, {activity_, {&rank, 1}, {.topic = tag_}}, deadline);
  listening_ = false;
}

}  // namespace halyard
