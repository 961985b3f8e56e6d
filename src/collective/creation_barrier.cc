#include "collective/creation_barrier.h"

#include "base/digest.h"

namespace halyard {

CreationBarrier::CreationBarrier(Agent& agent, uint64_t group_name, Time deadline)
    : agent_(agent), topic_(mix(group_name)), attempt_(latest_attempt()), deadline_(deadline) {}

void CreationBarrier::check() const {
  if (const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(topic_);
      broadcast && broadcast->round > attempt_)
    give_up(broadcast->author);
}

void CreationBarrier::enter(ControlExchange& control, std::span<uint64_t> values) const {
  try {
    control.maximum(values, deadline_);
  } catch (const Error& error) {
    if (error.status() != HALYARD_TIMED_OUT) throw;
    if (latest_attempt() == attempt_) agent_.fencing().broadcast_epoch(topic_, attempt_ + 1);
    give_up(control.awaited());
  }
}

uint64_t CreationBarrier::latest_attempt() const {
  return agent_.view().latest_epoch(topic_).value_or(EpochBroadcast()).round;
}

void CreationBarrier::give_up(Identity awaited) const {
  const std::string message = fmt::format(
      "the new group's members did not meet within HALYARD_STARTUP_TIMEOUT, and this one was waiting for rank {}: some "
      "member gave a different list, order, tag or parent, or is late, in which case call again",
      awaited.rank);
  throw Error(HALYARD_TIMED_OUT, message, awaited);
}

}  // namespace halyard
