// A rank crashes while ranks elsewhere go silent, each before the last has its verdict.
#include <gtest/gtest.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

class OverlappingFailures : public testing::TestWithParam<int> {};

TEST_P(OverlappingFailures, DelayNoAnswer) {
  Trial trial(GetParam(), even_placement(24, 2));
  World& world = trial.world;
  world.conditions = {.loss = 0.01, .delay = 1ms, .jitter = 2ms, .lag = 5ms};
  trial.start_job();
  for (int index = 0; index < 10; ++index)
    world.after(1s * index, [&world, index] { world.pause(world.processes[4 + 4 * index], 1h); });
  world.run_for(1500ms);

  world.kill(world.processes[0]);
  world.announce_exit(world.processes[0]);
  world.run_for(3s);
  for (const Process& process : world.processes)
    for (const Rank failed : {0, 4, 8})
      EXPECT_TRUE(process.dead || process.paused_until > world.now() || process.told_of({failed}) != kNever);
  EXPECT_EQ(world.violations, std::vector<std::string>());
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingFailures, testing::Range(1, 7));

}  // namespace
}  // namespace halyard::sim
