// How a thread waits: it spins, then yields, then sleeps; and while frames are flowing it runs the loop as it does so.
#pragma once

#include "agent/bulletin.h"
#include "agent/loop.h"
#include "agent/network.h"
#include "base/function_ref.h"
#include "base/home_core.h"
#include "memory/sleepers.h"
#include "status/vigil.h"

namespace halyard {

// What a wait depends on: it throws if the wait must end. It is called when the wait starts and whenever there is news,
// but not at all while the job has had no verdict, join or notice.
using Concern = FunctionRef<void()>;

class Waiter {
 public:
  Waiter(Loop& loop, const Network& network, const Bulletin& bulletin, Sleepers& sleepers, Counters& counters,
         HomeCore home)
      : loop_(loop), network_(network), bulletin_(bulletin), sleepers_(sleepers), counters_(counters), home_(home) {}

  // False at the deadline. Once `done` has returned true it is not called again.
  bool wait(const Interest& interest, FunctionRef<bool()> done, Concern concern, Vigil& vigil, Time deadline);
  // Does the little that a program which polls is owed between its polls.
  void between_tests(Vigil& vigil);

 private:
  class Wait;

  bool frames_are_flowing(Time now) const;

  Loop& loop_;
  const Network& network_;
  const Bulletin& bulletin_;
  Sleepers& sleepers_;
  Counters& counters_;
  HomeCore home_;
};

}  // namespace halyard
