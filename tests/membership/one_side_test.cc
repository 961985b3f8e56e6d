// Only one side of a cut goes on, however the cut comes about. The world's OneSideJudge watches every step.
#include <gmock/gmock.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

using testing::IsEmpty;

struct Job : Trial {
  explicit Job(const std::vector<HostIndex>& placement) : Trial(1, placement) { start_job(); }

  Process& operator[](Rank rank) { return world.processes[rank]; }
  void crash(Rank rank) {
    world.kill((*this)[rank]);
    world.announce_exit((*this)[rank]);
  }
};

TEST(OneSide, AMinorityThatIsCutOffInTwoStagesStopsWhateverTheGap) {
  for (Duration gap{}; gap <= 2300ms; gap += 50ms) {
    Job job({0, 0, 1, 1, 2});
    for (const Rank rank : {0, 1}) job.world.start_flow(job[rank], job[rank + 2]);
    job.world.run_for(500ms);
    const Time second = job.world.now() + gap;
    job.world.is_cut = [&](Machine from, Machine to) {
      return std::min(from, to) == 0 && (std::max(from, to) == 1 || job.world.now() >= second);
    };
    job.world.run_until(second + 3s);
    EXPECT_TRUE(job[0].out && job[1].out) << gap / 1ms << " ms";
    job.world.run_for(5s);
    EXPECT_THAT(job.world.violations, IsEmpty()) << gap / 1ms << " ms";
  }
}

// The healthy end is evicted, which leaves the two sides even.
TEST(OneSide, ABareMajorityGoesOnThoughACutInStagesCostsItAHost) {
  for (const auto& [hosts, each] : {std::pair(3, 1), std::pair(3, 2), std::pair(5, 1), std::pair(35, 1)}) {
    const Machine minority = hosts / 2;
    for (Duration gap = 1500ms; gap <= 3s; gap += 250ms) {
      Job job(even_placement(hosts, each));
      for (Rank place = 0; place < each; ++place) job.world.start_flow(job[place], job[Rank(minority) * each + place]);
      job.world.run_for(500ms);
      const Time second = job.world.now() + gap;
      job.world.is_cut = [&](Machine from, Machine to) {
        const auto [lower, higher] = std::minmax(from, to);
        return lower < minority && higher >= minority &&
               ((lower == 0 && higher == minority) || job.world.now() >= second);
      };
      job.world.run_until(second + 3s);
      job.expect_written_off(job[0]);
      EXPECT_TRUE(job[0].out && job[job.size() - 1].in_job()) << hosts << " hosts, " << gap / 1ms << " ms";
      EXPECT_THAT(job.world.violations, IsEmpty()) << hosts << " hosts, " << gap / 1ms << " ms";
    }
  }
}

TEST(OneSide, ABareMajorityGoesOnThoughTheCutIsCompletedAfterItsEviction) {
  Job job({0, 1, 2});
  job.world.start_flow(job[0], job[1]);
  job.world.run_for(500ms);
  job.world.is_cut = [](Machine from, Machine to) { return from + to == 1; };
  job.world.run_for(2900ms);
  ASSERT_TRUE(job[1].out);
  job.world.is_cut = [](Machine from, Machine to) { return from == 0 || to == 0; };
  job.expect_written_off(job[0]);
  EXPECT_TRUE(job[2].in_job());
  EXPECT_THAT(job.world.violations, IsEmpty());
}

// Both ranks of host 1 would be evicted, which is more than the majority's margin.
TEST(OneSide, TheMajorityLosesNobodyIfACutIsCompletedJustBeforeItsEviction) {
  for (Duration gap = 1500ms; gap <= 2250ms; gap += 50ms) {
    Job job({0, 0, 1, 1, 2});
    for (const Rank rank : {0, 1}) job.world.start_flow(job[rank], job[rank + 2]);
    job.world.run_for(500ms);
    const Time first = job.world.now();
    job.world.is_cut = [&](Machine from, Machine to) {
      return std::min(from, to) == 0 && (std::max(from, to) == 1 || job.world.now() >= first + gap);
    };
    job.world.run_for(3s);
    EXPECT_NE(job[2].told_of({0, 0}), kNever) << gap / 1ms << " ms";
    job.world.run_for(5s);
    for (Rank rank = 0; rank < job.size(); ++rank) EXPECT_EQ(job[rank].in_job(), rank >= 2) << gap / 1ms << " ms";
  }
}

