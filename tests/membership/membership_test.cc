// Single behaviours, staged by hand on the simulator's world.
#include <gtest/gtest.h>

#include "membership/observer_graph.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

struct Staged {
  Dice dice;
  World world;

  explicit Staged(const std::vector<HostIndex>& placement, Duration failure_timeout = 2s, uint64_t seed = 1)
      : dice(seed), world(placement, failure_timeout, dice) {
    for (Process& process : world.processes) world.start(process);
    world.run_for(2s);
  }
  Process& operator[](Rank rank) { return world.processes[rank]; }
};

TEST(Membership, WithTheTimeoutOffNoPauseIsAFailureButAnExitIs) {
  Staged job({0, 0, 1, 1}, 0s);
  job.world.pause(job[0], 1h);
  job.world.run_for(1h + 1s);
  EXPECT_FALSE(job[0].out);
  EXPECT_TRUE(job[2].verdicts.empty());
  job.world.kill(job[3]);
  job.world.run_for(100ms);
  EXPECT_NE(job[0].told_of({3, 0}), kNever);
}

TEST(Membership, TheOnlyWitnessOfAnExitPassesItOnBeforeItsProgramCanExitToo) {
  Staged job({0, 0, 0, 0, 1, 1, 1});
  for (const Rank rank : {6, 5}) {  // the news of the first has only just gone when the second comes
    job.world.kill(job[rank]);
    while (job[4].told_of({rank, 0}) == kNever) job.world.run_for(100us);
  }
  job.world.kill(job[4]);
  job.world.run_for(500ms);
  EXPECT_NE(job[0].told_of({5, 0}), kNever);
}

TEST(Membership, ProgramsThatExitOnAFailureAllBlameTheFirstThoughDatagramsAreLost) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Staged job({0, 0, 0, 0}, 2s, seed);
    job.world.conditions = {.loss = 0.02, .delay = {}, .jitter = {}};
    job.world.pause(job[3], 10ms);  // which leaves one observer
    job.world.kill(job[2]);
    for (Duration passed{}; passed < 20ms; passed += 100us) {
      job.world.run_for(100us);
      const auto told = std::ranges::find_if(job.world.processes,
                                             [](const Process& each) { return !each.dead && !each.verdicts.empty(); });
      if (told == job.world.processes.end()) continue;
      ASSERT_EQ(told->first_blamed, 2) << "seed " << seed;
      job.world.kill(*told);
    }
  }
}

TEST(Membership, OnePausedRankDoesNotSilenceAHostThatIsFullerThanTheRest) {
  Staged job({0, 0, 1, 2, 3});
  job.world.pause(job[0], 10s);
  job.world.run_for(5s);
  EXPECT_EQ(job[2].verdicts.size(), 1);
  EXPECT_FALSE(job[1].out);
}

TEST(Membership, AHostThatHearsButIsNotHeardIsToldThatItIsOut) {
  Staged job({0, 1, 2});
  job.world.is_cut = [](HostIndex from, HostIndex) { return from == 0; };
  job.world.run_for(3s);
  EXPECT_EQ(job[0].out.value().verdict, (Verdict{{0, 0}, HALYARD_CAUSE_SILENT}));
}

TEST(Membership, AHostThatMissesAnotherAndIsThenCutOffDoesNotCallItSilent) {
  for (Duration before = 500ms; before <= 1500ms; before += 50ms) {
    Staged job({0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5});
    job.world.is_cut = [](HostIndex from, HostIndex to) { return from == 3 && to == 5; };
    job.world.run_for(before);
    job.world.is_cut = [](HostIndex from, HostIndex to) { return (from == 5) != (to == 5); };
    job.world.run_for(4s);
    for (const Rank accuser : {10, 11})
      for (const Rank healthy : {6, 7}) EXPECT_EQ(job[accuser].told_of({healthy, 0}), kNever) << before / 1ms << " ms";
  }
}

TEST(Membership, AHostWhoseObserversAllWentWithItIsMissedInTime) {
  Staged job(even_placement(100, 1));
  const std::vector<Rank> observers = fixed_observers(job[0].membership->view(), 0);
  job.world.kill(job[0]);
  for (const Rank observer : observers) job.world.kill(job[observer]);
  job.world.run_for(3s);
  for (const Process& process : job.world.processes)
    EXPECT_TRUE(process.dead || process.verdicts.size() == observers.size() + 1) << process.rank;
}

TEST(Membership, ARankThatStopsWithAllItsObserversIsMissedInTime) {
  std::vector<HostIndex> placement(100);
  for (size_t rank = 0; rank < placement.size(); ++rank) placement[rank] = rank / 20;
  for (const Duration later : {0ms, 300ms, 1500ms}) {
    Staged job(placement);
    for (const Rank observer : fixed_observers(job[0].membership->view(), 0)) job.world.pause(job[observer], 10s);
    job.world.run_for(later);
    job.world.pause(job[0], 10s);
    job.world.run_for(3s);
    for (const Process& process : job.world.processes)
      EXPECT_TRUE(process.paused_until > job.world.now() || process.told_of({0, 0}) != kNever) << process.rank;
  }
}

TEST(Membership, ARankThatPausesBrieflyAsItsObserversAreDeclaredFailedStaysIn) {
  for (const Duration later : {700ms, 900ms, 1500ms}) {
    Staged job(std::vector<HostIndex>(40));
    for (const Rank observer : fixed_observers(job[0].membership->view(), 0)) job.world.pause(job[observer], 10s);
    job.world.run_for(later);
    job.world.pause(job[0], 1500ms);
    job.world.run_for(5s);
    EXPECT_FALSE(job[0].out);
  }
}

