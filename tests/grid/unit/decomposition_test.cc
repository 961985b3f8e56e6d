#include "cuts/decomposition.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/error.h"
#include "halo/field.h"

namespace halyard {
namespace {

std::vector<HostIndex> hosts_of(int members, int on_each) {
  std::vector<HostIndex> hosts;
  for (int member = 0; member < members; ++member) hosts.push_back(member / on_each);
  return hosts;
}

halyard_grid_options options_for(Cells cells, bool periodic = false) {
  return {.size = sizeof(halyard_grid_options),
          .dimensions = 3,
          .cells = {cells[0], cells[1], cells[2]},
          .periodic = {periodic, periodic, periodic}};
}

// In the faces that members send to other hosts.
int64_t cells_between_hosts(const Decomposition& grid, const std::vector<HostIndex>& hosts) {
  int64_t cells = 0;
  for (Member member = 0; member < std::ssize(hosts); ++member) {
    const Place place = grid.place_of(member);
    const CellBox block = grid.block_at(place);
    for (int side = 0; side < 2 * kAxes; ++side) {
      Place step{};
      step[side / 2] = side % 2 ? 1 : -1;
      const std::optional<Member> other = grid.neighbour(place, step);
      if (other && hosts[*other] != hosts[member]) cells += block.count() / block.length(side / 2);
    }
  }
  return cells;
}

TEST(Decomposition, FollowsTheGridsProportions) {
  const auto shape = [](Cells cells, int members) {
    return Decomposition(options_for(cells), hosts_of(members, members)).shape();
  };
  EXPECT_EQ(shape({256, 256, 256}, 64), (Shape{4, 4, 4}));
  EXPECT_EQ(shape({100, 1600, 100}, 16), (Shape{1, 16, 1}));
  EXPECT_EQ(shape({400, 20, 800}, 32), (Shape{4, 1, 8}));
}

TEST(Decomposition, SparesTheContiguousAxisInATie) {
  halyard_grid_options options = options_for({64, 64, 64});
  EXPECT_EQ(Decomposition(options, hosts_of(4, 4)).shape(), (Shape{2, 2, 1}));
  options.order = HALYARD_ORDER_FORTRAN;
  EXPECT_EQ(Decomposition(options, hosts_of(4, 4)).shape(), (Shape{1, 2, 2}));
}

TEST(Decomposition, KeepsBlocksAsThickAsAsked) {
  halyard_grid_options options = options_for({12, 11, 2});
  EXPECT_EQ(Decomposition(options, hosts_of(8, 8)).shape(), (Shape{4, 2, 1}));
  options.min_block_cells = 4;
  EXPECT_THROW(Decomposition(options, hosts_of(8, 8)), Error);
  EXPECT_EQ(Decomposition(options, hosts_of(6, 6)).shape(), (Shape{3, 2, 1}));
}

// Sixteen hosts can do no better than bricks of 2 x 2 x 4, with five planes between them.
TEST(Decomposition, GivesEachHostACompactBrick) {
  const auto hosts = hosts_of(64, 4);
  EXPECT_EQ(cells_between_hosts({options_for({256, 256, 256}), hosts}, hosts), 2 * 5 * 256 * 256);
}

// The blocks are flat, so a host should hold a stack of them, which hides their large faces.
TEST(Decomposition, KeepsTheLargestFacesInsideHosts) {
  halyard_grid_options options = options_for({400, 400, 40}, true);
  std::ranges::fill(options.blocks, 4);
  const auto hosts = hosts_of(64, 4);
  EXPECT_EQ(cells_between_hosts({options, hosts}, hosts), 64 * 4 * 100 * 10);
}

TEST(Decomposition, PlacesFourThousandMembersCompactly) {
  const auto hosts = hosts_of(4096, 4);
  const Decomposition grid(options_for({1024, 1024, 1024}, true), hosts);
  EXPECT_LE(cells_between_hosts(grid, hosts), int64_t{4096} * 4 * 64 * 64);
}

TEST(BoxCopy, CopiesRunsOfEveryLengthAndNothingBetweenThem) {
  for (int64_t run = 1; run < 300; ++run) {
    const int64_t stride = run + 3;
    std::vector<uint8_t> from(5 * run), to(5 * stride), expected(to);
    std::iota(from.begin(), from.end(), 1);
    for (int64_t at = 0; at < 5 * run; ++at) expected[1 + at / run * stride + at % run] = from[at];
    const BoxCopy copy({1, {1, stride, 0}}, dense_layout(0, {run, 5, 1}, 1, {0, 1, 2}), {run, 5, 1}, 1, {0, 1, 2});
    copy(reinterpret_cast<std::byte*>(to.data()), reinterpret_cast<const std::byte*>(from.data()));
    ASSERT_EQ(to, expected) << run;
  }
}

TEST(Field, ListsItsOwnElementsAndNotWhatLiesBetweenThem) {
  const Decomposition grid(options_for({2, 3, 4}), hosts_of(1, 1));
  std::vector<std::byte> array(2 * 3 * 4 * 16);
  halyard_field description{.size = sizeof description, .type = HALYARD_FIELD_DOUBLE, .data = array.data()};
  const auto runs = [&] {
    std::vector<std::pair<ptrdiff_t, size_t>> found;
    for (const ByteSpan run : Field(description, 0, grid, {2, 3, 4}).memory())
      found.emplace_back(run.data() - array.data(), run.size());
    return found;
  };
  using Runs = decltype(runs());
  EXPECT_EQ(runs(), (Runs{{0, 192}}));
  std::ranges::copy(Cells{128, 32, 8}, description.stride);
  EXPECT_EQ(runs(), (Runs{{0, 96}, {128, 96}}));
  std::ranges::copy(Cells{192, 64, 16}, description.stride);
  EXPECT_EQ(runs().size(), 24);
  EXPECT_EQ(runs().back(), (Runs::value_type{368, 8}));
}

}  // namespace
}  // namespace halyard
