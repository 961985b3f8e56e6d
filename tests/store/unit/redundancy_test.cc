#include <gmock/gmock.h>

#include <bit>
#include <numeric>
#include <random>
#include <set>

#include "launcher/record/record.h"
#include "launcher/store/code.h"

namespace halyard::launcher::store {
namespace {

using namespace record;

void expect_decoding(const Bytes& part, uint8_t data, uint32_t choice) {
  std::vector<ShardBlocks> shards;
  for (uint8_t index = 0; index < 32; ++index) {
    if (!(choice >> index & 1)) continue;
    ShardBlocks& blocks = shards.emplace_back(ShardBlocks{{data, index}});
    encode_shard(blocks.shard, part, blocks.bytes);
    ASSERT_EQ(blocks.bytes.size(), shard_bytes(part.size(), blocks.shard));
  }
  ASSERT_TRUE(decode_stripes(shards, part.size()) == part) << part.size() << " bytes, shards " << choice;
}

Bytes random_part(size_t bytes) {
  std::mt19937 random(bytes);
  Bytes part(bytes);
  std::ranges::generate(part, [&] { return static_cast<std::byte>(random()); });
  return part;
}

TEST(Code, AnyOfTheShardsAsManyAsTheDataGiveThePartBack) {
  for (const size_t bytes : {0UL, 1UL, 255UL, 256UL, 257UL, 10'007UL, kBlockBytes + 1, 12 * kBlockBytes, 200'003UL}) {
    const Bytes part = random_part(bytes);
    for (uint8_t data = 1; data <= 4; ++data)
      for (uint32_t choice = 0; choice < 1U << (data + 3); ++choice)
        if (std::popcount(choice) == data) expect_decoding(part, data, choice);
  }
}

TEST(Code, SoDoThoseOfTheWidestCode) {
  const Bytes part = random_part(35 * kBlockBytes + 5);
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial)
    if (const uint32_t choice = random() >> 1; std::popcount(choice) == 16) expect_decoding(part, 16, choice);
}

// Host h has the token h + 1, and sizes[h] ranks.
class Hosts {
 public:
  explicit Hosts(const std::vector<int>& sizes, Redundancy wanted = {}, const std::set<Token>& leavers = {},
                 const std::set<Token>& relieved = {}) {
    std::vector<Applicant> founders;
    for (Token token = 1; token <= sizes.size(); ++token) founders.push_back({{token}});
    record = found_job(1, std::reduce(sizes.begin(), sizes.end()), founders);
    World& world = record.worlds[0];
    for (Rank first = 0; Share & share : world.placement) first = (share.ranks = {first, sizes[share.index]}).end();
    for (const Token leaver : leavers) record.members.at(leaver).leaving = Member::Leaving::kDrain;
    record.catalog.relieved.assign(relieved.begin(), relieved.end());
    record::apply(record, CatalogChange{0, CatalogChange::NewLayout{}});
    saved = {.checkpoint = {.redundancy = wanted}, .layout = record.catalog.of(0).current_layout()};
    losses = losses_survived(record.catalog.latest_ring(), wanted);
    for (Rank rank = 0; rank < world.ranks; ++rank)
      holders.push_back(record.catalog.holders(saved.checkpoint, saved.layout, rank));
  }

  bool survive(const std::set<Token>& lost) const {
    return std::ranges::all_of(holders, [&](const std::vector<Holder>& of_rank) {
      std::set<Shard> left;
      for (const Holder& holder : of_rank)
        if (!lost.contains(holder.host) && *left.insert(holder.shard).first == kWhole) return true;
      return left.size() >= of_rank.back().shard.data;
    });
  }