TEST(OneSide, RanksThatHaveCrashedMakeNoMajority) {
  Job job({0, 0, 0, 1, 1});
  for (const Rank rank : {1, 2}) job.crash(rank);
  job.world.run_for(300ms);
  job.world.is_cut = [](Machine, Machine) { return true; };
  job.world.run_for(8s);
  EXPECT_TRUE(job[0].out);
  EXPECT_TRUE(job[3].in_job() && job[4].in_job());
}

TEST(OneSide, AHostThatIsNotHeardHasStoppedBeforeItIsWrittenOffThoughItHearsNothingOfItsVerdict) {
  Job job({0, 1, 2});
  const Time deaf_from = job.world.now() + 2s;
  job.world.is_cut = [&](Machine from, Machine to) { return from == 0 || (to == 0 && job.world.now() >= deaf_from); };
  job.world.run_for(4s);
  EXPECT_TRUE(job.is_written_off(job[0]));
  EXPECT_THAT(job.world.violations, IsEmpty());
}

TEST(OneSide, TwoProcessesOfOneMachineThatEachHaveAVerdictOnTheOtherDoNotBothGoOn) {
  Job job({0, 0});
  for (const Rank rank : {0, 1}) job[rank].membership->handle_liveness_stamp({1 - rank, 0}, kLongAgo, job.world.now());
  for (const Rank rank : {0, 1}) job.world.broadcast_epoch(job[rank], {.topic = 1, .round = 1, .author = {rank, 0}});
  job.world.run_for(5s);
  EXPECT_TRUE(job[0].out || job[1].out);
}

// Host 0 is lost, and the programs on host 1 exit as soon as they hear of it.
TEST(OneSide, ProgramsThatExitOnAVerdictDoNotTakeTheMajorityWithThem) {
  for (const HostIndex each : {1, 4, 12}) {
    std::vector<HostIndex> placement;
    for (HostIndex host = 0; host < 3 * each; ++host) placement.insert(placement.end(), 2, host);
    Job job(placement);
    const Rank third = job.size() / 3;
    for (Rank rank = 0; rank < third; ++rank) job.world.kill(job[rank]);
    for (int step = 0; step < 8000; ++step) {
      job.world.run_for(1ms);
      for (Rank rank = third; rank < 2 * third; ++rank)
        if (!job[rank].dead && !job[rank].verdicts.empty()) job.crash(rank);
    }
    for (Rank rank = 2 * third; rank < job.size(); ++rank) EXPECT_TRUE(job[rank].in_job()) << each << ", rank " << rank;
    job.world.run_for(5s);
    EXPECT_TRUE(job.is_written_off(job[0])) << each;
  }
}

// Host 1 hears of the first exits, which make it the majority. Host 0 must not count them together with the last.
TEST(OneSide, ALateExitRevivesNoVoteOfAnEarlierOne) {
  Job job({0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1});
  job.world.run_for(1s);
  for (const Rank rank : {1, 2, 3, 4, 5}) job.crash(rank);
  job.world.run_for(300ms);
  job.world.is_cut = [](Machine, Machine) { return true; };
  for (const Rank rank : {6, 7, 8}) {
    job.world.run_for(660ms);
    job.crash(rank);
  }
  job.world.run_for(10s);
  EXPECT_TRUE(job[0].out);
  EXPECT_TRUE(job[9].in_job());
  EXPECT_THAT(job.world.violations, IsEmpty());
}

