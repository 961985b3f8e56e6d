#include "cuts/cost_map.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/error.h"
#include "cuts/decomposition.h"

namespace halyard {
namespace {

class Costs : public testing::Test {
 protected:
  void describe(Cells cells, Shape blocks, std::vector<halyard_cost> boxes) {
    boxes_ = std::move(boxes);
    options_ = {.dimensions = 3,
                .cells = {cells[0], cells[1], cells[2]},
                .blocks = {blocks[0], blocks[1], blocks[2]},
                .costs = boxes_.data(),
                .cost_count = boxes_.size()};
  }
  void describe_layers(int64_t cells, int blocks, int64_t depth) {
    const int64_t end = cells - depth;
    describe({cells, cells, cells}, {blocks, blocks, blocks},
             {{{}, {cells, cells, cells}, 4}, {{depth, depth, depth}, {end, end, end}, 1}});
  }
  Cuts cuts() const {
    const auto [x, y, z] = options_.blocks;
    const Decomposition grid(options_, std::vector<HostIndex>(size_t{1} * x * y * z));
    Cuts cuts;
    for (int axis = 0; axis < kAxes; ++axis) cuts[axis].assign(grid.cuts(axis).begin(), grid.cuts(axis).end());
    return cuts;
  }
  double dearest(const Cuts& cuts) const { return std::ranges::max(CostMap(options_).of_blocks(cuts)); }

  std::vector<halyard_cost> boxes_;
  halyard_grid_options options_{};
};

TEST_F(Costs, OfBlocksAreTheSumsOfTheirCells) {
  describe({7, 6, 5}, {1, 1, 1}, {{{1, 0, 2}, {5, 4, 5}, 3}, {{3, 3, 0}, {7, 5, 3}, 0.5}, {{2, 2, 2}, {2, 6, 5}, 9}});
  std::vector<double> sums(12);
  for (int x = 0; x < 7; ++x)
    for (int y = 0; y < 6; ++y)
      for (int z = 0; z < 5; ++z) {
        const double first = x >= 1 && x < 5 && y < 4 && z >= 2 ? 3 : 1;
        sums[(x >= 2) + (x >= 3) + 3 * (y >= 1) + 6 * (z >= 4)] += x >= 3 && y >= 3 && y < 5 && z < 3 ? 0.5 : first;
      }
  const std::vector<double> costs = CostMap(options_).of_blocks({{{0, 2, 3, 7}, {0, 1, 6}, {0, 4, 5}}});
  ASSERT_EQ(costs.size(), sums.size());
  for (size_t block = 0; block < sums.size(); ++block) EXPECT_NEAR(costs[block], sums[block], 1e-9) << block;
}

TEST_F(Costs, DearEndsGetShortBlocks) {
  describe({240, 1, 1}, {4, 1, 1}, {{{}, {24, 1, 1}, 4}, {{216}, {240, 1, 1}, 4}});
  EXPECT_EQ(cuts()[0], (std::vector<int64_t>{0, 24, 120, 216, 240}));
}

TEST_F(Costs, OuterLayersAreCutAsWellAsByTryingEverySymmetricChoice) {
  for (const int blocks : {3, 4, 5, 6, 8, 16}) {
    const int64_t cells = 64 * blocks;
    describe_layers(cells, blocks, 24);
    double best = INFINITY;
    for (int64_t outer = 1; outer <= 64; ++outer) {
      std::vector<int64_t> axis{0};
      for (int cut = 0; cut <= blocks - 2; ++cut) axis.push_back(outer + (cells - 2 * outer) * cut / (blocks - 2));
      axis.push_back(cells);
      best = std::min(best, dearest({axis, axis, axis}));
    }
    EXPECT_LE(dearest(cuts()), 1.02 * best) << blocks;
  }
}

TEST_F(Costs, AnyBoxesGiveCutsThatAreValidAndNoWorseThanEvenOnes) {
  std::minstd_rand random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<halyard_cost> boxes(1 + random() % 5);
    for (halyard_cost& box : boxes) {
      box.cost = std::array{0.0, 0.1, 4.0, 1e9}[random() % 4];
      for (int axis = 0; axis < kAxes; ++axis)
        box.low[axis] = random() % 2 * (random() % 40),
        box.high[axis] = 40 - random() % 2 * (random() % (41 - box.low[axis]));
    }
    describe({40, 40, 40}, {5, 1, 3}, boxes);
    options_.min_block_cells = 4;
    const Cuts chosen = cuts();
    for (const std::vector<int64_t>& axis : chosen) {
      EXPECT_EQ(axis.back(), 40);
      for (size_t cut = 1; cut < axis.size(); ++cut) EXPECT_GE(axis[cut] - axis[cut - 1], 4) << round;
    }
    EXPECT_LE(dearest(chosen), dearest({{{0, 8, 16, 24, 32, 40}, {0, 40}, {0, 14, 27, 40}}})) << round;
  }
}

TEST_F(Costs, LeaveAnAxisWhoseLengthsAreGiven) {
  describe_layers(192, 3, 24);
  const int64_t lengths[]{100, 2, 90};
  options_.block_cells[1] = lengths;
  EXPECT_EQ(cuts()[1], (std::vector<int64_t>{0, 100, 102, 192}));
  EXPECT_LT(cuts()[0][1], 64);
}

TEST_F(Costs, ThatMakeNoSenseAreRefused) {
  for (const halyard_cost box : {halyard_cost{{}, {9, 8, 8}, 1},
                                 {{-1}, {8, 8, 8}, 1},
                                 {{5}, {4, 8, 8}, 1},
                                 {{}, {8, 8, 8}, -1},
                                 {{}, {8, 8, 8}, NAN},
                                 {{}, {8, 8, 8}, INFINITY}}) {
    describe({8, 8, 8}, {2, 1, 1}, {box});
    EXPECT_THROW(cuts(), Error);
  }
  describe({8, 8, 8}, {2, 1, 1}, std::vector<halyard_cost>(33));
  EXPECT_THROW(cuts(), Error);
  options_.costs = nullptr, options_.cost_count = 1;
  EXPECT_THROW(cuts(), Error);
}

}  // namespace
}  // namespace halyard
