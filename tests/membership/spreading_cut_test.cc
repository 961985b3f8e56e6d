// A cut that each host makes at its own moment, so that for a while it is many cuts between pairs.
#include <gtest/gtest.h>

#include "membership/observer_graph.h"
#include "membership/sim/large_losses.h"

namespace halyard::sim {
namespace {

class SpreadingCut : public testing::TestWithParam<int> {
 protected:
  static constexpr HostIndex kHosts = 40;

  static bool in_tenth(HostIndex host) { return host < kHosts / 10; }

  SpreadingCut() {
    world_.conditions = {.delay = 2ms, .jitter = 5ms, .lag = 20ms};
    trial_.start_job();
  }

  void cut_off_the_tenth(Duration spread) {
    std::vector<Time> stops_sending(kHosts);
    for (Time& when : stops_sending) when = world_.now() + trial_.dice.up_to(spread);
    world_.is_cut = [=, this](HostIndex from, HostIndex to) {
      return in_tenth(from) != in_tenth(to) && world_.now() >= stops_sending[from];
    };
    world_.run_for(spread + 3s);
  }

  Trial trial_{uint64_t(GetParam()), even_placement(kHosts, 4)};
  World& world_ = trial_.world;
};

TEST_P(SpreadingCut, CostsNobodyElseIfItTakesASecond) {
  cut_off_the_tenth(1s);
  for (const Process& process : world_.processes)
    EXPECT_EQ(process.out.has_value(), in_tenth(process.endpoint.host)) << "rank " << process.rank;
}

TEST_P(SpreadingCut, CostsOnlyWhoeverLosesAPartialPartitionIfItTakesFive) {
  cut_off_the_tenth(5s);
  for (const Process& process : world_.processes) {
    const bool fair = in_tenth(process.endpoint.host)
                          ? process.out.has_value()
                          : !process.out || process.out->verdict.cause == HALYARD_CAUSE_UNREACHABLE;
    EXPECT_TRUE(fair) << "rank " << process.rank;
  }
}

TEST_P(SpreadingCut, AnObserverWhoseQuestionNeverGotOutCallsNobodySilent) {
  const Process& observer = world_.processes[0];
  const Process& monitored = world_.processes[fixed_observers(observer.membership->view(), 0).back()];
  const Time mute_from = world_.now() + 200ms * GetParam();
  world_.is_cut = [&](HostIndex from, HostIndex to) {
    return (from == monitored.endpoint.host && to == 0) || (from == 0 && world_.now() >= mute_from);
  };
  world_.run_for(5s);
  const auto told = observer.verdicts.find(monitored.rank);
  EXPECT_TRUE(told == observer.verdicts.end() || told->second.front().verdict.cause != HALYARD_CAUSE_SILENT);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpreadingCut, testing::Range(1, 7));

// Two hosts of a large job exchange data, and observe each other. The parameter says which of them is being cut off.
class FirstPairOfASpreadingCut : public testing::TestWithParam<bool> {
 protected:
  static constexpr HostIndex kHosts = 64;  // of one rank each

  FirstPairOfASpreadingCut() {
    world_.conditions = {.delay = 1ms, .jitter = 2ms, .lag = 5ms};
    trial_.start_job();
    world_.start_flow(faulty_, healthy_);
    world_.run_for(500ms);
    trial_.fault({&faulty_});
  }

  std::vector<Rank> observers_of(Rank rank) const { return fixed_observers(View(world_.endpoints(), rank), rank); }
  void expect_only_the_faulty_host_lost_in_time() {
    trial_.await_answers();
    trial_.expect_told(trial_.all_but({&faulty_}), {&faulty_});
    trial_.expect_out({&faulty_});
    trial_.expect_no_false_verdicts();
    EXPECT_EQ(world_.violations, std::vector<std::string>());
  }

