// Brings the next poll forward when the steps have become slower.
//
// The members fix the step of each poll in advance, from the pace of the steps before. So in between, each member's
// background thread tells the others how many steps it has begun: when the member reaches that poll, or when the time
// for it is long past. In the second case the member begins no further step until it knows the greatest count, and the
// poll is made at the step after that. The threads need nothing from the program, so this wait cannot deadlock with it.
#pragma once

#include "checkpoint/session.h"

namespace halyard::checkpoint {

class PollDeadline {
 public:
  // `steps` have been begun so far. Two that are alive together need different topics.
  PollDeadline(std::shared_ptr<Session> session, Topic topic, uint64_t steps, Duration time);
  // Waits for the other members, since they need this one's part, unless the session has broken.
  ~PollDeadline();

  // Counts a step. Returns true if the count has been given already, and the step must wait for `most_steps`.
  bool begin_step() { return (steps_.fetch_add(1) & kGiven) != 0; }
  // Gives the count now.
  void expire();

  bool is_done() const { return task_.is_done(); }
  // Waits for the most steps that any member had begun.
  uint64_t most_steps();

 private:
  static constexpr uint64_t kGiven = uint64_t{1} << 63;

  void run(Messenger& messenger, Topic topic, Time deadline);

  std::atomic<uint64_t> steps_;  // one word with kGiven, so that a step is either counted or made to wait
  uint64_t most_steps_ = 0;
  bool has_expired_ = false;
  std::promise<void> expiry_;
  const std::future<void> expired_ = expiry_.get_future();
  BackgroundTask task_;  // last, since it starts the thread
};

}  // namespace halyard::checkpoint
