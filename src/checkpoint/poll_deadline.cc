#include "checkpoint/poll_deadline.h"

namespace halyard::checkpoint {

PollDeadline::PollDeadline(std::shared_ptr<Session> session, Topic topic, uint64_t steps, Duration time)
    : steps_(steps),
      task_(std::move(session), "halyard-poll",
            [this, topic, deadline = now() + time](Messenger& messenger) { run(messenger, topic, deadline); }) {}

PollDeadline::~PollDeadline() {
  expire();
  capture_error([&] { task_.wait(); });
}

void PollDeadline::run(Messenger& messenger, Topic topic, Time deadline) {
  expired_.wait_for(deadline - now());
  most_steps_ = steps_.fetch_or(kGiven);
  messenger.maximum(topic, most_steps_);
}

void PollDeadline::expire() {
  if (!std::exchange(has_expired_, true)) expiry_.set_value();
}

uint64_t PollDeadline::most_steps() {
  task_.wait();
  return most_steps_;
}

}  // namespace halyard::checkpoint