  Trial trial_{1, even_placement(kHosts, 1)};
  World& world_ = trial_.world;
  Process& faulty_ = world_.processes[GetParam() ? 0 : observers_of(0).back()];
  Process& healthy_ = world_.processes[GetParam() ? observers_of(0).back() : 0];
};
INSTANTIATE_TEST_SUITE_P(EitherEnd, FirstPairOfASpreadingCut, testing::Bool());

TEST_P(FirstPairOfASpreadingCut, LosesTheEndThatHasAlsoLostHostsWhichAreNotItsPeers) {
  const std::vector<Rank> observers = observers_of(faulty_.rank);
  world_.is_cut = [&](Machine from, Machine to) {
    const bool lost_stranger = from % 3 == 0 && std::ranges::count(observers, from) == 0;
    return to == faulty_.machine() && (from == healthy_.machine() || lost_stranger);
  };
  expect_only_the_faulty_host_lost_in_time();
}

TEST_P(FirstPairOfASpreadingCut, IsAnsweredInTimeThoughOneEndLosesEveryoneASecondLater) {
  const Time complete = world_.now() + 1s;
  world_.is_cut = [&](Machine from, Machine to) {
    if (from != faulty_.machine() && to != faulty_.machine()) return false;
    return from == healthy_.machine() || world_.now() >= complete;
  };
  expect_only_the_faulty_host_lost_in_time();
}

// Both ends then miss most of their witnesses. The healthy one may miss more, by chance or because it has more of them.
TEST(ColdNetwork, CostsNeitherOfTwoHostsThatAThirdIsCutFrom) {
  constexpr HostIndex kHosts = 35;
  for (HostIndex faulty = 0; faulty < kHosts - 3; ++faulty) {
    Trial trial(faulty, even_placement(kHosts, 1));
    World& world = trial.world;
    trial.start_job();
    const std::set<Machine> healthy{32, 33 + faulty % 2};
    for (const Machine other : healthy) world.start_flow(world.processes[faulty], world.processes[other]);
    world.run_for(500ms);
    world.conditions.cold_hold = 4s;
    trial.fault(trial.on_hosts({faulty}));
    world.is_cut = [&](Machine from, Machine to) { return to == faulty && healthy.contains(from); };
    trial.await_answers();
    trial.expect_out(trial.on_hosts({faulty}));
    trial.expect_no_false_verdicts();
    EXPECT_EQ(world.violations.size(), 0U) << "host " << faulty << ": " << world.violations.front();
  }
}

TEST(HaloJob, ThatLosesHostsOverFiveSecondsLosesNoOtherAndIsAnsweredInTime) {
  const LargeLoss loss{.hosts = 48, .lost = 2, .spread = 5s, .filters = LargeLoss::Filters::kBothWays};
  EXPECT_TRUE(HaloJob(1, loss).suffer_loss().is_flawless());
}

TEST(HaloJob, EvictsNobodyThoughEveryNewRouteTakesSecondsToOpen) {
  EXPECT_TRUE(HaloJob(1, {.hosts = 48, .lost = 2, .first_contact = 6s, .lag = 60ms}).suffer_loss().is_flawless());
}

// Host 0 loses the others one at a time, so slowly that each pair is alone when it is due. Nothing tells the ends of
// the first pair apart. After that, host 0 explains all the pairs, though the first has since been evicted.
TEST(SlowlySpreadingCut, EvictsTheCommonHostAndNotOneFromEachPair) {
  Trial trial(1, even_placement(8, 1));
  World& world = trial.world;
  trial.start_job();
  for (Rank rank = 1; rank < trial.size(); ++rank) world.start_flow(world.processes[0], world.processes[rank]);
  world.run_for(500ms);
  const Time began = world.now();
  world.is_cut = [&](Machine from, Machine to) {
    const Machine other = std::max(from, to);
    return std::min(from, to) == 0 && other <= 3 && world.now() >= began + 4s * (other - 1);
  };
  world.run_for(3s);
  ASSERT_TRUE(world.processes[1].out);
  world.kill(world.processes[1]);
  world.run_for(9s);
  for (Rank rank : {0, 2, 3}) EXPECT_EQ(world.processes[rank].out.has_value(), rank == 0) << "rank " << rank;
}

// Each cut has one host in all of its broken pairs, which is the one that should go. Each is in a new incarnation.
TEST(CommonHost, IsTheOneToGoInACutFromTwoOthers) {
  for (const auto& [host, one, other] : {std::array<Machine, 3>{6, 2, 3}, {0, 6, 1}}) {
    Trial trial(1, even_placement(7, 1));
    World& world = trial.world;
    trial.start_job();
    for (const Machine end : {one, other}) world.start_flow(world.processes[host], world.processes[end]);
    world.run_for(host == 6 ? 500ms : 300ms);
    world.is_cut = [common = host, ends = std::set{one, other}](Machine from, Machine to) {
      return (from == common && ends.contains(to)) || (to == common && ends.contains(from));
    };
    world.run_for(3500ms);
    for (const Process& process : world.processes) EXPECT_EQ(process.in_job(), process.machine() != host);
  }
}

TEST(CommonHost, IsTheOneToGoWhenItLosesAllItsDataThoughHeartbeatsPass) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    for (const Machine host : {2, 0}) {
      Trial trial(seed, even_placement(3 + seed % 3, 2));
      World& world = trial.world;
      trial.start_job();
      const Processes inside = trial.on_hosts({host});
      const Processes outside = trial.all_but(inside);
      for (Process* one : inside)
        for (Process* other : outside) world.start_flow(*one, *other);
      world.run_for(300ms);
      for (Process* one : inside)
        for (Process* other : outside) world.black_holes.insert(std::minmax(one->rank, other->rank));
      world.run_for(3500ms);
      for (const Process& process : world.processes)
        EXPECT_EQ(process.in_job(), process.machine() != host) << "rank " << process.rank << ", seed " << seed;
    }
  }
}