  Record record;
  Saved saved;
  int losses;
  std::vector<std::vector<Holder>> holders;
};

std::set<Token> hosts_in(unsigned choice) {
  std::set<Token> hosts;
  for (Token host = 0; host < 32; ++host)
    if (choice >> host & 1) hosts.insert(host + 1);
  return hosts;
}

std::set<Token> run_of_hosts(Token first, Token count, Token of) {
  std::set<Token> hosts;
  for (Token host = first; host < first + count; ++host) hosts.insert(host % of + 1);
  return hosts;
}

TEST(Holders, SurviveEveryLossOfAsManyHostsAsTheySay) {
  for (const auto& sizes : std::vector<std::vector<int>>{
           {5}, {1, 1}, {2, 2, 2}, {1, 5, 2, 1}, {4, 4, 4, 4, 4}, {1, 1, 1, 1, 1, 1}, {3, 1, 2, 7, 1, 1, 2, 2, 4}}) {
    for (const bool copies : {true, false}) {
      for (uint16_t wanted = 1; wanted <= 6; ++wanted) {
        const Hosts hosts(sizes, {wanted, copies});
        ASSERT_EQ(hosts.losses, std::min<int>(wanted, sizes.size() - 1));
        for (unsigned choice = 0; choice < 1U << sizes.size(); ++choice)
          ASSERT_TRUE(std::popcount(choice) > hosts.losses || hosts.survive(hosts_in(choice)))
              << sizes.size() << " hosts, losing " << choice;
      }
    }
  }
}

TEST(Holders, ASingleCopySurvivesTwoAdjacentHostsButNotEveryTwo) {
  for (Token count = 4; count <= 17; ++count) {
    const Hosts hosts(std::vector<int>(count, 2), {1, true});
    for (Token host = 0; host < count; ++host) EXPECT_TRUE(hosts.survive(run_of_hosts(host, 2, count)));
    EXPECT_FALSE(hosts.survive({1, 1 + count / 2}));
  }
}

TEST(Holders, AdjacentHostsThatAreFewerThanAThirdMayBeLost) {
  for (const Token count : {6, 7, 16, 31, 32, 40, 127, 128, 400, 1024}) {
    const Hosts hosts(std::vector<int>(count, 1));
    for (Token first = 0; first < count; first += count / 6)
      EXPECT_TRUE(hosts.survive(run_of_hosts(first, (count - 1) / 3, count))) << count << " hosts";
  }
}

// Racks and single hosts, which leave six at least.
std::set<Token> random_leavers(std::mt19937& random, Token count) {
  std::set<Token> leavers;
  for (size_t losses = random() % 12 + 1; losses > 0; --losses) {
    std::set<Token> more = run_of_hosts(random() % count, random() % 2 ? 1 : random() % (count / 3) + 1, count);
    more.insert(leavers.begin(), leavers.end());
    if (more.size() + 6 <= count) leavers = more;
  }
  return leavers;
}

// Of the hosts that are left. A part is lost only with its owner.
size_t shortest_fatal_run(const Hosts& hosts, const std::set<Token>& leavers) {
  const size_t left = hosts.record.hosts - leavers.size();
  std::vector<size_t> position(hosts.record.hosts + 1);
  for (Token host = 2; host < position.size(); ++host)
    position[host] = position[host - 1] + !leavers.contains(host - 1);
  size_t shortest = left;
  for (const std::vector<Holder>& of_rank : hosts.holders) {
    const auto ahead = [&](const Holder& from, const Holder& to) {
      return (position[to.host] + left - position[from.host]) % left;
    };
    for (const Holder& first : of_rank) {
      std::vector<size_t> distances;
      for (const Holder& holder : of_rank) distances.push_back(ahead(first, holder));
      std::ranges::sort(distances);
      const size_t most_lost = of_rank.size() - 1 - of_rank.back().shard.data;  // of the shards
      shortest = std::min(shortest, std::max(distances[most_lost + 1], ahead(first, of_rank[0])) + 1);
    }
  }
  return shortest;
}

TEST(Holders, AfterAnyLossesAdjacentHostsThatAreFewerThanAThirdOfTheRestMayBeLost) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 600; ++trial) {
    const Token count = 7 + random() % (trial % 30 == 0 ? 994 : trial % 3 == 0 ? 150 : 40);
    const std::set<Token> leavers = random_leavers(random, count);
    const Hosts hosts(std::vector<int>(count, count > 200 ? 1 : 3), {}, leavers, random_leavers(random, count));
    for (const std::vector<Holder>& of_rank : hosts.holders) {
      std::set<Token> seen = leavers;
      for (const Holder& holder : of_rank) ASSERT_TRUE(seen.insert(holder.host).second) << "trial " << trial;
    }
    ASSERT_GT(shortest_fatal_run(hosts, leavers), (count - leavers.size() - 1) / 3)
        << count << " hosts, without " << testing::PrintToString(leavers);
  }
}

TEST(Holders, ShardsDoNotPileUpBehindALostRack) {
  const Hosts hosts(std::vector<int>(1000, 1), {}, run_of_hosts(100, 50, 1000));
  std::map<Token, size_t> held;
  for (const auto& of_rank : hosts.holders)
    for (const Holder& holder : of_rank) ++held[holder.host];
  EXPECT_THAT(held, testing::Each(testing::Pair(testing::_, testing::Le(3 * hosts.holders[0].size()))));
}

TEST(Holders, AreAsManyAndAsFarApartAsPromisedWhicheverHostsAreRelieved) {
  std::mt19937 random(1);
  for (const Token count : {128, 131, 399, 400}) {
    std::set<Token> relieved = run_of_hosts(count - 2, 5, count);
    while (relieved.size() < count / 8) relieved.insert(random() % count + 1);
    const Hosts hosts(std::vector<int>(count, 1), {}, {}, relieved);
    for (const std::vector<Holder>& of_rank : hosts.holders) {
      std::set<Token> places;  // twice round the ring
      for (const Holder& holder : of_rank) places.insert({holder.host, holder.host + count});
      ASSERT_EQ(places.size(), 2 * of_rank.size());
      for (auto first = places.begin(); *first <= count; ++first)
        ASSERT_LE(std::distance(first, places.lower_bound(*first + (count - 1) / 3)), hosts.losses)
            << count << " hosts";
    }
  }
}

