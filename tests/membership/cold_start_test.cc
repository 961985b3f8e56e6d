// A large job starts on a network that is slow to open the route between two of its hosts.
#include <gtest/gtest.h>

#include "membership/observer_graph.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

class ColdStart : public testing::Test {
 protected:
  static constexpr HostIndex kHosts = 64;  // of one rank each

  ColdStart() {
    for (Process& process : world_.processes) world_.start(process);
  }

  // Each runs the job for that long.
  void cut_route_from(HostIndex host, Duration span) {
    world_.is_cut = [host](HostIndex from, HostIndex to) { return from == host && to == 0; };
    world_.run_for(span);
  }
  void open_all_routes(Duration span) { cut_route_from(kHosts, span); }

  // A cut evicts one of two hosts only if they exchange data. This says that they will, without sending any, so that
  // the verdict rests on heartbeats alone.
  void declare_traffic_with(Rank rank) {
    world_.processes[0].membership->monitor_data_peer({rank, 0}, true, world_.now(), world_.now());
  }

  Rank stranger() const {
    Rank rank = 1;
    while (std::ranges::count(observers_, rank)) ++rank;
    return rank;
  }
  int in_job() const { return static_cast<int>(std::ranges::count_if(world_.processes, &Process::in_job)); }

  Dice dice_{1};
  World world_{even_placement(kHosts, 1), 2s, dice_};
  const std::vector<Rank> observers_ = fixed_observers(View(world_.endpoints(), 0), 0);
};

TEST_F(ColdStart, WaitsOnlyTenSecondsForOneObserverThatCannotBeHeard) {
  cut_route_from(observers_[0], 9s);
  EXPECT_EQ(in_job(), kHosts - 1);
  cut_route_from(observers_[0], 2s);
  EXPECT_EQ(in_job(), kHosts);
}

TEST_F(ColdStart, WaitsWhileMostOfAHostsObserversCannotBeHeard) {
  world_.is_cut = [&](HostIndex from, HostIndex to) { return to == 0 && from != 0 && Rank(from) != observers_[0]; };
  world_.run_for(15s);
  EXPECT_FALSE(world_.processes[0].ready);
}

TEST_F(ColdStart, EvictsNobodyIfASlowRouteStallsAgain) {
  declare_traffic_with(observers_[0]);
  for (int flaps = 0; flaps < 3; ++flaps) {
    cut_route_from(observers_[0], 7s);
    open_all_routes(500ms);
  }
  open_all_routes(5s);
  EXPECT_EQ(in_job(), kHosts);
}

TEST_F(ColdStart, EvictsNobodyIfASlowRouteStallsAgainUnderData) {
  world_.run_for(2s);
  world_.start_flow(world_.processes[0], world_.processes[stranger()]);
  cut_route_from(stranger(), 7s);
  open_all_routes(500ms);
  cut_route_from(stranger(), 7s);
  open_all_routes(5s);
  EXPECT_EQ(in_job(), kHosts);
}

TEST_F(ColdStart, AnswersACutOfARouteThatOpenedAtOnce) {
  declare_traffic_with(observers_[0]);
  open_all_routes(500ms);
  cut_route_from(observers_[0], 3s);
  EXPECT_EQ(in_job(), kHosts - 1);
}

TEST_F(ColdStart, AnswersACutOfASlowRouteOnceItHasSettled) {
  declare_traffic_with(observers_[0]);
  cut_route_from(observers_[0], 7s);
  open_all_routes(5500ms);
  cut_route_from(observers_[0], 3s);
  EXPECT_EQ(in_job(), kHosts - 1);
}

TEST_F(ColdStart, AnswersACutOfASlowRouteThatNeverSettlesByTheDeadline) {
  declare_traffic_with(observers_[0]);
  cut_route_from(observers_[0], 7s);
  open_all_routes(500ms);
  cut_route_from(observers_[0], 63s - 7500ms);
  EXPECT_EQ(in_job(), kHosts - 1);
}

TEST_F(ColdStart, AnswersTheLossOfAHostWhoseRoutesHaveNotSettled) {
  world_.is_cut = [](HostIndex from, HostIndex to) { return from != to; };
  world_.run_for(2s);
  open_all_routes(1s);
  world_.kill(world_.processes[0]);
  world_.run_for(3s);
  for (const Process& process : world_.processes) EXPECT_TRUE(process.dead || process.told_of({0, 0}) != kNever);
}

}  // namespace
}  // namespace halyard::sim
