// A second fault comes between a silence and its verdict. The answer must be neither late nor false.
#include <gmock/gmock.h>

#include "membership/observer_graph.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each rank waits for its neighbours in a ring, and sends nothing.
struct Ring : Trial {
  explicit Ring(HostIndex hosts, size_t ranks_each = 1) : Trial(1, even_placement(hosts, ranks_each)) {
    start_job();
    for (Rank rank = 0; rank < size(); ++rank)
      for (const Rank step : {1, size() - 1})
        (*this)[rank].membership->monitor_data_peer({(rank + step) % size(), 0}, true, kLongAgo, world.now());
    world.run_for(1s);
  }

  Process& operator[](Rank rank) { return world.processes[rank]; }
  void isolate(const std::set<Machine>& side) {
    world.is_cut = [side](Machine from, Machine to) { return side.contains(from) != side.contains(to); };
  }
  bool has_answer(Rank waiter, Rank peer) {
    return (*this)[waiter].out || (*this)[waiter].told_of({peer, 0}) != kNever;
  }
  std::vector<halyard_cause> causes(Rank listener, Rank named) {
    std::vector<halyard_cause> told;
    for (const Process::Told& each : (*this)[listener].verdicts[named]) told.push_back(each.verdict.cause);
    if (told.empty()) (*this)[listener].verdicts.erase(named);
    return told;
  }

  // Lets everything settle, and returns what was untrue of all that the ranks were told.
  std::vector<std::string> falsehoods() {
    world.run_for(8s);
    for (const Process& listener : world.processes)
      for (const auto& [rank, told] : listener.verdicts)
        for (const Process::Told& each : told)
          expect(!(*this)[rank].in_job() || (each.verdict.cause == HALYARD_CAUSE_UNCONFIRMED && !listener.in_job()),
                 "rank {} was told that rank {} {}", listener.rank, rank, describe(each.verdict.cause));
    return world.violations;
  }
};

TEST(Unconfirmed, ARankThatLivesOnIsNeverSaidToHaveFailed) {
  for (const bool congested : {false, true}) {
    for (const HostIndex hosts : {3, 5, 24}) {
      for (Duration gap = 1300ms; gap <= 2300ms; gap += 100ms) {
        Ring ring(hosts);
        std::set<Machine> minority;
        for (Machine machine = 0; machine < (hosts - 1) / 2; ++machine) minority.insert(machine);
        if (congested) ring[0].membership->found_congestion(ring.world.now() + 10s, ring.world.now());
        ring.isolate({hosts - 1});
        ring.world.run_for(gap);
        ring.isolate(minority);
        EXPECT_THAT(ring.falsehoods(), IsEmpty()) << hosts << " hosts, " << gap / 1ms << " ms, " << congested;
      }
    }
  }
}

// The first host returns just as rank 0 and its other observers are cut off.
TEST(Unconfirmed, ARankThatIsCutOffWithAllItsObserversNamesNoRankThatLivesOn) {
  for (Duration gap = 1800ms; gap <= 2500ms; gap += 100ms) {
    Ring ring(24);
    const std::vector<Rank> observers = fixed_observers(ring[0].membership->view(), 0);
    std::set<Machine> side(observers.begin(), observers.end() - 1);
    side.insert(0);
    ring.isolate({static_cast<Machine>(observers.back())});
    ring.world.run_for(gap);
    ring.isolate(side);
    EXPECT_THAT(ring.falsehoods(), IsEmpty()) << gap / 1ms << " ms";
  }
}

TEST(Unconfirmed, IsNotTheCauseThatOneFaultIsGiven) {
  for (const HostIndex hosts : {3, 24, 100}) {
    Ring ring(hosts, 2);
    ring.isolate({0});
    ring.world.run_for(3s);
    for (Rank rank = 2; rank < ring.size(); ++rank)
      EXPECT_THAT(ring.causes(rank, 0), ElementsAre(HALYARD_CAUSE_SILENT));
  }
}

TEST(Unconfirmed, ASmallJobIsAnsweredInTimeAndOutlivesOneLossAndOnePause) {
  for (const HostIndex hosts : {3, 4}) {
    for (Duration gap = 1100ms; gap <= 2500ms; gap += 50ms) {
      SCOPED_TRACE(fmt::format("{} hosts, {} ms", hosts, gap / 1ms));
      Ring ring(hosts);
      ring.fault({&ring[0]});
      ring.world.kill(ring[0]);
      ring.world.after(gap, [&] { ring.world.pause(ring[2], 1500ms, false); });
      ring.await_answers();
      EXPECT_TRUE(ring.has_answer(1, 0));
      ring.finish();
      EXPECT_THAT(ring.world.violations, IsEmpty());
    }
  }
}

TEST(EarlyAnswer, ComesInTimeThoughTheSecondFaultLeavesNoMajority) {
  for (Duration gap = 500ms; gap <= 1400ms; gap += 100ms) {
    Ring ring(4, 2);
    ring.fault(ring.everyone());
    for (Process* process : ring.on_hosts({0})) ring.world.kill(*process);
    ring.world.after(gap, [&] { ring.isolate({3}); });
    ring.await_answers();
    for (Rank waiter = 2; waiter < 6; ++waiter)
      EXPECT_TRUE(ring.has_answer(waiter, 0) && ring.has_answer(waiter, 1)) << gap / 1ms << " ms, rank " << waiter;
  }
}

