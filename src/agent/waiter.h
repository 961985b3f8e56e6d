// How a thread waits: it spins, then yields, then sleeps. While frames are flowing it also runs the event loop.
#pragma once

#include <functional>
#include <optional>

#include "agent/loop.h"
#include "agent/membership_view.h"
#include "agent/network.h"
#include "base/function_ref.h"
#include "bootstrap/bootstrap.h"
#include "memory/wait_queue.h"
#include "status/wait_recorder.h"

namespace halyard {

// Throws if a wait must end early. It is called when the wait starts and after each change to the membership view, but
// not at all while that view's generation is zero.
using AbortCheck = FunctionRef<void()>;
inline constexpr auto kNoAbortCheck = [] {};
// Does a piece of the caller's own work during a wait, and returns how long that took, or nothing if it had none.
// The thread may be the one that runs the event loop, so the work must not wait for anything.
using Meanwhile = FunctionRef<std::optional<Duration>()>;

class Waiter {
 public:
  // `rationed` says that the host's ranks share a CPU quota which they would use up if they all stayed awake.
  // `end_all_calls` is called, with no lock held, by a wait that has outlasted its incarnation.
  Waiter(Loop& loop, Network& network, const MembershipView& view, const FailureDetector& detector,
         WaitQueue& wait_queue, Counters& counters, bool rationed, const Launch& launch,
         std::function<void()> end_all_calls)
      : loop_(loop),
        network_(network),
        view_(view),
        detector_(detector),
        wait_queue_(wait_queue),
        counters_(counters),
        rationed_(rationed),
        launch_(launch),
        end_all_calls_(std::move(end_all_calls)) {}

  // Returns false at the deadline. Once `done` has returned true it is not called again.
  bool wait(const WakeCondition& wake_on, FunctionRef<bool()> done, AbortCheck abort_check, WaitRecorder& wait_recorder,
            Time deadline, std::optional<Meanwhile> meanwhile = {});
  // For a wait or a test that is about to succeed. A process that wakes from a long pause may have been replaced, and
  // its failure detector may not have run yet.
  void confirm_membership(AbortCheck abort_check) const {
    if (!detector_.confirm_lease()) abort_check();
  }
  // Sends the small operations that are being held in batches, since the program may be about to wait for an answer.
  void send_batches() {
    network_.end_burst();
    if (network_.holds_batch()) loop_.flush();
  }
  // For a call that programs repeat while they poll their own memory. Returns whether the network had any work.
  bool poll_network(Time now);
  // For a test that has failed: polls the network once, and now and then yields the core.
  void between_tests(WaitRecorder& wait_recorder);

 private:
  class Wait;

  bool frames_are_flowing(Time now) const;

  Loop& loop_;
  Network& network_;
  const MembershipView& view_;
  const FailureDetector& detector_;
  WaitQueue& wait_queue_;
  Counters& counters_;
  bool rationed_;
  const Launch& launch_;
  std::function<void()> end_all_calls_;
};

}  // namespace halyard
