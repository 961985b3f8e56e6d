// Many ranks are replaced together.
#include <gtest/gtest.h>

#include "membership/observer_graph.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

TEST(ManyJoinsAtOnce, DoesNotDrownTheHostsInDatagrams) {
  constexpr int kEach = 32;
  Trial trial(1, even_placement(5, kEach));
  World& world = trial.world;
  trial.start_job();

  const Processes lost = trial.on_hosts({1, 3});
  trial.fault(lost);
  for (Process* process : lost) world.kill(*process);
  trial.await_answers();
  trial.expect_told(trial.all_but(lost), lost);

  world.traffic = {};
  const Time began = world.now();
  Processes joiners;
  for (const Process* process : lost) {
    joiners.push_back(&world.start_replacement(process->rank, std::nullopt, world.first_endpoints()));
    world.run_for(40ms);
  }
  const double each_a_second =
      static_cast<double>(world.traffic.datagrams) / trial.size() / in_seconds(world.now() - began);
  EXPECT_LT(each_a_second, 500);

  world.run_for(5s);
  EXPECT_EQ(std::ranges::count_if(joiners, &Process::in_job), 2 * kEach);
  trial.finish();
  EXPECT_EQ(world.violations, std::vector<std::string>());
}

std::vector<HostIndex> large_job() { return even_placement(64, 2); }

Processes replace_host(Trial& trial, HostIndex host) {
  const Processes lost = trial.on_hosts({host});
  trial.fault(lost);
  for (Process* process : lost) trial.world.kill(*process);
  trial.await_answers();
  Processes joiners;
  for (const Process* process : lost)
    joiners.push_back(&trial.world.start_replacement(process->rank, std::nullopt, trial.world.first_endpoints()));
  return joiners;
}

TEST(JoinersThatAreCutOff, CallOnFewHostsAndJoinWhenTheCutHeals) {
  Trial trial(1, large_job());
  World& world = trial.world;
  trial.start_job();
  std::set<HostIndex> called;
  world.is_cut = [&](HostIndex from, HostIndex to) {
    if (from == 7 && to != 7) called.insert(to);
    return (from == 7) != (to == 7);
  };
  const Processes joiners = replace_host(trial, 7);
  world.run_for(5s);
  EXPECT_LE(called.size(), 12U);

  world.is_cut = [](HostIndex, HostIndex) { return false; };
  world.run_for(3s);
  EXPECT_EQ(std::ranges::count_if(joiners, &Process::in_job), 2);
}

TEST(JoinersWhoseObserversHaveAllGone, FindAnIntroducerAmongDistantHosts) {
  Trial trial(1, large_job());
  World& world = trial.world;
  trial.start_job();
  for (const HostIndex host : first_neighbours(View(world.first_endpoints(), 0), 7))
    for (Process* process : trial.on_hosts({host})) world.kill(*process);
  const Processes joiners = replace_host(trial, 7);
  world.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(joiners, &Process::in_job), 2);
}

}  // namespace
}  // namespace halyard::sim