// To the first pings that get through, a cut that heals looks like a full link.
TEST(EarlyAnswer, ComesInTimeAFewSecondsAfterAnEarlierCutHasHealed) {
  for (Duration gap = 600ms; gap <= 1400ms; gap += 200ms) {
    Ring ring(4, 2);
    ring[2].membership->found_congestion(ring.world.now() + 10s, ring.world.now());
    ring.world.run_for(2500ms);
    ring.fault(ring.everyone());
    for (Process* process : ring.on_hosts({0})) ring.world.kill(*process);
    ring.world.after(gap, [&] { ring.isolate({3}); });
    ring.await_answers();
    EXPECT_TRUE(ring.has_answer(2, 1)) << gap / 1ms << " ms";
  }
}

// The news of the majority that the second host brings with it starts the first one's wait for a majority again.
TEST(EarlyAnswer, ComesInTimeThoughAnotherHostJoinsTheSideThatIsCutOff) {
  for (Duration gap = 1s; gap <= 2200ms; gap += 100ms) {
    Ring ring(7);
    ring.fault(ring.everyone());
    ring.isolate({0});
    ring.world.after(gap, [&] { ring.isolate({0, 3}); });
    // As it seems to the first ping that gets through to that host.
    ring.world.after(std::max<Duration>(gap, 1600ms),
                     [&] { ring[0].membership->found_congestion(ring.world.now() + 10s, ring.world.now()); });
    ring.await_answers();
    EXPECT_TRUE(ring.has_answer(0, 1) && ring.has_answer(1, 0)) << gap / 1ms << " ms";
    EXPECT_THAT(ring.falsehoods(), IsEmpty()) << gap / 1ms << " ms";
  }
}

// Rank 0 misses rank 1 until just after its answer is due. Once it has fenced rank 1, the two cannot both stay.
TEST(EarlyAnswer, ThatTurnsOutWrongCostsTheProcessThatGotIt) {
  Ring ring(3);
  ring.world.is_cut = [](Machine from, Machine to) { return from == 1 && to == 0; };
  ring.world.after(1300ms, [&] { ring.world.pause(ring[2], 1500ms); });
  ring.world.run_for(2850ms);
  ring.isolate({});
  ASSERT_THAT(ring.causes(0, 1), ElementsAre(HALYARD_CAUSE_UNCONFIRMED));
  EXPECT_THAT(ring.falsehoods(), IsEmpty());
  EXPECT_TRUE(ring[0].out);
}

TEST(SecondCut, IsAnsweredInTimeOnceAFullLinkHasDrained) {
  for (Duration gap = 1s; gap <= 2s; gap += 200ms) {
    Ring ring(4);
    ring.world.start_flow(ring[0], ring[1]);
    ring[2].membership->found_congestion(ring.world.now() + 10s, ring.world.now());
    ring.world.run_for(2500ms);
    ring.fault(ring.everyone());
    const Time second = ring.world.now() + gap;
    ring.world.is_cut = [&](Machine from, Machine to) {
      return (from == 1 && to == 0) || (from == 0 && ring.world.now() >= second);
    };
    ring.await_answers();
    EXPECT_TRUE(ring.has_answer(1, 0)) << gap / 1ms << " ms";
  }
}

// The detector repeats its latest finding whenever it has a backlog, and by then the job's clock may have caught up.
TEST(SecondCut, IsAnsweredInTimeThoughAnOldSignOfCongestionIsRepeated) {
  Ring ring(4);
  ring.world.start_flow(ring[0], ring[1]);
  const Time until = ring.world.now() + 10s;
  ring[1].membership->found_congestion(until, ring.world.now());
  ring.world.run_for(1s);
  ring[1].clock_lag = 5ms;
  ring.world.run_for(1500ms);
  ring.fault(ring.everyone());
  const Time second = ring.world.now() + 1900ms;
  ring.world.is_cut = [&](Machine from, Machine to) {
    return (from == 1 && to == 0) || (from == 0 && ring.world.now() >= second);
  };
  ring[1].membership->found_congestion(until, ring.world.now() - ring[1].clock_lag);
  ring.await_answers();
  EXPECT_TRUE(ring.has_answer(1, 0));
}

TEST(HostThatGoesDeafInStages, IsTheEndThatIsEvicted) {
  for (const HostIndex hosts : {3, 5}) {
    for (Duration gap = 1500ms; gap <= 1800ms; gap += 100ms) {
      Ring ring(hosts);
      const Time complete = ring.world.now() + gap;
      ring.world.is_cut = [&](Machine from, Machine to) {
        return to == 0 && (from == 1 || ring.world.now() >= complete);
      };
      ring.world.run_for(8s);
      for (const Process& process : ring.world.processes)
        EXPECT_EQ(process.in_job(), process.rank != 0) << hosts << " hosts, " << gap / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace halyard::sim
