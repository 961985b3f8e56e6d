// Exchanges on grids of every kind, with every byte of every array checked.
#include <algorithm>
#include <numeric>

#include "grid/checked_grid.h"
#include "support/calls.h"

namespace halyard::test {
namespace {

// A grid drawn at random. `shared` draws the same numbers at every member, and `own` does not.
class RandomGrid {
 public:
  explicit RandomGrid(int seed) : shared_(seed), own_(seed * 1000 + my_rank()) {
    options_ = grid_options(std::vector<int64_t>(1 + shared(3)));
    options_.order = shared(2) ? HALYARD_ORDER_C : HALYARD_ORDER_FORTRAN;
    for (int axis = 0; axis < options_.dimensions; ++axis) options_.periodic[axis] = shared(2);
    if (shared(2)) {
      cut_by_hand();
    } else {
      options_.min_block_cells = kWidest;
      for (int axis = 0; axis < options_.dimensions; ++axis) options_.cells[axis] = kWidest + shared(12);
      options_.cells[shared(options_.dimensions)] += kWidest * job_size();
    }
  }

  const halyard_grid_options& options() const { return options_; }
  int shared(int below) { return static_cast<int>(shared_() % below); }
  int own(int below) { return static_cast<int>(own_() % below); }

  void add_field(CheckedGrid& grid) {
    halyard_field field = field_of(static_cast<halyard_field_type>(HALYARD_FIELD_FLOAT + shared(8)), 0, 0,
                                   static_cast<halyard_fill>(shared(3)));
    field.components = shared(4);
    Padding padding{.between_cells = own(4) == 0 ? 1 + own(16) : 0};
    for (int axis = 0; axis < options_.dimensions; ++axis) {
      for (int& width : field.ghost[axis]) width = shared(kWidest + 1);
      padding.before[axis] = own(2) * own(3);
      padding.after[axis] = own(2) * own(3);
    }
    ASSERT_OK(grid.add(field, padding));
  }

 private:
  static constexpr int kWidest = 3;

  void cut_by_hand() {
    std::fill_n(options_.blocks, options_.dimensions, 1);
    for (int left = job_size(), factor = 2; left > 1; ++factor)
      for (; left % factor == 0; left /= factor) options_.blocks[shared(options_.dimensions)] *= factor;
    for (int axis = 0; axis < options_.dimensions; ++axis) {
      for (int block = 0; block < options_.blocks[axis]; ++block)
        options_.cells[axis] += lengths_[axis].emplace_back(kWidest + shared(6));
      options_.block_cells[axis] = lengths_[axis].data();
    }
    options_.placement = static_cast<halyard_placement>(shared(3));
    if (options_.placement == HALYARD_PLACE_BY_HOST || shared(2)) return;
    members_.resize(job_size());
    std::iota(members_.begin(), members_.end(), 0);
    std::ranges::shuffle(members_, shared_);
    options_.members = members_.data();
  }

  std::mt19937 shared_;
  std::mt19937 own_;
  halyard_grid_options options_;
  std::array<std::vector<int64_t>, 3> lengths_;
  std::vector<int> members_;
};

void finish_by_testing(halyard_grid grid) {
  for (int done = 0; !done; sched_yield()) ASSERT_OK(halyard_grid_test(grid, &done));
}

TEST(GridExchange, FillsExactlyTheDueGhostCellsOfRandomGrids) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    RandomGrid random(seed);
    CheckedGrid grid(HALYARD_WORLD, random.options());
    for (int left = 1 + random.shared(4); left > 0; --left) random.add_field(grid);
    ASSERT_OK(halyard_grid_commit(grid.handle()));

    for (uint64_t step = 0; step < 5; ++step) {
      std::vector<int> chosen;
      for (const int field : grid.all_fields()) {
        if (random.shared(3) > 0) chosen.insert(random.own(2) ? chosen.begin() : chosen.end(), field);
        if (random.own(2)) grid.rotate(field);
      }
      if (chosen.empty()) chosen = grid.all_fields();
      grid.write(step);
      ASSERT_OK(halyard_grid_start(grid.handle(), chosen.data(), chosen.size()));
      grid.overwrite_block(step + 100);
      if (random.own(3) == 0)
        finish_by_testing(grid.handle());
      else
        ASSERT_OK(halyard_grid_wait(grid.handle()));
      EXPECT_TRUE(grid.holds(step, chosen, step + 100));
    }
    ASSERT_OK(halyard_grid_destroy(grid.handle()));
  }
}