TEST(Membership, AHostThatLosesAllItsObserversStaysIn) {
  Staged job(even_placement(100, 1));
  const std::vector<Rank> observers = fixed_observers(job[0].membership->view(), 0);
  for (const Rank observer : observers) job.world.kill(job[observer]);
  job.world.run_for(3s);
  EXPECT_EQ(job[0].verdicts.size(), observers.size());
  job.world.run_for(5s);
  EXPECT_FALSE(job[0].out);
}

TEST(Membership, AHostWhoseObserversAllGoDeafStaysIn) {
  Staged job(even_placement(100, 1));
  const std::vector<Rank> observers = fixed_observers(job[0].membership->view(), 0);
  const auto is_deaf = [&](HostIndex host) { return std::ranges::count(observers, Rank(host)) != 0; };
  job.world.is_cut = [&](HostIndex, HostIndex to) { return is_deaf(to); };
  job.world.run_for(3s);
  EXPECT_EQ(job[0].verdicts.size(), observers.size());
  job.world.run_for(5s);
  EXPECT_FALSE(job[0].out);
}

TEST(Membership, ReplayedHeartbeatsDoNotKeepADeadProcessAlive) {
  Staged job({0, 1, 2});
  job.world.pause(job[0], 1s);
  job.world.run_for(900ms);
  const std::vector<Packet> overheard = job[0].received;
  job.world.run_for(1s);
  job.world.kill(job[1]);
  job.world.kill(job[2]);
  for (int tenth = 0; tenth < 30; ++tenth) {
    job[0].received.insert(job[0].received.end(), overheard.begin(), overheard.end());
    job.world.run_for(100ms);
  }
  EXPECT_TRUE(job[0].out);
}

TEST(Membership, TalkingToEveryoneCostsNoMoreThanTalkingToAFew) {
  const auto datagrams = [](Rank peers) {
    Staged job(even_placement(200, 1));
    for (Rank peer = 1; peer <= peers; ++peer)
      job[0].membership->monitor_data_peer({peer, 0}, true, kLongAgo, job.world.now());
    job.world.traffic = {};
    job.world.run_for(5s);
    return job.world.traffic.datagrams;
  };
  EXPECT_LT(datagrams(199), datagrams(20) + 400);
}

TEST(Membership, AStallIsExcusedUntilTheSetUpDeadlineIfNoFrameHasEverCome) {
  Staged job({0, 1, 2});
  const Time since = job.world.now();
  job[0].membership->monitor_data_peer({1, 0}, true, since + 10s, since);
  while (job[2].verdicts.empty() && job.world.now() < since + 20s) {
    job[0].membership->stalled({1, 0}, {.since = since}, job.world.now());
    job.world.run_for(100ms);
  }
  EXPECT_GE(job.world.now(), since + 10s);
  EXPECT_LE(job.world.now(), since + 11s);
}

TEST(ObserverGraph, IsSymmetricConnectedAndSparseWhoeverHasFailed) {
  Dice dice(1);
  for (int round = 0; round < 40; ++round) {
    std::vector<Endpoint> endpoints(dice.between(2, 300));
    const int hosts = dice.between(1, 60);
    for (size_t rank = 0; rank < endpoints.size(); ++rank) endpoints[rank].host = dice.between(0, hosts - 1);
    View view(endpoints, 0);
    for (const int rank : dice.some(dice.between(0, view.size() - 1), view.size() - 1))
      view.add(Verdict{{rank + 1, 0}, HALYARD_CAUSE_EXITED});

    std::set<Rank> reached{0};
    for (std::vector<Rank> next{0}; !next.empty();) {
      const Rank rank = next.back();
      next.pop_back();
      const std::vector<Rank> observers = fixed_observers(view, rank);
      EXPECT_LE(observers.size(), 7 + 7 * 4);
      for (const Rank observer : observers) {
        EXPECT_EQ(std::ranges::count(fixed_observers(view, observer), rank), 1);
        if (reached.insert(observer).second) next.push_back(observer);
      }
    }
    EXPECT_EQ(std::ssize(reached), view.living_count());
  }
}

TEST(ObserverGraph, GivesEveryHostFourOthersWhateverTheSize) {
  std::vector<Endpoint> endpoints(4);
  for (HostIndex host = 0; host < endpoints.size(); ++host) endpoints[host].host = host;
  while (endpoints.size() < 1024) {
    endpoints.push_back({.host = static_cast<HostIndex>(endpoints.size())});
    const View view(endpoints, 0);
    for (HostIndex host = 0; host < endpoints.size(); ++host)
      ASSERT_GE(first_neighbours(view, host).size(), 4) << "host " << host << " of " << endpoints.size();
  }
}

TEST(View, IsTheSameInWhateverOrderTheFactsCome) {
  const std::vector<Endpoint> endpoints(4);
  const std::vector<Update> facts{
      Verdict{{1}, HALYARD_CAUSE_EXITED},     Verdict{{1}, HALYARD_CAUSE_SILENT},
      Verdict{{2}, HALYARD_CAUSE_SILENT},     EpochBroadcast{.topic = 7, .round = 1},
      EpochBroadcast{.topic = 7, .round = 2},
  };
  std::array order{0, 1, 2, 3, 4};
  std::set<uint64_t> digests;
  do {
    View view(endpoints, 0);
    for (const int index : order) std::visit([&](const auto& update) { view.add(update); }, facts[index]);
    EXPECT_TRUE(view.has_stopped({1}));
    EXPECT_EQ(view.unstopped(), std::set<Rank>{2});
    EXPECT_EQ(view.round_of(7), 2);
    digests.insert(view.digest());
  } while (std::next_permutation(order.begin(), order.end()));
  EXPECT_EQ(digests.size(), 1);
}

}  // namespace
}  // namespace halyard::sim
