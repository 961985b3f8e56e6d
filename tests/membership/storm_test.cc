// Many ranks are replaced together, on hosts that each hold many.
#include <gtest/gtest.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

TEST(StormOfJoins, DoesNotDrownTheHostsInDatagrams) {
  constexpr int kEach = 32;
  std::vector<HostIndex> placement;
  for (HostIndex host = 0; host < 5; ++host) placement.insert(placement.end(), kEach, host);
  Trial trial(1, placement);
  World& world = trial.world;
  trial.start_job();

  const Processes lost = trial.on_hosts({1, 3});
  trial.fault(lost);
  for (Process* process : lost) world.kill(*process);
  trial.await_answers();
  trial.expect_told(trial.all_but(lost), lost);

  world.traffic = {};
  const Time began = world.now();
  Processes claimants;
  for (const Process* process : lost) {
    claimants.push_back(&world.start_replacement(process->rank, std::nullopt, world.first_cards()));
    world.run_for(40ms);
  }
  const double each_a_second =
      static_cast<double>(world.traffic.datagrams) / trial.size() / in_seconds(world.now() - began);
  EXPECT_LT(each_a_second, 500);

  world.run_for(5s);
  EXPECT_EQ(std::ranges::count_if(claimants, &Process::in_job), 2 * kEach);
  trial.finish();
  EXPECT_EQ(world.violations, std::vector<std::string>());
}

}  // namespace
}  // namespace halyard::sim