TEST(DataWitnesses, AreTheOtherEndsIfEveryHostIsOneAndThereAreSeveral) {
  for (const HostIndex hosts : {2, 3, 5}) {
    Trial trial(1, even_placement(hosts, 1));
    World& world = trial.world;
    trial.start_job();
    for (Rank rank = 1; rank < trial.size(); ++rank) world.start_flow(world.processes[0], world.processes[rank]);
    world.run_for(500ms);
    for (Rank rank = 1; rank < trial.size(); ++rank) world.black_holes.emplace(0, rank);
    world.run_for(1500ms);
    const auto witnesses_of = [&](Rank rank) { return world.processes[rank].membership->data_witnesses(world.now()); };
    EXPECT_EQ(witnesses_of(0).size(), hosts == 2 ? 0 : std::min<size_t>(hosts - 1, thresholds::kDataWitnesses));
    EXPECT_EQ(std::ranges::count(witnesses_of(1), 0), 0);
  }
}

// Host 0 is in more broken pairs than host 10, but two of those are explained by hosts that are in still more.
TEST(PartitionReports, EvictTheFewHostsThatExplainAllTheBrokenPairs) {
  std::vector<Endpoint> endpoints(20);
  for (size_t rank = 0; rank < endpoints.size(); ++rank) endpoints[rank].host = rank;
  const Time now(1h);
  const View view(endpoints, 0);
  const Timing timing(2s, 60s, view.host_count());
  const JobClock clock(now, timing.tick);
  HeartbeatVector vector(timing, view, clock, 0);
  PartitionReports reports(timing, view, clock, vector);
  for (Rank rank = 0; rank < view.size(); ++rank) vector.note_alive(rank, clock.stamp(now));
  const std::map<Rank, std::vector<Rank>> broken{{10, {0, 1}}, {11, {0, 2, 3, 4}}, {12, {0, 5, 6, 7}}};
  for (const auto& [faulty, others] : broken)
    for (const Rank other : others) reports.report_unreachable(other, faulty, now);

  for (const auto& [faulty, others] : broken) {
    for (const Rank other : others) {
      EXPECT_EQ(reports.loser(faulty, other, now), faulty);
      EXPECT_EQ(reports.loser(other, faulty, now), faulty);
    }
  }
}

TEST(PartitionReports, ThoseBetweenHostsLeaveRoomForOneWithinAHost) {
  std::vector<Endpoint> endpoints(200);
  for (size_t rank = 0; rank < endpoints.size(); ++rank) endpoints[rank].host = rank / 2;
  const Time now(1h);
  const View view(endpoints, 0);
  const Timing timing(2s, 60s, view.host_count());
  const JobClock clock(now, timing.tick);
  const HeartbeatVector vector(timing, view, clock, 0);
  PartitionReports reports(timing, view, clock, vector);
  for (Rank one = 0; one < view.size(); one += 2)
    for (Rank other = 0; other < one; other += 2) reports.report_unreachable(one, other, now);
  EXPECT_FALSE(reports.any_within(0));
  reports.report_unreachable(0, 1, now);
  EXPECT_TRUE(reports.any_within(0));
}

}  // namespace
}  // namespace halyard::sim
