// Queues operations on links, and makes the caller wait for room in the send window or for the reply.
#pragma once

#include "agent/routes.h"

namespace halyard {

// When a call that sends an operation returns.
enum class Until {
  kQueued,    // at once, unless the stream's queue is too long
  kAdmitted,  // when all of its fragments are in the send window
  kAnswered,  // when its reply has been stored
};

class FrameSender {
 public:
  FrameSender(Core& core, const MembershipView& view, Progress& progress, Routes& routes)
      : core_(core), view_(view), progress_(progress), routes_(routes) {}

  [[gnu::noinline]] void send(Context& context, Rank rank, Operation operation, Until until);
  // Checks that the rank may be sent to, and stamps the operation with the context's fence epoch.
  void prepare(Progress::Locked& locked, Context& context, Rank rank, Operation& operation);
  // The rest of `send`. If it has to wait, it unlocks the guard.
  void issue(Progress::Guard& guard, Connection& connection, StreamId stream, const Operation& operation, Until until);

 private:
  Core& core_;
  const MembershipView& view_;
  Progress& progress_;
  Routes& routes_;
};

}  // namespace halyard
