// One member's exchange is refused, and it goes on.
#include "collective/fault/scenario.h"
#include "grid/checked_grid.h"

namespace halyard::test {
namespace {

void expect_broken(halyard_status status, int odd_one) {
  EXPECT_STATUS(status, HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), testing::HasSubstr("refused or mismatched at rank " + std::to_string(odd_one)));
}

// The members are in a row, with one cell each.
class Row {
 public:
  explicit Row(bool periodic) : grid_(HALYARD_WORLD, grid_options({job_size()}, periodic)) {
    halyard_field field = field_of(HALYARD_FIELD_FLOAT, 1, 1);
    field.data = cells_.data();
    EXPECT_OK(halyard_grid_add_field(grid_.handle(), &field, nullptr));
    EXPECT_OK(halyard_grid_commit(grid_.handle()));
  }

  float& cell(size_t index) { return cells_[index]; }
  halyard_status exchange(bool is_refused = false) {
    return halyard_grid_exchange(grid_.handle(), nullptr, is_refused);
  }

 private:
  CheckedGrid grid_;
  std::array<float, 3> cells_{};
};

// Every member is a neighbour of every other. The exchanges before the refusal, and other objects, are not affected.
TEST(RefusedStart, BreaksItsObjectAtEveryMember) {
  join();
  Exchange plain(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  const std::array<int, 3> fields{0, 0, 1};
  const std::vector<std::function<halyard_status(halyard_grid)>> refusals{
      [&](halyard_grid grid) { return halyard_grid_exchange(grid, &fields[2], 1); },
      [&](halyard_grid grid) { return halyard_grid_start(grid, fields.data(), 2); },
      [&](halyard_grid grid) { return halyard_grid_start(grid, nullptr, 1); },
      halyard_grid_wait,
  };
  int odd_one = 0;
  for (const auto& refusal : refusals) {
    odd_one = (odd_one + 1) % job_size();
    CheckedGrid grid(HALYARD_WORLD, grid_options({12 * job_size(), 10, 11}, true));
    ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 3, 1)));
    ASSERT_OK(halyard_grid_commit(grid.handle()));
    for (int step = 0; step < odd_one; ++step) ASSERT_OK(grid.step(step));
    if (my_rank() == odd_one) {
      EXPECT_STATUS(refusal(grid.handle()), HALYARD_INVALID_ARGUMENT);
    }
    for (int step = 5; step < 7; ++step) expect_broken(grid.step(step), odd_one);
    EXPECT_OK(halyard_grid_destroy(grid.handle()));
    EXPECT_OK(plain.step(odd_one));
  }

  // The start is refused because the one before it is not complete.
  ASSERT_OK(plain.start(0));
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_halo_start(plain.halo()), HALYARD_INVALID_ARGUMENT);
    expect_broken(plain.finish(0), 1);
  } else {
    EXPECT_OK(plain.finish(0));
  }
  expect_broken(plain.step(1), 1);
  EXPECT_OK(halyard_finalize());
}

// The first member makes no other call until the last has had its error.
TEST(RefusedStart, ReachesMembersThatAreNoNeighbours) {
  join();
  Row row(false);
  for (int step = 1; step < my_rank(); ++step) EXPECT_OK(row.exchange());
  if (my_rank() == 0) {
    EXPECT_STATUS(row.exchange(true), HALYARD_INVALID_ARGUMENT);
  } else {
    expect_broken(row.exchange(), 0);
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

TEST(RefusedStart, WithABadHandleBreaksEveryObject) {
  join();
  Row row(true);
  const halyard_group meeting = make_group(ranks_from(0, job_size()));  // so that every member has its grid
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_grid_exchange(nullptr, nullptr, 0), HALYARD_INVALID_ARGUMENT);
  }
  for (int step = 0; step < 2; ++step) EXPECT_STATUS(row.exchange(), HALYARD_MISMATCH);
  EXPECT_STATUS(halyard_barrier(meeting), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

TEST(RefusedStart, OfCellsThatDoNotChangeShiftsNoLaterOne) {
  join();
  Row row(true);
  for (int step = 1; step <= 2; ++step) {
    if (my_rank() == 0) row.cell(1) = static_cast<float>(step);
    EXPECT_NE(row.exchange(my_rank() == 1 && step == 1), HALYARD_OK);
    EXPECT_EQ(row.cell(0), 0) << "stale ghost cells";
  }
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