// Long enough, and with strips large enough, for compression to predict from each field's history.
TEST(GridExchange, KeepsStaggeredRotatingFieldsApart) {
  CheckedGrid grid(HALYARD_WORLD, grid_options({4 * job_size(), 20, 24}, true));
  for (int field = 0; field < 3; ++field) ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 3, 2)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  for (uint64_t step = 0; step < 30; ++step) {
    const std::vector<int> chosen = step % 7 == 6 ? grid.all_fields() : step % 2 ? std::vector{0, 2} : std::vector{1};
    grid.rotate(chosen[0]);
    grid.write(step);
    ASSERT_OK(halyard_grid_exchange(grid.handle(), chosen.data(), chosen.size()));
    EXPECT_TRUE(grid.holds(step, chosen, step));
  }
  ASSERT_OK(halyard_grid_destroy(grid.handle()));
}

TEST(GridExchange, SendsOnePutToEachNeighbour) {
  const char* paths = std::getenv("HALYARD_PATHS");
  if (!paths || paths != std::string("shm")) GTEST_SKIP() << "only puts through shared memory are counted one by one";
  halyard_grid_options options = grid_options({2 * job_size(), 5, 5}, true);
  options.blocks[0] = job_size();
  CheckedGrid grid(HALYARD_WORLD, options);
  for (int field = 0; field < 4; ++field)
    ASSERT_OK(grid.add(field_of(HALYARD_FIELD_INT32, 3, 1, HALYARD_FILL_CORNERS)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  const uint64_t before = counter("direct_writes");
  ASSERT_OK(grid.step(0));
  EXPECT_EQ(counter("direct_writes") - before, std::min(job_size() - 1, 2));
  ASSERT_OK(halyard_grid_destroy(grid.handle()));
}

TEST(GridExchange, TestDoesNotWaitForALateNeighbour) {
  if (job_size() == 1) return;
  auto* tested = allocate<uint64_t>();
  halyard_grid_options options = grid_options({job_size()});
  options.placement = HALYARD_PLACE_LAST_FASTEST;
  CheckedGrid grid(HALYARD_WORLD, options);
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_DOUBLE, 1, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));

  grid.write(1);
  if (my_rank() == 1) await(tested, 1);
  ASSERT_OK(halyard_grid_start(grid.handle(), nullptr, 0));
  int done = -1;
  if (my_rank() == 0) {
    ASSERT_OK(halyard_grid_test(grid.handle(), &done));
    EXPECT_EQ(done, 0);
    signal_to(1, tested);
  }
  finish_by_testing(grid.handle());
  EXPECT_TRUE(grid.holds(1, {0}, 1));

  // The exchange is over, so these must not write the ghost cells again.
  grid.write(2);
  ASSERT_OK(halyard_grid_test(grid.handle(), &done));
  ASSERT_OK(halyard_grid_wait(grid.handle()));
  EXPECT_EQ(done, 1);
  EXPECT_TRUE(grid.holds(2, {}, 2));
  ASSERT_OK(halyard_grid_destroy(grid.handle()));
  ASSERT_OK(halyard_free(tested));
}

bool inside(const halyard_box& box, Index cell) {
  return std::ranges::all_of(Index{0, 1, 2}, [&](int a) { return box.low[a] <= cell[a] && cell[a] < box.high[a]; });
}

TEST(GridRegions, CoverTheBlockOnceAndKeepTheInteriorClearOfGhostCells) {
  for (int seed = 0; seed < 40; ++seed) {
    RandomGrid random(seed);
    CheckedGrid grid(HALYARD_WORLD, random.options());
    halyard_field wide = field_of(HALYARD_FIELD_FLOAT, random.options().dimensions, 3), chosen = wide;
    for (int axis = 0; axis < random.options().dimensions; ++axis)
      for (int& width : chosen.ghost[axis]) width = random.shared(4);
    ASSERT_OK(grid.add(wide));
    ASSERT_OK(grid.add(chosen));
    const int index = 1;
    halyard_regions regions;
    ASSERT_OK(halyard_grid_regions(grid.handle(), &index, 1, &regions));

    const halyard_block& block = grid.block();
    for (int64_t at = 0; at < block.cells[0] * block.cells[1] * block.cells[2]; ++at) {
      const Index cell{at % block.cells[0], at / block.cells[0] % block.cells[1], at / block.cells[0] / block.cells[1]};
      bool needs_ghosts = false;
      for (int axis = 0; axis < 3; ++axis)
        needs_ghosts |=
            (block.neighbour[axis][0] != HALYARD_NO_MEMBER && cell[axis] < chosen.ghost[axis][0]) ||
            (block.neighbour[axis][1] != HALYARD_NO_MEMBER && cell[axis] + chosen.ghost[axis][1] >= block.cells[axis]);
      const auto covering = std::count_if(regions.boundary, regions.boundary + regions.boundary_count,
                                          [&](const halyard_box& box) { return inside(box, cell); });
      ASSERT_EQ(inside(regions.interior, cell), !needs_ghosts) << seed;
      ASSERT_EQ(covering, needs_ghosts) << seed;
    }
    ASSERT_OK(halyard_grid_destroy(grid.handle()));
  }
}

