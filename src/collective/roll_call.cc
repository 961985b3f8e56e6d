#include "collective/roll_call.h"

#include "base/digest.h"

namespace halyard {

RollCall::RollCall(Agent& agent, uint64_t group_name, Time deadline)
    : agent_(agent), topic_(mix(group_name)), attempt_(latest_attempt()), deadline_(deadline) {}

void RollCall::check() const {
  if (const std::optional<Notice> notice = agent_.notice(topic_); notice && notice->round > attempt_)
    give_up(notice->author);
}

void RollCall::hold(Meeting& meeting, std::span<uint64_t> values) const {
  try {
    meeting.maximum(values, deadline_);
  } catch (const Error& error) {
    if (error.status() != HALYARD_TIMED_OUT) throw;
    if (latest_attempt() == attempt_) agent_.proclaim(topic_, attempt_ + 1);
    give_up(meeting.awaited());
  }
}

uint64_t RollCall::latest_attempt() const { return agent_.notice(topic_).value_or(Notice()).round; }

void RollCall::give_up(Identity awaited) const {
  const std::string message = fmt::format(
      "the new group's members did not meet within HALYARD_STARTUP_TIMEOUT, and this one was waiting for rank {}: some "
      "member gave a different list, order, tag or parent, or is late, in which case call again",
      awaited.rank);
  throw Error(HALYARD_TIMED_OUT, message, awaited);
}

}  // namespace halyard
