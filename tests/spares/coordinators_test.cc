#include <gtest/gtest.h>

#include "launcher/thresholds.h"
#include "spares/world.h"

namespace halyard::launcher::placement {
namespace {

std::vector<HostIndex> voters_of(World& world) {
  return {world.latest().voters().begin(), world.latest().voters().end()};
}

void lose_voters_with_spares_free(World& world, size_t count) {
  for (size_t spare = 0; spare < count; ++spare) world.add_spare();
  world.run(2s);
  const std::vector<HostIndex> voters = voters_of(world);
  for (size_t each = 0; each < count; ++each) world.holder_of(voters[each])->up = false;
}

TEST(Coordinators, AreFoundAfterTheFirstFifteenVotersAreLost) {
  World world(64, 64, 1, {});
  lose_voters_with_spares_free(world, 15);
  EXPECT_TRUE(world.run_until_whole(8s));
  EXPECT_EQ(world.violation(), "");
}

TEST(Coordinators, ThatRunNoRanksAreNotCountedOn) {
  const JobOptions options{.ranks = 40, .hosts = 40};
  Snapshot snapshot;
  for (HostIndex host = 0; host < options.hosts; ++host) snapshot.holders.push_back({Token{100} + host});
  const std::vector<HostIndex> order = scattered_order(options.hosts, options.hosts / 2);
  snapshot.guests = {{static_cast<Rank>(order[0]), order[10]}, {static_cast<Rank>(order[1]), order[11]}};

  struct : Node::Host {
    std::vector<FailedHost> failed_hosts(const Placement& /*placement*/) override { return {{lost, true}}; }
    bool has_members() override { return true; }
    bool any_rank_missing() override { return true; }
    Capacity capacity() override { return {}; }
    HostIndex lost = 0;
  } host;
  host.lost = order[20];
  Node third(options, Token{100} + order[2], {2s, 10s}, host);
  const Time start = Time{} + 1h;
  third.handle(100, {2, snapshot}, start);
  third.advance(start);
  EXPECT_TRUE(std::ranges::any_of(
      third.take_outgoing(), [](const Outgoing& each) { return std::holds_alternative<Prepare>(each.envelope.body); }));
}

TEST(Voters, NoRunOfTwoFifthsOfTheHostsHoldsHalfOfThemAtAnySize) {
  for (HostIndex hosts = kMostVoters + 1; hosts <= 2048; ++hosts) {
    std::vector<HostIndex> voters = scattered_order(hosts, hosts / 2);
    voters.resize(kMostVoters);
    for (const HostIndex first : voters) {
      const auto in_run = [&](HostIndex voter) { return (voter + hosts - first) % hosts < hosts * 2 / 5; };
      ASSERT_LT(std::ranges::count_if(voters, in_run), kMostVoters / 2) << hosts << " hosts, from " << first;
    }
  }
}

TEST(Voters, SparesTakeOverFromHalfOfThem) {
  World world(125, 125, 1, {});
  lose_voters_with_spares_free(world, kMostVoters / 2);
  EXPECT_TRUE(world.run_until_whole(30s)) << "no spare has taken over";
  EXPECT_EQ(world.violation(), "");
}

TEST(Voters, WhicheverTheyAreAndThoughTheCoordinatorsLiveOnAndInterruptEachOther) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    World world(70, 70 + 35 * (seed % 3), seed,
                {.loss = seed % 4 == 3 ? 0.1 : 0, .longest_delay = seed % 2 ? 50ms : 2ms});
    for (size_t spare = 0; spare < kMostVoters; ++spare) world.add_spare();
    world.run(1s);
    std::vector<HostIndex> voters = voters_of(world);
    voters.erase(voters.begin(), voters.begin() + (seed < 12 ? 2 : 0));
    std::ranges::shuffle(voters, std::mt19937_64(seed));
    for (size_t each = 0; each < 18 + seed % 12; ++each) world.holder_of(voters[each])->up = false;
    ASSERT_TRUE(world.run_until_whole(seed % 4 == 3 ? 30s : 8s)) << "seed " << seed;
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
  }
}

TEST(Voters, AndFromAllOfThemOnASlowNetworkAndThenNewOnesVote) {
  World world(200, 400, 1, {.longest_delay = 300ms});
  world.add_spare();
  lose_voters_with_spares_free(world, kMostVoters);
  ASSERT_TRUE(world.run_until_whole(15s));
  world.run(5s);
  const Version before = world.latest().version();
  world.holder_of(world.latest().other_holders().back())->up = false;
  ASSERT_TRUE(world.run_until_whole(8s));
  EXPECT_LE(world.latest().version() - before, 2U);
  EXPECT_EQ(world.violation(), "");
}

// The voters can still agree among themselves, so for a while there are two lines of versions.
TEST(Voters, ThatAreCutOffTogetherAreOverruledAndFollowOnceTheyAreBack) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    World world(70, 140, seed, {.loss = seed % 2 ? 0.1 : 0, .longest_delay = 20ms});
    for (uint64_t spare = 0; spare < 4 * seed; ++spare) world.add_spare().cut_off = spare % 4 == 3;
    world.run(2s);
    const std::vector<HostIndex> voters = voters_of(world);
    World::Machine& voter = *world.holder_of(voters[0]);
    for (size_t each = 0; each < 18 + 2 * seed; ++each) world.holder_of(voters[each])->cut_off = true;
    ASSERT_TRUE(world.run_until_whole(40s)) << "seed " << seed;
    EXPECT_GT(voter.version, kFirstVersion) << "seed " << seed;
    for (World::Machine& machine : world.machines()) machine.cut_off = false;
    world.run(20s);
    ASSERT_TRUE(world.run_until_whole(30s)) << "seed " << seed;
    EXPECT_EQ(voter.version, world.latest().version()) << "seed " << seed;
    EXPECT_TRUE(world.latest().snapshot().guests.empty()) << "seed " << seed;
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
  }
}

TEST(Voters, AndEveryHolderNeverDisagreeOnAVersionThoughTheyDuel) {
  size_t overruled = 0;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    World world(70, 70, seed, {.loss = 0.05, .longest_delay = seed % 2 ? 50ms : 200ms, .chaotic = true});
    for (int spare = 0; spare < 10; ++spare) world.add_spare();
    for (int round = 0; round < 25; ++round) {
      for (World::Machine& machine : world.machines()) {
        const std::optional<HostIndex> index = machine.node.index();
        machine.cut_off = round % 2 == 0 && index && machine.node.placement()->is_voter(*index) && world.below(8) != 0;
        if (index && world.below(10) == 0) machine.node.ask(Question::Kind::kStillHolder);
      }
      world.run(std::chrono::milliseconds(world.below(round % 2 ? 1000 : 5000)));
    }
    ASSERT_EQ(world.violation(), "") << "seed " << seed;
    overruled += world.latest().has_overruled();
  }
  EXPECT_GT(overruled, 0U);
}

}  // namespace
}  // namespace halyard::launcher::placement
