#include <gtest/gtest.h>

#include <cstdlib>

#include "spares/world.h"

namespace halyard::launcher::placement {
namespace {

// A longer search sets PLACEMENT_SEEDS.
uint64_t seeds(uint64_t by_default) {
  const char* count = std::getenv("PLACEMENT_SEEDS");
  return count ? std::strtoull(count, nullptr, 10) : by_default;
}

// One or two machines suffer, but never so many ranks that the rest have no majority.
void harm(World& world) {
  const Placement& placement = world.latest();
  size_t votes_left = 0;
  for (HostIndex host = 0; host < placement.host_count(); ++host) votes_left += placement.votes_of(host);
  const uint64_t kind = world.below(5);
  for (uint64_t count = 1 + world.below(3); count > 0; --count) {
    World::Machine& machine = world.machines()[world.below(world.machines().size())];
    const std::optional<HostIndex> index = placement.index_of(machine.token);
    const size_t votes = index ? placement.votes_of(*index) : 0;
    if (!machine.active() || machine.cut_off || machine.leaving || !placement.is_majority(votes_left - votes)) continue;
    votes_left -= votes;
    if (kind <= 1) machine.up = false;
    if (kind <= 1) world.add_spare(kind == 0 ? index.value_or(kNoHost) : kNoHost).paused = world.below(2);
    if (kind == 2) machine.paused = true;
    if (kind == 3) machine.cut_off = true;
    if (kind == 4 && machine.node.index()) world.drain(machine);
  }
}

void heal(World& world) {
  for (World::Machine& machine : world.machines()) machine.paused = machine.cut_off = false;
}

TEST(PlacementUnderFaults, EveryRankRunsAgainOnOneHostAndEndsUpAtHome) {
  for (uint64_t seed = 0; seed < seeds(40); ++seed) {
    const HostIndex hosts = 3 + seed % 8;
    World world(hosts, static_cast<Rank>(hosts * (1 + seed % 3) + seed % 2), seed,
                {.loss = seed % 2 ? 0.1 : 0, .longest_delay = seed % 5 ? 5ms : 100ms});
    for (uint64_t spare = 0; spare < seed % 3; ++spare) world.add_spare();
    for (int fault = 0; fault < 8; ++fault) {
      world.run(std::chrono::milliseconds(1000 + world.below(1000)));
      harm(world);
      world.run(std::chrono::milliseconds(world.below(world.below(2) ? 4000 : 16000)));
      heal(world);
      ASSERT_TRUE(world.run_until_whole(30s)) << "seed " << seed << ", fault " << fault;
      world.run(5s);
      ASSERT_TRUE(world.run_until_whole(30s)) << "seed " << seed << ", fault " << fault;
    }
    world.run(10s);
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
    ASSERT_TRUE(world.latest().snapshot().guests.empty()) << "seed " << seed;
  }
}

TEST(PlacementUnderFaults, DuellingCoordinatorsNeverDisagreeOnAVersion) {
  size_t changes = 0;
  for (uint64_t seed = 0; seed < seeds(60); ++seed) {
    World world(5, 10, seed, {.loss = 0.1, .longest_delay = seed % 2 ? 50ms : 300ms, .chaotic = true});
    for (int spare = 0; spare < 4; ++spare) world.add_spare();
    for (int round = 0; round < 200; ++round) {
      for (World::Machine& machine : world.machines()) {
        if (world.below(3) == 0) machine.cut_off = world.below(3) == 0;
        if (machine.node.index() && world.below(4) == 0) machine.node.ask(Question::Kind::kStillHolder);
      }
      world.run(std::chrono::milliseconds(world.below(600)));
    }
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
    changes += world.latest().version() - kFirstVersion;
  }
  EXPECT_GT(changes, 2 * seeds(60));
}

TEST(PlacementUnderFaults, AMinorityWithASpareChangesNothing) {
  World world(7, 14, 1, {});
  World::Machine& outside = world.add_spare();
  World::Machine& inside = world.add_spare();
  world.run(2s);
  outside.cut_off = true;
  for (const HostIndex host : {3, 5, 0}) world.holder_of(host)->cut_off = true;  // the first three coordinators
  ASSERT_TRUE(world.run_until_whole(20s));
  EXPECT_TRUE(inside.node.index());
  EXPECT_EQ(outside.version, kFirstVersion);
  EXPECT_EQ(world.violation(), "");
}

TEST(PlacementUnderFaults, APauseOfOneAndAHalfSecondsMovesNothing) {
  World world(5, 5, 1, {});
  world.add_spare();
  for (World::Machine& machine : world.machines()) {
    machine.paused = true;
    world.run(1500ms);
    heal(world);
    world.run(1s);
  }
  EXPECT_EQ(world.latest().version(), kFirstVersion);
}

TEST(Guests, AreSpreadOutAndStayWithinEachHostsMemory) {
  World world(5, 20, 1, {});
  world.holder_of(0)->free_bytes = 99;
  world.holder_of(2)->free_bytes = 200;  // one rank, since a fifth is left free
  world.holder_of(1)->up = false;
  ASSERT_TRUE(world.run_until_whole(15s));
  std::vector<size_t> counts;
  for (HostIndex host = 0; host < 5; ++host) counts.push_back(world.latest().ranks_on(host).size());
  EXPECT_EQ(counts, (std::vector<size_t>{4, 0, 5, 6, 5}));
}

size_t reserve_all(World& world, std::initializer_list<HostIndex> hosts, Departure::Kind kind) {
  for (const HostIndex host : hosts) world.holder_of(host)->node.reserve(kind);
  world.run(2s);
  return world.latest().departures().size();
}

TEST(Departures, OneSpareIsPromisedOnceUntilItsReservationIsGivenUp) {
  World world(4, 8, 1, {});
  for (World::Machine& machine : world.machines()) machine.free_bytes = 0;
  world.add_spare();
  world.run(1s);
  ASSERT_EQ(reserve_all(world, {1, 2}, Departure::Kind::kAnywhere), 1U);
  ASSERT_EQ(reserve_all(world, {3}, Departure::Kind::kToSpare), 1U);
  ASSERT_EQ(reserve_all(world, {1, 2}, Departure::Kind::kNone), 0U);
  EXPECT_EQ(reserve_all(world, {3}, Departure::Kind::kToSpare), 1U);
}

TEST(Departures, HostsAreNotAllPromisedRoomOnEachOther) {
  World world(3, 6, 1, {});
  EXPECT_EQ(reserve_all(world, {0, 1, 2}, Departure::Kind::kAnywhere), 2U);
}

TEST(Departures, AHostUnderNoticeIsGivenNoGuests) {
  World world(7, 28, 1, {});
  ASSERT_EQ(reserve_all(world, {3, 4, 5}, Departure::Kind::kNotice), 3U);
  world.holder_of(1)->up = false;
  ASSERT_TRUE(world.run_until_whole(15s));
  for (const HostIndex host : {3, 4, 5}) EXPECT_EQ(world.latest().ranks_on(host).size(), 4U);
}

// So many of them are lost that the voters differ from one version to the next.
TEST(PlacementAtScale, DuellingCoordinatorsNeverDisagreeWhenTheVotersAreASample) {
  size_t changes = 0;
  for (uint64_t seed = 0; seed < seeds(4); ++seed) {
    World world(45, 100, seed, {.loss = 0.05, .longest_delay = seed % 2 ? 50ms : 200ms, .chaotic = true});
    for (int spare = 0; spare < 10; ++spare) world.add_spare();
    for (int round = 0; round < 60; ++round) {
      for (World::Machine& machine : world.machines()) {
        if (world.below(3) == 0) machine.cut_off = world.below(5) == 0;
        if (machine.node.index() && world.below(20) == 0) machine.node.ask(Question::Kind::kStillHolder);
      }
      world.run(std::chrono::milliseconds(world.below(600)));
    }
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
    changes += world.latest().version() - kFirstVersion;
  }
  EXPECT_GT(changes, 2 * seeds(4));
}

TEST(PlacementAtScale, EveryRankRunsAgainWhetherOrNotItsHostVotes) {
  for (uint64_t seed = 0; seed < seeds(4); ++seed) {
    World world(70, 150, seed, {.loss = seed % 2 ? 0.1 : 0, .longest_delay = seed % 5 ? 5ms : 100ms});
    for (uint64_t spare = 0; spare < seed % 3; ++spare) world.add_spare();
    for (int fault = 0; fault < 5; ++fault) {
      world.run(1s);
      harm(world);
      world.run(std::chrono::milliseconds(world.below(world.below(2) ? 4000 : 16000)));
      heal(world);
      ASSERT_TRUE(world.run_until_whole(30s)) << "seed " << seed << ", fault " << fault;
    }
    world.run(15s);
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
    ASSERT_TRUE(world.latest().snapshot().guests.empty()) << "seed " << seed;
  }
}

TEST(PlacementAtScale, NoRunOfTwoFifthsOfTheHostsHoldsHalfOfTheVotes) {
  for (const HostIndex hosts : {33, 64, 100, 128, 200, 256, 500, 960, 1000, 1024}) {
    const JobOptions options{.ranks = static_cast<Rank>(4 * hosts), .hosts = hosts};
    Snapshot snapshot;
    for (HostIndex host = 0; host < hosts; ++host) snapshot.holders.push_back({Token{100} + host});
    const Placement placement(options, kFirstVersion, snapshot);
    for (HostIndex first = 0; first < hosts; ++first) {
      size_t votes_left = 0;
      for (const HostIndex voter : placement.voters())
        if ((voter + hosts - first) % hosts >= hosts * 2 / 5) votes_left += placement.votes_of(voter);
      ASSERT_TRUE(placement.is_majority(votes_left)) << hosts << " hosts, from " << first;
    }
  }
}

TEST(PlacementAtScale, GuestsGoToAHostEachAndFindTheOnlyOneWithRoom) {
  World world(200, 800, 1, {});
  for (HostIndex host = 0; host < 20; ++host) world.holder_of(host)->up = false;
  ASSERT_TRUE(world.run_until_whole(15s));
  for (HostIndex host = 0; host < 200; ++host) EXPECT_LE(world.latest().ranks_on(host).size(), 5U);

  for (World::Machine& machine : world.machines()) machine.free_bytes = 0;
  HostIndex roomy = 100;
  while (world.latest().is_voter(roomy)) ++roomy;
  world.holder_of(roomy)->free_bytes = 100'000;
  world.holder_of(50)->up = false;
  EXPECT_TRUE(world.run_until_whole(20s));
}

// The Commit goes to every launcher. All else is among the voters and the spares.
TEST(PlacementAtScale, ATakeoverCostsLittleMoreThanOneMessageForEachHost) {
  World world(1000, 4096, 1, {.longest_delay = 20ms});
  for (int spare = 0; spare < 40; ++spare) world.add_spare();
  world.run(1s);
  const size_t before = world.messages();
  world.holder_of(7)->up = false;
  ASSERT_TRUE(world.run_until_whole(3300ms));
  EXPECT_LT(world.messages() - before, 2000U);
}

TEST(PlacementAtScale, FortySparesTakeFortyOfAThousandHostsWithinASecondOfTheVerdicts) {
  World world(1000, 4096, 1, {.longest_delay = 20ms});
  for (int spare = 0; spare < 40; ++spare) world.add_spare();
  world.run(1s);
  const size_t at_rest = world.messages();
  world.run(1s);
  EXPECT_LE(world.messages() - at_rest, 400);

  const size_t before = world.messages();
  for (HostIndex host = 0; host < 1000; host += 25) world.holder_of(host)->up = false;  // the first coordinator too
  const Duration took = world.run_until_whole(10s).value_or(10s);
  EXPECT_LT(took, 3300ms);
  EXPECT_TRUE(world.latest().snapshot().guests.empty());
  EXPECT_EQ(world.violation(), "");
  std::printf("%.2f s and %zu messages\n", in_seconds(took), world.messages() - before);
}

}  // namespace
}  // namespace halyard::launcher::placement