TEST(GridRegions, ForVectorCodeCoverTheBlockOnceWithNoShortRow) {
  for (int seed = 0; seed < 40; ++seed) {
    RandomGrid random(seed);
    const halyard_grid_options& options = random.options();
    CheckedGrid grid(HALYARD_WORLD, options);
    ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, options.dimensions, 1)));
    const int row_cells = 2 + seed % 3, axis = options.order == HALYARD_ORDER_C ? options.dimensions - 1 : 0;
    halyard_regions plain, regions;
    ASSERT_OK(halyard_grid_regions(grid.handle(), nullptr, 0, &plain));
    ASSERT_EQ(halyard_grid_vector_regions(grid.handle(), nullptr, 0, 0, &regions), HALYARD_INVALID_ARGUMENT);
    ASSERT_OK(halyard_grid_vector_regions(grid.handle(), nullptr, 0, row_cells, &regions));

    const halyard_block& block = grid.block();
    std::vector<halyard_box> boxes(regions.boundary, regions.boundary + regions.boundary_count);
    boxes.push_back(regions.interior);
    for (int64_t at = 0; at < block.cells[0] * block.cells[1] * block.cells[2]; ++at) {
      const Index cell{at % block.cells[0], at / block.cells[0] % block.cells[1], at / block.cells[0] / block.cells[1]};
      const auto covers = [&](const halyard_box& box) { return inside(box, cell); };
      ASSERT_EQ(std::ranges::count_if(boxes, covers), 1) << seed;
      const halyard_box& box = *std::ranges::find_if(boxes, covers);
      ASSERT_GE(box.high[axis] - box.low[axis], std::min<int64_t>(row_cells, block.cells[axis])) << seed;
      const bool is_between_slabs = row_cells <= cell[axis] && cell[axis] < block.cells[axis] - row_cells;
      if (covers(regions.interior) || (is_between_slabs && block.cells[axis] >= 3 * row_cells)) {
        ASSERT_EQ(covers(regions.interior), covers(plain.interior)) << seed;
      }
    }
    ASSERT_OK(halyard_grid_destroy(grid.handle()));
  }
}

TEST(GridBlocks, AreInMpisCartesianOrderIfAskedAndNameTheirNeighbours) {
  if (job_size() % 2) return;
  halyard_grid_options options = grid_options({job_size() + 1, 5});
  options.periodic[1] = 1;
  options.blocks[1] = 2;
  options.placement = HALYARD_PLACE_LAST_FASTEST;
  const CheckedGrid grid(HALYARD_WORLD, options);
  for (int member = 0; member < job_size(); ++member) {
    halyard_block block;
    ASSERT_OK(halyard_grid_block_of(grid.handle(), member, &block));
    const int row = member / 2, column = member % 2, rows = job_size() / 2;
    EXPECT_THAT(block.blocks, testing::ElementsAre(rows, 2, 1));
    EXPECT_THAT(block.place, testing::ElementsAre(row, column, 0));
    EXPECT_THAT(block.first, testing::ElementsAre(2 * row + (row > 0), 3 * column, 0));
    EXPECT_THAT(block.cells, testing::ElementsAre(2 + (row == 0), 3 - column, 1));
    EXPECT_THAT(block.neighbour[0], testing::ElementsAre(row > 0 ? member - 2 : HALYARD_NO_MEMBER,
                                                         row + 1 < rows ? member + 2 : HALYARD_NO_MEMBER));
    EXPECT_THAT(block.neighbour[1], testing::Each(member ^ 1));
    EXPECT_THAT(block.neighbour[2], testing::Each(HALYARD_NO_MEMBER));
  }
  ASSERT_OK(halyard_grid_destroy(grid.handle()));
}

}  // namespace
}  // namespace halyard::test
