// Which end goes when data is cut and heartbeats pass.
#include <gtest/gtest.h>

#include <algorithm>

#include "detector/thresholds.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

// Runs the world, and does for each process what detector/data_witnesses.cc would.
void run_with_witness_pings(World& world, Duration span) {
  std::map<std::pair<Rank, Rank>, Time> lost_since;
  for (const Time end = world.now() + span; world.now() < end; world.run_for(thresholds::witness_ping_gap(2s))) {
    const Time now = world.now();
    const auto earlier = std::exchange(lost_since, {});
    for (Process& process : world.processes) {
      if (!process.in_job()) continue;
      const std::vector<Rank> witnesses = process.membership->data_witnesses(now);
      size_t lost = 0;
      for (const Rank witness : witnesses) {
        if (!world.black_holes.contains(std::minmax(process.rank, witness))) continue;
        const std::pair ping(process.rank, witness);
        lost_since[ping] = earlier.contains(ping) ? earlier.at(ping) : now;
        lost += lost_since[ping] <= now - thresholds::ping_after(2s);
      }
      process.membership->lost_data_witnesses(lost, witnesses.size(), now);
    }
  }
}

// Rank 0 is the root of a tree. The ranks that are cut pass data to each other, and only heartbeats to the rest.
void expect_only_the_cut_to_go(std::initializer_list<Rank> cut, std::initializer_list<Rank> rest) {
  Trial trial(1, even_placement(5, 2));
  World& world = trial.world;
  trial.start_job();
  for (const Rank rank : {1, 2, 4, 6, 8}) world.start_flow(world.processes[0], world.processes[rank]);
  world.run_for(500ms);
  for (const Rank inside : cut)
    for (const Rank outside : rest) world.black_holes.insert(std::minmax(inside, outside));
  run_with_witness_pings(world, 5s);
  for (const Rank rank : rest)
    ASSERT_TRUE(world.processes[rank].in_job()) << "a rank of the majority was evicted: " << rank;
  for (const Rank rank : cut) EXPECT_FALSE(world.processes[rank].in_job()) << "rank " << rank;
}

TEST(CutOfData, AHostThatLosesItsDataIsTheOneToGo) { expect_only_the_cut_to_go({2, 3}, {0, 1, 4, 5, 6, 7, 8, 9}); }
TEST(CutOfData, TwoHostsThatLoseTheirDataTogetherAreTheOnesToGo) {
  expect_only_the_cut_to_go({2, 3, 4, 5}, {0, 1, 6, 7, 8, 9});
}

// Twelve hosts pass data along a tree, and a run of them loses it to the rest.
void expect_the_rest_to_outlive_a_cut_of(Rank first, Rank count) {
  Trial trial(1, even_placement(12, 1));
  World& world = trial.world;
  trial.start_job();
  for (Rank rank = 1; rank < 12; ++rank) world.start_flow(world.processes[(rank - 1) / 2], world.processes[rank]);
  world.run_for(500ms);
  const auto is_cut = [&](Rank rank) { return rank >= first && rank < first + count; };
  for (Rank one = 0; one < 12; ++one)
    for (Rank other = one + 1; other < 12; ++other)
      if (is_cut(one) != is_cut(other)) world.black_holes.emplace(one, other);
  run_with_witness_pings(world, 5s);
  for (const Process& process : world.processes)
    ASSERT_TRUE(is_cut(process.rank) || process.in_job()) << "a rank of the majority was evicted: " << process.rank;
}

TEST(Control, TheRestOutliveThreeOfTwelveThatLoseTheirData) { expect_the_rest_to_outlive_a_cut_of(3, 3); }
TEST(OpenBug, DISABLED_TheRestOutliveFourOfTwelveThatLoseTheirData) { expect_the_rest_to_outlive_a_cut_of(3, 4); }

}  // namespace
}  // namespace halyard::sim
