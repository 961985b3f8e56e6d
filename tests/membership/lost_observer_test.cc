// A rank stops, and its host dies before the neighbours there can give their verdict. The 3 s count from the stop.
#include <gtest/gtest.h>

#include "membership/sim/world.h"

namespace halyard::sim {
namespace {

class LostObserver : public testing::Test {
 protected:
  static constexpr HostIndex kHosts = 34;  // a large network

  // Rank 0 is so late that its neighbour is patient with it for the next 5 s.
  LostObserver() {
    for (Process& process : world_.processes)
      if (process.rank != 0) world_.start(process);
    world_.run_for(2s);
    world_.start(world_.processes[0]);
    world_.run_for(1s);
  }

  void crash(Process& process) {
    world_.kill(process);
    world_.announce_exit(process);
  }

  void stop_and_expect_an_answer(Process& process) {
    world_.pause(process, 60s);
    world_.after(1900ms, [this] {
      for (Process& other : world_.processes)
        if (other.endpoint.host == 0) world_.kill(other);
    });
    world_.run_for(3s);
    const auto untold = [&](const Process& other) {
      return !other.dead && other.told_of(process.identity()) == kNever;
    };
    EXPECT_EQ(std::ranges::count_if(world_.processes, untold), 0);
  }

  Dice dice_{1};
  World world_{even_placement(kHosts, 2), 2s, dice_};
};

TEST_F(LostObserver, DelaysNoAnswerForARankThatStartedLate) { stop_and_expect_an_answer(world_.processes[0]); }

TEST_F(LostObserver, DelaysNoAnswerThoughTheWitnessCrashesAfterTheStop) {
  world_.run_for(10s);
  world_.after(800ms, [this] { crash(world_.processes[1]); });
  stop_and_expect_an_answer(world_.processes[0]);
}

}  // namespace
}  // namespace halyard::sim
