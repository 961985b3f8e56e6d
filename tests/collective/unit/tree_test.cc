#include "collective/tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "hosts.h"

namespace halyard {
namespace {

// Checks that the members' views make one tree, with one edge into each run of ranks on a host, and returns its depth.
int depth_of(const std::vector<HostIndex>& hosts) {
  const auto size = static_cast<Member>(hosts.size());
  std::vector<std::optional<Member>> parents(size);
  std::vector<std::optional<Member>> claimed_by(size);
  std::vector<Rank> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::vector<size_t> runs(size);  // to which each member belongs
  for (Member member = 1; member < size; ++member)
    runs[member] = runs[member - 1] + (hosts[member] != hosts[member - 1]);
  size_t crossings = 0;
  for (Member member = 0; member < size; ++member) {
    const Tree tree(hosts, ranks, member);
    parents[member] = tree.parent();
    EXPECT_EQ(tree.top(tree.own()), member);
    EXPECT_LE(tree.children().size(), 2 * Tree::kFanOut);
    size_t next = tree.own().begin + 1;
    for (const Tree::Branch child : tree.children()) {
      EXPECT_EQ(std::exchange(next, child.end), child.begin);
      EXPECT_FALSE(std::exchange(claimed_by[tree.top(child)], member));
      crossings += runs[tree.top(child)] != runs[member];
    }
    EXPECT_EQ(next, tree.own().end);
  }
  EXPECT_EQ(parents, claimed_by);
  EXPECT_EQ(std::ranges::count(parents, std::optional<Member>()), 1);
  EXPECT_EQ(crossings, runs.back());

  int deepest = 0;
  for (std::optional<Member> above : parents) {
    int depth = 0;
    for (; above && depth <= size; above = parents[*above]) ++depth;
    deepest = std::max(deepest, depth);
  }
  return deepest;
}

TEST(Tree, IsShallow) {
  EXPECT_EQ(depth_of(spread_over(1, 1)), 0);
  EXPECT_EQ(depth_of(spread_over(9, 1)), 1);
  EXPECT_EQ(depth_of(spread_over(216, 1)), 3);
  EXPECT_EQ(depth_of(spread_over(600, 150)), 4);
}

TEST(Tree, IsShallowHoweverTheRanksAreDealtToHosts) {
  std::mt19937 random(1);
  for (size_t members = 1; members < 100; ++members) {
    std::vector<HostIndex> hosts(members);
    const size_t spread = 1 + random() % members;
    for (HostIndex& host : hosts) host = 7 * (random() % spread);
    EXPECT_LE(depth_of(hosts), 4);
  }
}

TEST(Tree, KeepsAHostTogetherHoweverItsMembersAreListed) {
  const std::vector<Rank> ranks{2, 5, 0, 3, 1, 4};
  const std::vector<HostIndex> hosts{1, 2, 0, 1, 0, 2};
  EXPECT_THAT(Tree(hosts, ranks, 0).order(), testing::ElementsAre(0, 3, 5, 1, 2, 4));
}

TEST(Tree, HasTheSameOrderOnAnyHosts) {
  const std::vector<Rank> ranks{0, 1, 2, 3};
  for (const std::vector<HostIndex>& hosts : {std::vector<HostIndex>{0, 1, 0, 1}, {0, 2, 1, 1}})
    EXPECT_THAT(Tree(hosts, ranks, 0).order(), testing::ElementsAre(0, 1, 2, 3));
}

// At each step the partners choose each other, and each speaks for just what it has heard of.
TEST(Butterfly, TellsEveryMemberOfAllTheOthersOnce) {
  for (const size_t size : {2, 4, 8}) {
    const std::vector<HostIndex> hosts = spread_over(size, 1);
    std::vector<std::vector<ButterflyStep>> plans;
    std::vector<std::pair<size_t, size_t>> known;
    for (size_t member = 0; member < size; ++member) {
      plans.push_back(plan_butterfly(hosts, member));
      known.emplace_back(member, member + 1);
    }
    for (size_t step = 0; step < plans[0].size(); ++step) {
      const auto before = known;
      for (size_t member = 0; member < size; ++member) {
        const auto [other, branch] = plans[member].at(step);
        auto& [begin, end] = known[member];
        EXPECT_EQ(plans[other].at(step).partner, member);
        EXPECT_EQ(before[other], std::pair(branch.begin, branch.end));
        EXPECT_TRUE(branch.begin == end || branch.end == begin);
        known[member] = {std::min(begin, branch.begin), std::max(end, branch.end)};
      }
    }
    EXPECT_EQ(std::ranges::count(known, std::pair(size_t{0}, size)), size);
  }
}

TEST(Butterfly, AddsNoPartnerOnSeveralHostsOrInALargeGroup) {
  for (const auto& hosts : {spread_over(4, 2), spread_over(16, 1), spread_over(4096, 1), spread_over(4096, 1000)})
    EXPECT_TRUE(plan_butterfly(hosts, 0).empty());
}

}  // namespace
}  // namespace halyard