TEST(Holders, OnAThousandHostsEachHoldsAsManyShards) {
  const Hosts hosts(std::vector<int>(1024, 4));
  std::map<Token, size_t> held;
  for (const auto& of_rank : hosts.holders)
    for (const Holder& holder : of_rank) ++held[holder.host];
  EXPECT_THAT(held, testing::Each(testing::Pair(testing::_, 4 * hosts.holders[0].size())));
}

TEST(Holders, SurviveARandomTenthOfTheHostsNinetyNineTimesInAHundred) {
  constexpr int kTrials = 2000;
  std::mt19937 random(1);
  for (const Token count : {40, 64, 100, 127, 216, 399, 400, 1000}) {
    const Hosts hosts(std::vector<int>(count, 1));
    int exact = 0;
    int by_chance = 0;
    for (int trial = 0; trial < kTrials; ++trial) {
      std::set<Token> lost;
      while (lost.size() < (count + 9) / 10) lost.insert(random() % count + 1);
      exact += hosts.survive(lost);
      lost.clear();
      for (Token host = 1; host <= count; ++host)
        if (random() % 10 == 0) lost.insert(host);
      by_chance += hosts.survive(lost);
    }
    fmt::print("{} hosts: {:.2f}% survive a tenth, and {:.2f}% if each host goes with that chance\n", count,
               100.0 * exact / kTrials, 100.0 * by_chance / kTrials);
    EXPECT_GE(std::min(exact, by_chance), kTrials / 100 * 99) << count << " hosts";
  }
}

TEST(Holders, HostsThatLeaveHoldNothing) {
  EXPECT_TRUE(Hosts(std::vector<int>(7, 2), {}, {1, 3, 5, 7}).survive({1, 3, 5, 7, 4, 6}));
  for (const auto& sizes : std::vector<std::vector<int>>{{2, 2}, {1, 4, 2}, {2, 2, 2, 2}, {2, 1, 1, 2, 1, 1, 2}})
    for (unsigned choice = 1; choice < 1U << sizes.size(); ++choice)
      for (uint16_t wanted = 1; wanted <= 4; ++wanted)
        ASSERT_EQ(Hosts(sizes, {wanted}, hosts_in(choice)).survive(hosts_in(choice)),
                  std::popcount(choice) < std::ssize(sizes));
}

// Otherwise a notice to one host of three would make the job less safe than that host's sudden loss does.
TEST(Holders, ADrainSurvivesEveryLossThatTheSameHostsFailingWouldHave) {
  for (int count = 2; count <= 8; ++count) {
    const std::vector<int> sizes(count, 2);
    for (uint16_t wanted = 1; wanted <= 4; ++wanted) {
      const int usual = Hosts(sizes, {wanted}).losses;
      for (int drained = 1; drained <= usual; ++drained) {
        const Hosts hosts(sizes, {wanted}, run_of_hosts(0, drained, count));
        for (unsigned choice = (1U << drained) - 1; choice < 1U << count; choice += 1U << drained)
          EXPECT_TRUE(std::popcount(choice) > usual || hosts.survive(hosts_in(choice)))
              << count << " hosts, " << wanted << " wanted, " << drained << " drained, losing " << choice;
      }
    }
  }
}

TEST(Holders, ADrainChangesOnlyTheHoldersOnTheDrainedHost) {
  const std::vector<int> sizes(1000, 4);
  const Hosts usual(sizes);
  const Hosts draining(sizes, {}, {400});
  for (size_t rank = 0; rank < usual.holders.size(); ++rank) {
    const std::vector<Holder>& before = usual.holders[rank];
    ASSERT_EQ(before.size(), draining.holders[rank].size());
    for (size_t shard = 0; shard < before.size(); ++shard)
      ASSERT_EQ(before[shard] != draining.holders[rank][shard], before[shard].host == 400) << "rank " << rank;
  }
}

TEST(Holders, OnlyLossesThatLeaveAMajorityOfTheKeepersCount) {
  for (const auto& [count, reported] :
       std::map<int, int>{{1, 0}, {2, 0}, {3, 1}, {4, 1}, {5, 2}, {31, 2}, {1000, 11}}) {
    const Hosts hosts(std::vector<int>(count, 1));
    EXPECT_EQ(hosts_lost_survived(hosts.record, hosts.saved), reported) << count << " hosts";
  }
}

}  // namespace
}  // namespace halyard::launcher::store
