// How a thread waits: it spins, then yields, then sleeps; and while frames are flowing it runs the loop as it does so.
#pragma once

#include "agent/loop.h"
#include "agent/membership_view.h"
#include "agent/network.h"
#include "base/function_ref.h"
#include "base/preferred_core.h"
#include "memory/wait_queue.h"
#include "status/wait_recorder.h"

namespace halyard {

// Throws if a wait must end early. It is called when the wait starts and after each change to the membership view, but
// not at all while that view's generation is zero.
using AbortCheck = FunctionRef<void()>;
inline constexpr auto kNoAbortCheck = [] {};

class Waiter {
 public:
  Waiter(Loop& loop, const Network& network, const MembershipView& view, WaitQueue& wait_queue, Counters& counters,
         PreferredCore home)
      : loop_(loop),
        network_(network),
        view_(view),
        wait_queue_(wait_queue),
        counters_(counters),
        preferred_core_(home) {}

  // False at the deadline. Once `done` has returned true it is not called again.
  bool wait(const WakeCondition& interest, FunctionRef<bool()> done, AbortCheck abort_check,
            WaitRecorder& wait_recorder, Time deadline);
  // Sends the small operations that are being held in batches, since the program may be about to wait for an answer.
  void send_batches() {
    if (network_.holds_batch()) loop_.flush();
  }
  // Does the little that a program which polls is owed between its polls.
  void between_tests(WaitRecorder& wait_recorder);

 private:
  class Wait;

  bool frames_are_flowing(Time now) const;

  Loop& loop_;
  const Network& network_;
  const MembershipView& view_;
  WaitQueue& wait_queue_;
  Counters& counters_;
  PreferredCore preferred_core_;
};

}  // namespace halyard
