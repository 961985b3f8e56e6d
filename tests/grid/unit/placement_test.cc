#include "cuts/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/error.h"
#include "collective/unit/hosts.h"

namespace halyard {
namespace {

std::vector<Member> in_order(size_t count) {
  std::vector<Member> members(count);
  std::iota(members.begin(), members.end(), 0);
  return members;
}

int faces_inside_hosts(Shape shape, const std::vector<Member>& cells, const std::vector<HostIndex>& hosts) {
  const auto host = [&](int x, int y, int z) { return hosts[cells[x + shape[0] * (y + shape[1] * z)]]; };
  int faces = 0;
  for (int z = 0; z < shape[2]; ++z)
    for (int y = 0; y < shape[1]; ++y)
      for (int x = 0; x < shape[0]; ++x)
        faces += (x > 0 && host(x - 1, y, z) == host(x, y, z)) + (y > 0 && host(x, y - 1, z) == host(x, y, z)) +
                 (z > 0 && host(x, y, z - 1) == host(x, y, z));
  return faces;
}

int proposed_faces(Shape shape, const std::vector<HostIndex>& hosts) {
  const std::vector<Member> cells = place_on_grid(shape, hosts);
  std::vector<Member> sorted = cells;
  std::ranges::sort(sorted);
  EXPECT_EQ(sorted, in_order(hosts.size()));
  return faces_inside_hosts(shape, cells, hosts);
}

TEST(Placement, ShapeIsNearACube) {
  EXPECT_EQ(complete_shape({}, 1), (Shape{1, 1, 1}));
  EXPECT_EQ(complete_shape({}, 7), (Shape{7, 1, 1}));
  EXPECT_EQ(complete_shape({}, 12), (Shape{3, 2, 2}));
  EXPECT_EQ(complete_shape({}, 4000), (Shape{20, 20, 10}));
  EXPECT_EQ(complete_shape({}, 4096), (Shape{16, 16, 16}));
  EXPECT_EQ(complete_shape({0, 1, 0}, 12), (Shape{4, 1, 3}));
  EXPECT_EQ(complete_shape({1, 2, 6}, 12), (Shape{1, 2, 6}));
}

TEST(Placement, RefusesAShapeThatCannotHoldTheGroup) {
  EXPECT_THROW(complete_shape({5, 0, 0}, 12), Error);
  EXPECT_THROW(complete_shape({2, 2, 2}, 12), Error);
  EXPECT_THROW(complete_shape({-2, -6, 0}, 12), Error);
}

// No 4 cells share more than 4 faces, no 5 more than 5, no 8 more than 12, and no 64 more than 144.
TEST(Placement, EvenHostsGetTheBestBlocks) {
  EXPECT_EQ(proposed_faces({20, 20, 10}, spread_over(4000, 1000)), 1000 * 4);
  EXPECT_EQ(proposed_faces({4, 4, 4}, spread_over(64, 8)), 8 * 12);
  EXPECT_EQ(proposed_faces({16, 16, 16}, spread_over(4096, 64)), 64 * 144);
  EXPECT_EQ(proposed_faces({6, 1, 6}, spread_over(36, 9)), 9 * 4);
}

TEST(Placement, UnevenHostsComeWithinAHundredthOfTheBest) {
  EXPECT_GE(proposed_faces({16, 16, 16}, spread_over(4096, 1000)), 0.99 * (904 * 4 + 96 * 5));
}

TEST(Placement, IsNeverWorseThanTheMembersOwnOrder) {
  std::mt19937 random(1);
  for (int members = 1; members < 200; ++members) {
    std::vector<HostIndex> hosts = spread_over(members, 1 + random() % members);
    if (members % 2) std::ranges::shuffle(hosts, random);
    const Shape shape = complete_shape({}, members);
    EXPECT_GE(proposed_faces(shape, hosts), faces_inside_hosts(shape, in_order(members), hosts));
  }
}

TEST(Placement, CostsWhatItsFacesBetweenHostsDo) {
  std::mt19937 random(1);
  const FaceCosts costs{{1, 10, 100}, {1'000, 0, 100'000}};
  for (int members = 1; members < 200; ++members) {
    std::vector<HostIndex> hosts = spread_over(members, 1 + random() % members);
    if (members % 3 == 0) std::ranges::shuffle(hosts, random);
    const Shape shape = complete_shape({}, members), stride{1, shape[0], shape[0] * shape[1]};
    const auto [cells, cost] = Placer(hosts).place(shape, costs);
    int64_t expected = 0;
    for (int cell = 0; cell < members; ++cell) {
      for (int axis = 0; axis < 3; ++axis) {
        const bool wraps = cell / stride[axis] % shape[axis] == shape[axis] - 1;
        const int next = cell + (wraps ? 1 - shape[axis] : 1) * stride[axis];
        if (hosts[cells[cell]] != hosts[cells[next]]) expected += wraps ? costs.wrapping[axis] : costs.inner[axis];
      }
    }
    EXPECT_EQ(cost, expected) << members;
  }
}

}  // namespace
}  // namespace halyard