// One voter is lost, and the programs on the others exit when they hear of it. Then the hosts that are left are cut.
TEST(OneSide, VotersThatHaveExitedAreNoMajorityByThemselves) {
  Trial trial(1, even_placement(6, 1));
  World& world = trial.world;
  world.most_voters = 3;
  trial.start_job();
  const View view(world.endpoints(), 0, world.most_voters);
  world.kill(world.processes[view.voters().front()]);
  world.run_for(3s);
  for (const HostIndex voter : view.voters().subspan(1)) {
    world.kill(world.processes[voter]);
    world.announce_exit(world.processes[voter]);
  }
  world.run_for(500ms);
  world.is_cut = [](Machine, Machine) { return true; };
  world.run_for(10s);
  EXPECT_LE(std::ranges::count_if(world.processes, &Process::in_job), 1);
  EXPECT_THAT(world.violations, IsEmpty());
}

TEST(OneSide, AJobDwindlesToTwoHostsIfItLosesThemOneAtATime) {
  Job job(even_placement(7, 1));
  for (Rank rank = 6; rank >= 2; --rank) {
    job.world.kill(job[rank]);
    job.world.run_for(3500ms);
  }
  job.world.run_for(5s);
  EXPECT_TRUE(job[0].in_job() && job[1].in_job());
}

TEST(UnheardVerdict, IsNotToldToTheProgramsOfAHostThatHasGoneMute) {
  for (Duration gap = 1s; gap <= 2300ms; gap += 100ms) {
    Job job({0, 0, 1, 1, 2, 2});
    job.world.start_flow(job[2], job[4]);
    job.world.run_for(500ms);
    const Time began = job.world.now();
    job.world.is_cut = [&](Machine from, Machine to) {
      return (from == 2 && to == 1) || (from == 1 && job.world.now() >= began + gap);
    };
    job.world.run_for(3s);
    EXPECT_TRUE(job[2].out || job[4].out) << gap / 1ms << " ms";
    job.world.run_for(5s);
    for (const Rank rank : {2, 3})
      EXPECT_TRUE(job[4].out || job[rank].told_of({4, 0}) == kNever) << gap / 1ms << " ms, rank " << rank;
  }
}

// Hosts 2 and 3 of five lose host 0, and then the other two.
TEST(UnheardVerdict, IsNotToldToTheOtherHostsOfAMinority) {
  for (Duration gap = 1s; gap <= 2300ms; gap += 100ms) {
    Job job({0, 1, 2, 2, 3, 4, 4});
    job.world.start_flow(job[2], job[0]);
    job.world.run_for(500ms);
    const Time began = job.world.now();
    const auto is_minority = [](Machine machine) { return machine == 2 || machine == 3; };
    job.world.is_cut = [&](Machine from, Machine to) {
      return (from == 0 && to == 2) || (is_minority(from) && !is_minority(to) && job.world.now() >= began + gap);
    };
    job.world.run_for(8s);
    for (const Rank rank : {2, 3, 4})
      EXPECT_TRUE(job[0].out || job[rank].told_of({0, 0}) == kNever) << gap / 1ms << " ms, rank " << rank;
  }
}

// Rank 0 hears of one eviction after another from rank 1, and the majority's acknowledgements do not reach it.
TEST(UnheardVerdict, IsNotHeldBackByLaterOnes) {
  Job job(even_placement(8, 1));
  job.world.is_cut = [](Machine from, Machine to) { return to == 0 ? from != 1 : from >= 5; };
  for (Rank evicted = 5; evicted < 8; ++evicted) {
    const Datagram notice{.header = {.kind = Datagram::Kind::kFailureNotice, .to = {1, 0}},
                          .verdicts = {{{evicted, 0}, HALYARD_CAUSE_UNREACHABLE}}};
    job[1].received.push_back({notice.encode(), true});
    job.world.run_for(200ms);
  }
  EXPECT_NE(job[0].told_of({5, 0}), kNever);
}

}  // namespace
}  // namespace halyard::sim
